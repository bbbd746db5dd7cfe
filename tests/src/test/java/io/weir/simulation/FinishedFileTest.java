package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Restores a job whose bounded file source has finished, while its other source continues. */
@Tag("simulation")
final class FinishedFileTest {
  record Tariff(int price, String note) {}

  /** The note puts the price before the tail that each restore compares. */
  private static final String CONTENT = "price,note\n30," + "x".repeat(5000) + "\n";

  @TempDir Path directory;
  @TempDir Path inputDirectory;
  private Path file;
  private EventQueue queue;
  private ScriptedLog log;
  private ExpectedOutput expected;
  private SimulatedCluster cluster;

  @SeededTest(seedCount = 2)
  void failsAtEachRewriteUntilItIsAccepted(long seed) throws IOException {
    startJob(seed);
    for (int price : List.of(45, 50)) {
      assertThat(updateJob()).isEmpty();
      Files.writeString(file, CONTENT.replace("30", Integer.toString(price)));
      Files.setLastModifiedTime(file, FileTime.fromMillis(price * 1000L));
      assertThat(updateJob())
          .contains("was replaced or rewritten", "accept-log", "new id")
          .doesNotContain("set-position");
      repairSource(Repair.Action.ACCEPT_LOG, null).join();
    }
  }

  @SeededTest(seedCount = 2)
  void recoversAfterARewriteAndFailsAtTheNextUpdate(long seed) throws IOException {
    startJob(seed);
    assertThat(restartWorkers()).isEmpty();
    Files.writeString(file, "price,note\n45,x\n");
    assertThat(restartWorkers()).isEmpty();
    assertThat(updateJob()).contains("accept-log");
    assertThat(restartWorkers()).contains("accept-log");
  }

  @SeededTest(seedCount = 2)
  void acceptsACopyAndAGrownFile(long seed) throws IOException {
    startJob(seed);
    writeFile("2027/tariffs.csv", CONTENT);
    assertThat(updateJob()).isEmpty();
    Files.writeString(file, CONTENT + "45,x\n");
    assertThat(updateJob()).isEmpty();
  }

  @SeededTest(seedCount = 2)
  void failsAtALongerFileOfAnotherPath(long seed) throws IOException {
    startJob(seed);
    writeFile("2027/tariffs.csv", CONTENT + "45,x\n");
    assertThat(updateJob()).contains("another path");
  }

  @SeededTest(seedCount = 2)
  void refusesToRewindAllPartitions(long seed) throws IOException {
    startJob(seed);
    assertThatThrownBy(repairSource(Repair.Action.SET_POSITION, Repair.EARLIEST_OFFSET)::join)
        .hasMessageContainingAll("partition=0 has finished", "new id");
  }

  private void startJob(long seed) throws IOException {
    writeFile("2026/tariffs.csv", CONTENT);
    queue = new EventQueue(seed);
    log = new ScriptedLog(queue);
    log.addPartition();
    expected = new ExpectedOutput(queue, "sink");
    expected.addLine("price/30", "price", 0);
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, faults) -> createJob(new SimulatedSink(queue, commits, expected, faults)));
    cluster.expectedErrors.addAll(List.of("RepairException", "InvalidPositionException"));
    queue.scheduleAfterMillis(600, () -> {});
    waitUntil(() -> queue.getMillis() >= 600);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 1);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    waitUntil(expected::isComplete);
  }

  private CheckedJob createJob(SimulatedSink sink) {
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        graph
            .readFrom("tariffs", FileSource.readOnce(file, FileFormat.ofCsv(Tariff.class)))
            .map(String.class, tariff -> "price/" + tariff.price())
            .union(graph.readFrom("input", log).map(String.class, item -> "item/" + item.id()))
            .writeTo("sink", sink);
      }
    };
  }

  private void writeFile(String relativePath, String content) throws IOException {
    file = inputDirectory.resolve(relativePath);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }

  private String updateJob() {
    int attempt = cluster.getLastRecord().deployment().attempt();
    var _ = cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    waitUntil(() -> cluster.getLastRecord().deployment().attempt() > attempt);
    return awaitRestore(attempt);
  }

  private String restartWorkers() {
    int attempt = cluster.getLastRecord().deployment().attempt();
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 50));
    return awaitRestore(attempt);
  }

  /** Returns the failure of the file source, or "" if the job publishes a further item. */
  private String awaitRestore(int attempt) {
    int itemId = log.appendItem(0).id();
    expected.addLine("item/" + itemId, "item", itemId);
    waitUntil(() -> expected.isComplete() || !findFailureAfter(attempt).isEmpty());
    return findFailureAfter(attempt);
  }

  private String findFailureAfter(int attempt) {
    return cluster.getLastRecord().errors().stream()
        .filter(failure -> failure.attempt() > attempt)
        .map(failure -> failure.error().message())
        .filter(message -> message.contains("source=tariffs"))
        .findFirst()
        .orElse("");
  }

  private CompletableFuture<?> repairSource(Repair.Action action, Long offset) {
    var repair = new Repair(0, action, "tariffs", null, offset, null);
    CompletableFuture<?> result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    waitUntil(result::isDone);
    return result;
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(300_000, condition)).as(cluster::describeProgress).isTrue();
  }
}
