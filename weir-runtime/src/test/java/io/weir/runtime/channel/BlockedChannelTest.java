package io.weir.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.TestTasks;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockedChannelTest {
  private static final int RECORD_BYTES = 900_000;

  /** A window of 0 is that of a channel before its first grant. */
  @ParameterizedTest
  @ValueSource(ints = {0, 32_000})
  void spillsALargeRecordBeyondTheCreditWindow(int windowBytes, @TempDir Path directory)
      throws IOException {
    OutputChannel channel = createChannel(windowBytes, 1000, directory);
    var record = new byte[RECORD_BYTES];
    new Random(1).nextBytes(record);
    channel.getBatch().writeBytes(record);
    channel.flushBatch(0);

    assertThat(channel.isBlocked()).isTrue();
    assertThat(measureFileBytes(directory)).isGreaterThan(RECORD_BYTES - 100_000);
    channel.releaseFrames();
    assertThat(measureFileBytes(directory)).isZero();
  }

  /** No grant arrives during a call, and each queued frame stays on the heap as several objects. */
  @ParameterizedTest
  @ValueSource(ints = {0, CreditWindow.MIN_BYTES, 2000, 32_000})
  void queuesTheOutputOfOneCallInFewFrames(int windowBytes, @TempDir Path directory)
      throws IOException {
    int maxBatchBytes = 16 * 1024;
    int outputBytes = 8 << 20;
    OutputChannel channel = createChannel(windowBytes, maxBatchBytes, directory);
    int frameCount = 0;

    for (int byteCount = 0; byteCount < outputBytes; byteCount += Long.BYTES) {
      channel.getBatch().writeLong(byteCount);
      if (channel.isBatchFull()) {
        channel.flushBatch(0);
        frameCount++;
      }
    }

    assertThat(frameCount).isLessThan(2 * outputBytes / maxBatchBytes);
    channel.releaseFrames();
  }

  private static OutputChannel createChannel(int windowBytes, int maxBatchBytes, Path directory)
      throws IOException {
    var sentFrames = new ArrayDeque<byte[]>();
    var link =
        new Link() {
          @Override
          public NodeAddress getPeer() {
            return new NodeAddress("peer", 1, "host", Map.of());
          }

          @Override
          public String getTransportName() {
            return "local";
          }

          @Override
          public void sendMessage(byte[] frame) {
            sentFrames.add(frame);
          }
        };
    JobStorage storage =
        new StateBackend(
                TestTasks.createStub(ObjectStore.class, Map.of()),
                directory,
                1 << 20,
                TestTasks.createStub(Scheduler.class, Map.of()))
            .openJob("job");
    var context =
        new ChannelContext(
            new ChannelId(1, 1, 0, 0, 0),
            link,
            false,
            FrameDeferral.Policy.NEVER,
            () -> 0,
            null,
            storage,
            new TaskSignals(),
            () -> {});
    var channel = new OutputChannel(context, maxBatchBytes, _ -> {});
    var account = new CreditAccount(context);
    if (windowBytes > 0) {
      account.returnCredit(0, windowBytes);
      channel.acceptGrant(sentFrames.remove());
    }
    return channel;
  }

  private static long measureFileBytes(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
