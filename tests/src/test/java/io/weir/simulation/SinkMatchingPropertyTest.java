package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.SharedDestination.Shard;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two clusters share a production destination. Their operator draws savepoints, restores, trials in
 * a staging destination, backups, deletions of progress, outages and rescalings, and resets only
 * staging. Production must always hold a prefix of a failure-free run, and a savepoint must be
 * accepted whenever production is as it was when that was taken.
 */
@Tag("simulation")
final class SinkMatchingPropertyTest {
  private static final int STEP_COUNT = 30;
  private static final int PARTITION_COUNT = 2;
  private static final int MAX_WORKER_COUNT = 4;
  private static final String STAGING_PARAMETER = "staging";

  /** {@code matchingContent} is that of production, or null if the savepoint may not match it. */
  private record SavedJob(MemoryStore store, List<Shard> matchingContent) {}

  private final class CopyJob extends CheckedJob {
    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      graph.setCheckpointInterval(Duration.ofMillis(200));
      graph
          .readFrom("input", log)
          .keyBy(Integer.class, item -> item.id() % SharedDestination.KEY_COUNT)
          .reduce("latest", (_, next) -> next)
          .writeTo(
              "sink", parameters.asMap().containsKey(STAGING_PARAMETER) ? staging : production);
    }
  }

  @TempDir Path directory;
  private final List<Item> items = new ArrayList<>();
  private final List<SimulatedCluster> clusters = new ArrayList<>();
  private final List<SavedJob> savepoints = new ArrayList<>();
  private final List<List<Shard>> destinationBackups = new ArrayList<>();
  private final List<MemoryStore> storeBackups = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private EventQueue queue;
  private ScriptedLog log;
  private SharedDestination production;
  private SharedDestination staging;
  private int clusterCount;
  private boolean inputEnded;

  @SeededTest(seedCount = 16)
  void keepsAPrefixOfOneRunAndAcceptsEveryMatchingSavepoint(long seed) throws IOException {
    startJob(seed);

    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(queue.random.nextInt(clusters.size()));
      runFor(queue.random.nextInt(1 << queue.random.nextInt(12)));
    }

    inputEnded = true;
    clusters.forEach(SinkMatchingPropertyTest::killNodes);
    runFor(10_000);
    assertThat(recoverJob(startCluster(new MemoryStore(() -> {})))).as("steps=%s", steps).isTrue();
    assertThat(queue.runUntil(60_000, () -> countPublishedItems() == items.size()))
        .as("complete output after steps=%s", steps)
        .isTrue();
  }

  /** Each shard's chunks have ids from more attempts than one claim can store. */
  @SeededTest(seedCount = 3)
  void publishesABacklogFromManyAttempts(long seed) throws IOException {
    startJob(seed);
    SimulatedCluster cluster = clusters.getFirst();
    Arrays.fill(production.outageEndMillis, Long.MAX_VALUE);
    for (int count = 0; count < 12; count++) {
      runFor(4000);
      cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));
    }

    Arrays.fill(production.outageEndMillis, 0);
    inputEnded = true;

    assertThat(queue.runUntil(60_000, () -> countPublishedItems() == items.size())).isTrue();
  }

  /** The successor has published in shard 0, so the original may not publish in the others. */
  @Test
  void keepsTheSuccessorRunningAfterARefusedTakeOver() throws IOException {
    queue = new EventQueue(0);
    startJob(3, true);
    SimulatedCluster original = clusters.getFirst();
    SimulatedCluster successor = clusters.getLast();
    Arrays.fill(production.outageEndMillis, Long.MAX_VALUE);
    runFor(2000);
    createSavepoint(original, true);
    completeCall(original, leader -> leader.updateJob("job", spec -> spec));
    runFor(3000);
    completeCall(original, leader -> leader.stopJob("job"));
    // The stop returns before its workers have ended their retries.
    runFor(1000);
    Arrays.fill(production.outageEndMillis, 0);
    production.publishingShardCount = 1;
    assertThat(restoreJob(successor, savepoints.getLast(), Map.of())).isTrue();
    runFor(5000);
    killNodes(successor);
    production.publishingShardCount = 3;
    production.outageEndMillis[0] = queue.getMillis() + 5000;

    var repair = new Repair(0, Repair.Action.TAKE_OVER_SINK, "sink", null, null, null);
    completeCall(original, leader -> leader.repairJob("job", repair));
    var _ = callLeader(original, leader -> leader.updateJob("job", spec -> spec));
    runFor(10_000);
    killNodes(original);

    var _ = startCluster(copyStore(successor.store));
    inputEnded = true;
    assertThat(queue.runUntil(60_000, () -> countPublishedItems() == items.size())).isTrue();
  }

  @SeededTest(seedCount = 6)
  void publishesExactOutputAfterTwoConcurrentRestores(long seed) throws IOException {
    restoreConcurrently(seed);

    if (!queue.runUntil(20_000, () -> countPublishedItems() == items.size())) {
      takeOverSplitShards();
    }
    assertThat(queue.runUntil(40_000, () -> countPublishedItems() == items.size())).isTrue();
  }

  /** A few percent of the seeds reach the race, and the first of them ends the test. */
  @Test
  @ExpectedFailure(value = "concurrent-restores-split-claims", message = "output without a repair")
  void continuesOneOfTwoConcurrentRestores() throws IOException {
    for (long seed = 0; seed < 1000; seed++) {
      var run = new SinkMatchingPropertyTest();
      run.directory = Files.createDirectory(directory.resolve("seed-" + seed));
      run.restoreConcurrently(seed);

      assertThat(run.queue.runUntil(60_000, () -> run.countPublishedItems() == run.items.size()))
          .as("output without a repair, with seed=%d", seed)
          .isTrue();
    }
  }

  private void restoreConcurrently(long seed) throws IOException {
    startJob(seed);
    createSavepoint(clusters.getFirst(), true);
    completeCall(clusters.getFirst(), leader -> leader.cancelJob("job", false));
    runFor(2000);

    for (SimulatedCluster cluster : clusters) {
      MemoryStore copy = copyStore(savepoints.getLast().store());
      var _ =
          cluster.callLeader(leader -> leader.restoreJob(createSpec("job", Map.of()), copy, null));
      runFor(1 + queue.random.nextInt(200));
    }
    runFor(10_000);
    inputEnded = true;
  }

  /**
   * Requires that the earlier job has published during the claims of the later one, so that each
   * holds some shards, and runs the repair that the earlier one advises.
   */
  private void takeOverSplitShards() {
    List<SimulatedCluster> sorted =
        clusters.stream()
            .sorted(
                Comparator.comparing(each -> each.getLastRecord().deployment().job().sequence()))
            .toList();
    SimulatedCluster earlier = sorted.getFirst();
    assertThat(sorted.getLast().getLastRecord().errors())
        .isNotEmpty()
        .allMatch(
            failure -> failure.error().message().contains("output that the checkpoint lacks"));
    assertThat(earlier.getLastRecord().errors())
        .isNotEmpty()
        .allMatch(failure -> failure.error().message().contains("take-over-sink"));
    var repair = new Repair(0, Repair.Action.TAKE_OVER_SINK, "sink", null, null, null);
    completeCall(earlier, leader -> leader.repairJob("job", repair));
  }

  private void runStep(int clusterIndex) throws IOException {
    SimulatedCluster cluster = clusters.get(clusterIndex);
    int shard = queue.random.nextInt(production.getShardCount());
    int choice = queue.random.nextInt(20);
    steps.add("cluster%d:%d@%dms".formatted(clusterIndex, choice, queue.getMillis()));
    switch (choice) {
      case 0 -> cluster.restartNode(drawElement(cluster.workerIds), 100);
      case 1 ->
          cluster.nodes.get(drawElement(cluster.workerIds)).pausedUntilNanos =
              queue.getNanos() + queue.random.nextLong(5_000_000_000L);
      case 2, 3 ->
          production.outageEndMillis[shard] = queue.getMillis() + queue.random.nextInt(9000);
      case 4, 5 -> {
        int parallelism = 1 + queue.random.nextInt(3);
        callLeader(
            cluster,
            leader ->
                leader.updateJob(getName(cluster), spec -> spec.withParallelism(parallelism)));
      }
      case 6, 7 -> createSavepoint(cluster, true);
      case 8 -> createSavepoint(cluster, false);
      case 9, 10, 11 -> restoreJob(cluster, drawElement(savepoints), Map.of());
      case 12 ->
          restoreJob(
              cluster,
              drawElement(savepoints),
              Map.of(STAGING_PARAMETER, "true", RuntimeParameters.RESET_SINKS, "sink"));
      case 13 -> {
        destinationBackups.add(production.createBackup());
        storeBackups.add(copyStore(cluster.store));
      }
      case 14 -> production.restoreBackup(drawElement(destinationBackups));
      case 15 -> {
        // The store's backup may also be that of the other cluster, which then runs twice.
        killNodes(cluster);
        clusters.set(clusterIndex, startCluster(drawElement(storeBackups)));
      }
      case 16 -> production.deleteProgress(shard);
      case 17 -> {
        var repair = new Repair(0, Repair.Action.TAKE_OVER_SINK, "sink", null, null, null);
        callLeader(cluster, leader -> leader.repairJob(getName(cluster), repair));
      }
      default -> recoverJob(cluster);
    }
  }

  private void startJob(long seed) throws IOException {
    queue = new EventQueue(seed);
    startJob(1 + queue.random.nextInt(3), queue.random.nextBoolean());
  }

  private void startJob(int shardCount, boolean keyed) throws IOException {
    log = new ScriptedLog(queue);
    IntStream.range(0, PARTITION_COUNT).forEach(_ -> log.addPartition());
    production = new SharedDestination(queue, "production", shardCount, keyed);
    production.publicationListener = this::checkPrefix;
    staging = new SharedDestination(queue, "staging", shardCount, keyed);
    clusters.add(startCluster(new MemoryStore(() -> {})));
    clusters.add(startCluster(new MemoryStore(() -> {})));
    appendItems();
    SimulatedCluster cluster = clusters.getFirst();
    callLeader(cluster, leader -> leader.submitJob(createSpec("job", Map.of()))).join();
    // Until a checkpoint has its claim, a new job accepts absent progress.
    runFor(3000);
    createSavepoint(cluster, true);
    destinationBackups.add(production.createBackup());
    storeBackups.add(copyStore(cluster.store));
    callLeader(cluster, leader -> leader.updateJob("job", spec -> spec)).join();
  }

  private void appendItems() {
    if (!inputEnded) {
      items.add(log.appendItem(queue.random.nextInt(PARTITION_COUNT)));
      queue.scheduleAfterMillis(queue.random.nextInt(120), this::appendItems);
    }
  }

  private SimulatedCluster startCluster(MemoryStore backup) throws IOException {
    var cluster =
        new SimulatedCluster(
            queue, directory.resolve("cluster-" + ++clusterCount), (_, _, _) -> new CopyJob());
    cluster.acceptsLostCommits = true;
    cluster.expectedErrors.addAll(List.of("reset-sink", "take-over-sink", "check theirs again"));
    for (int index = cluster.workerIds.size() + 1; index <= MAX_WORKER_COUNT; index++) {
      // The backup's placement may name this worker.
      new SimulatedNode(queue, cluster.nodes, new CreditLedger(queue), "worker-" + index, "host-0")
          .killNode();
    }
    copyObjects(backup, cluster.store);
    runFor(2000);
    return cluster;
  }

  /** A stopped job matches production if its last attempt has just published in all shards. */
  private void createSavepoint(SimulatedCluster cluster, boolean stops) throws IOException {
    List<Shard> earlierContent = production.createBackup();
    RegionRecord running = hasRunningJob(cluster) ? cluster.getLastRecord() : null;
    runFor(stops ? 1500 : 0);
    boolean stopped =
        stops && succeeds(callLeader(cluster, leader -> leader.stopJob(getName(cluster))));
    var store = new MemoryStore(() -> {});
    if (succeeds(callLeader(cluster, leader -> leader.createSavepoint(getName(cluster), store)))) {
      List<Shard> content = production.createBackup();
      boolean matches =
          stopped
              && running != null
              && isLastWriter(running.deployment(), content)
              && IntStream.range(0, content.size())
                  .allMatch(index -> !hasSameOutput(content, earlierContent, index));
      savepoints.add(new SavedJob(store, matches || savepoints.isEmpty() ? content : null));
    }
  }

  /** Replaces the cluster's job by one from a copy of {@code saved}. Returns false if refused. */
  private boolean restoreJob(
      SimulatedCluster cluster, SavedJob saved, Map<String, String> parameters) throws IOException {
    callLeader(cluster, leader -> leader.cancelJob(getName(cluster), false));
    callLeader(cluster, leader -> leader.cancelJob(getName(cluster), true));
    runFor(500);
    MemoryStore copy = copyStore(saved.store());
    JobSpec spec = createSpec(queue.random.nextBoolean() ? "job" : "renamed", parameters);
    boolean matched = isMatching(saved);
    CompletableFuture<?> result =
        callLeader(cluster, leader -> leader.restoreJob(spec, copy, null));
    if (matched && isMatching(saved) && result.isCompletedExceptionally()) {
      assertThat(result.exceptionNow().toString()).as("steps=%s", steps).doesNotContain("sink=");
    }
    return succeeds(result);
  }

  /** Returns production to its content at a savepoint, and restores that. */
  private boolean recoverJob(SimulatedCluster cluster) throws IOException {
    for (SimulatedCluster each : clusters) {
      callLeader(each, leader -> leader.stopJob(getName(each)));
    }
    SavedJob saved =
        drawElement(savepoints.stream().filter(each -> each.matchingContent() != null).toList());
    production.restoreBackup(saved.matchingContent());
    return restoreJob(cluster, saved, Map.of());
  }

  private boolean isMatching(SavedJob saved) {
    List<Shard> content = production.createBackup();
    return saved.matchingContent() != null
        && IntStream.range(0, content.size())
            .allMatch(
                index ->
                    hasSameOutput(content, saved.matchingContent(), index)
                        && !content.get(index).progressByKey().isEmpty());
  }

  /** No item repeats. In a keyed sink, none precedes an earlier one of its key and partition. */
  private void checkPrefix() {
    var published = new BitSet();
    var lastIds = new HashMap<Integer, Integer>();
    for (Shard shard : production.createBackup()) {
      for (int id : shard.itemIds()) {
        int previousId = lastIds.getOrDefault(getOrderKey(id), -1);
        if (published.get(id)) {
          queue.reportViolation("P2: id=%d repeats after steps=%s".formatted(id, steps));
        }
        if (production.isKeyed()
            && IntStream.range(previousId + 1, id)
                .anyMatch(each -> getOrderKey(each) == getOrderKey(id))) {
          queue.reportViolation("P2: a gap precedes id=%d after steps=%s".formatted(id, steps));
        }
        published.set(id);
        lastIds.put(getOrderKey(id), id);
      }
    }
  }

  private int getOrderKey(int id) {
    return id % SharedDestination.KEY_COUNT * PARTITION_COUNT + items.get(id).partition();
  }

  private int countPublishedItems() {
    return production.createBackup().stream().mapToInt(shard -> shard.itemIds().size()).sum();
  }

  private <T> T drawElement(List<T> list) {
    return queue.random.nextBoolean()
        ? list.getLast()
        : list.get(queue.random.nextInt(list.size()));
  }

  /** The result is incomplete if the cluster has not answered in time. */
  private <T> CompletableFuture<?> callLeader(
      SimulatedCluster cluster, Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    queue.runUntil(40_000, result::isDone);
    return result;
  }

  private <T> void completeCall(
      SimulatedCluster cluster, Function<Leader, CompletableFuture<T>> operation) {
    assertThat(callLeader(cluster, operation)).as(cluster::describeProgress).isCompleted();
  }

  private void runFor(int durationMillis) {
    queue.runUntil(durationMillis, () -> false);
  }

  private static boolean succeeds(CompletableFuture<?> result) {
    return result.isDone() && !result.isCompletedExceptionally();
  }

  private static boolean hasSameOutput(List<Shard> first, List<Shard> second, int index) {
    return first.get(index).publicationId() == second.get(index).publicationId();
  }

  private static boolean isLastWriter(Deployment attempt, List<Shard> content) {
    return content.stream()
        .map(shard -> shard.progressByKey().get("job"))
        .allMatch(
            progress ->
                progress != null
                    && progress.jobSequence() == attempt.job().sequence()
                    && progress.attempt() == attempt.attempt());
  }

  private static boolean hasRunningJob(SimulatedCluster cluster) {
    RegionRecord record = cluster.getLastRecord();
    return record != null && record.state() == RegionRecord.State.RUNNING;
  }

  private static String getName(SimulatedCluster cluster) {
    RegionRecord record = cluster.getLastRecord();
    return record == null ? "job" : record.deployment().job().name();
  }

  private static void killNodes(SimulatedCluster cluster) {
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, Integer.MAX_VALUE));
  }

  private static MemoryStore copyStore(ObjectStore source) throws IOException {
    var copy = new MemoryStore(() -> {});
    copyObjects(source, copy);
    return copy;
  }

  private static void copyObjects(ObjectStore source, ObjectStore target) throws IOException {
    for (ObjectInfo object : source.listObjects("", "")) {
      target.putIfAbsent(object.name(), source.readObject(object.name()));
    }
  }

  private static JobSpec createSpec(String name, Map<String, String> parameters) {
    return new JobSpec("", 0, name, "", parameters, List.of(), 2);
  }
}
