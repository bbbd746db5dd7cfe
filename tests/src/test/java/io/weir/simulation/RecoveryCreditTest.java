package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Network;
import io.weir.runtime.channel.Frames;
import io.weir.simulation.WideCloseScenario.Shape;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Counts the round trips that the channels' credit adds to a start and to a recovery. */
@Tag("simulation")
final class RecoveryCreditTest {
  /** Has no relays, so each grant is received once. */
  private static final Shape SHAPE = new Shape(2, 2, 4, 4, 2800, 40, 60);

  private static final int CHANNEL_COUNT = 28 * (4 + 4);

  @TempDir Path directory;
  private int grantCount;

  @SeededTest(seedCount = 3)
  void resumesWithTheWindowsOfTheFailedAttempt(long seed) {
    try (var scenario = new WideCloseScenario(seed, directory, SHAPE)) {
      scenario.nodes.values().forEach(node -> node.messageListener = frame -> countGrant(frame, 2));
      scenario.submitJob();
      scenario.waitUntil(() -> scenario.queue.getMillis() >= WideCloseJob.getDueMillis(0) - 500);
      scenario.nodes.get(scenario.getDeployment().placement().workers().getLast().id()).killNode();
      scenario.waitUntil(() -> scenario.job.findPublicationMillis(0) != null);

      assertThat(scenario.getDeployment().attempt()).isEqualTo(2);
      // Windows that grow from their minimum need 6 grants for each channel.
      assertThat(grantCount).isBetween(CHANNEL_COUNT, 3 * CHANNEL_COUNT);
    }
  }

  @SeededTest(seedCount = 2)
  void startsWideWindowsWithFewGrants(long seed) {
    int channelCount = 70 * (4 + 4);
    try (var scenario =
        new WideCloseScenario(seed, directory, new Shape(2, 5, 4, 4, 70_000, 1, 0))) {
      scenario.nodes.values().forEach(node -> node.messageListener = frame -> countGrant(frame, 1));
      scenario.submitJob();
      scenario.waitUntil(() -> scenario.queue.getMillis() >= 4000);

      // Relays receive most grants too.
      assertThat(grantCount).isBetween(channelCount, 3 * channelCount);
    }
  }

  private void countGrant(byte[] message, int attempt) {
    if (message[0] == Network.JOB_PROTOCOL
        && Frames.getType(message) == Frames.GRANT
        && Frames.getAttempt(message) == attempt) {
      grantCount++;
    }
  }
}
