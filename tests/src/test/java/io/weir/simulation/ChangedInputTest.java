package io.weir.simulation;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes an input file at a time at which no checkpoint can show the change. */
@Tag("simulation")
final class ChangedInputTest {
  record Row(int id, @Nullable String note) {}

  private static final FileFormat<Row> FORMAT = FileFormat.ofCsv(Row.class);
  private static final String START_ERROR = "the source has an invalid parameter";

  @TempDir Path directory;
  @TempDir Path inputDirectory;
  private final List<Runnable> wakeUps = new ArrayList<>();
  private final int[] snapshotCounts = new int[3];
  private EventQueue queue;
  private ScriptedLog log;
  private ExpectedOutput expected;
  private SimulatedCluster cluster;
  private boolean storesFinishedIdentity = true;
  private int partitionCount;
  private boolean failsAtStart;
  private Source<Row> updatedSource;
  private boolean pausesReaders;

  /** While true, the reader of partition 0 does not list the directory. */
  private boolean delaysFirstListing;

  private SourceReader<Row> delayedReader;

  /** The snapshots of partition 1 up to this count behave as if they preceded the rotation. */
  private int staleSnapshotCount;

  private String staleIdentity = "";

  @SeededTest(seedCount = 3)
  void commitsNoRowOfAFileThatIsRotatedBetweenTwoSnapshots(long seed) throws IOException {
    checkRotation(seed, /* renames= */ false);
  }

  @SeededTest(seedCount = 3)
  void commitsNoRowOfAFileThatIsRenamedBetweenTwoSnapshots(long seed) throws IOException {
    checkRotation(seed, /* renames= */ true);
  }

  private void checkRotation(long seed, boolean renames) throws IOException {
    Files.writeString(inputDirectory.resolve("a.csv"), "id\n0\n");
    Path file = Files.createFile(inputDirectory.resolve("b.csv"));
    // An earlier listing would detect the rename by the file key.
    delaysFirstListing = renames;
    startJob(seed, FileSource.followFiles(inputDirectory, FORMAT));
    if (!renames) {
      waitForRow(0);
    }
    Files.writeString(file, "id\n1\n");
    waitForRow(1);

    staleSnapshotCount = snapshotCounts[0] + 1;
    Path rotatedFile = inputDirectory.resolve("b.csv.1");
    var _ = renames ? Files.move(file, rotatedFile) : Files.copy(file, rotatedFile);
    Files.writeString(file, "");
    delaysFirstListing = false;
    if (renames) {
      delayedReader.addPartition(0, SourceReader.EARLIEST_OFFSET);
      expected.addLine("row/0", "row/0", 0);
    }
    partitionCount = 3;
    wakeUps.forEach(Runnable::run);

    // The sink fails the test if it publishes row 1 again.
    waitUntil(() -> findFailure().contains("b.csv was"));
    int attempt = cluster.getLastRecord().deployment().attempt();
    waitUntil(() -> cluster.getLastRecord().deployment().attempt() > attempt + 1);
  }

  @SeededTest(seedCount = 3)
  void readsAFileThatIsAddedToAnIdleJob(long seed) throws IOException {
    Files.writeString(inputDirectory.resolve("a.csv"), "id\n0\n");
    Files.createFile(inputDirectory.resolve("b.csv"));
    startJob(seed, FileSource.followFiles(inputDirectory, FORMAT));
    waitForRow(0);
    Files.writeString(inputDirectory.resolve("c.csv"), "id\n1\n");
    partitionCount = 3;
    long startMillis = queue.getMillis();
    waitForRow(1);

    assertThat(queue.getMillis() - startMillis).isLessThan(1000);
  }

  @SeededTest(seedCount = 3)
  void failsEachAttemptAfterATruncationBeforeTheFirstCheckpoint(long seed) throws IOException {
    Path file = Files.writeString(inputDirectory.resolve("a.csv"), "id\n0\n1\n");
    startJob(seed, FileSource.readOnce(inputDirectory, FORMAT));
    assertThat(snapshotCounts[0]).isZero();
    Files.writeString(file, "id\n0\n");
    waitUntil(() -> cluster.getLastRecord().deployment().attempt() > 2);
    assertThat(findFailure()).contains("was truncated from 7 to sizeBytes=5");

    var repair = new Repair(0, Repair.Action.ACCEPT_LOG, "files", null, null, null);
    var result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    waitForRow(0);
    waitUntil(result::isDone);
    assertThat(updateJob()).isTrue();
  }

  @SeededTest(seedCount = 2)
  void keepsTheInitialSizeInAnUpdateOfAJobWithoutACheckpoint(long seed) throws IOException {
    updateAfterFailedStartAndTruncation(seed, inputDirectory);

    // The sink fails the test if it publishes a row of the truncated file.
    waitUntil(
        () ->
            cluster
                .getLastRecord()
                .errors()
                .toString()
                .contains("was truncated from 7 to sizeBytes=5"));
  }

  @SeededTest(seedCount = 2)
  void updatesAJobWithoutACheckpointToAShorterFileOfTheSameName(long seed) throws IOException {
    Path otherDirectory = Files.createDirectory(inputDirectory.resolve("_other"));
    Files.writeString(otherDirectory.resolve("a.csv"), "id\n2\n");
    updateAfterFailedStartAndTruncation(seed, otherDirectory);

    waitForRow(2);
  }

  private void updateAfterFailedStartAndTruncation(long seed, Path updatedDirectory)
      throws IOException {
    Path file = Files.writeString(inputDirectory.resolve("a.csv"), "id\n0\n1\n");
    failsAtStart = true;
    startJob(seed, FileSource.readOnce(inputDirectory, FORMAT));
    cluster.expectedErrors.add(START_ERROR);
    waitUntil(() -> findFailure().contains(START_ERROR));
    Files.writeString(file, "id\n0\n");
    updatedSource = FileSource.readOnce(updatedDirectory, FORMAT);
    var parameters = Map.of("updated", "true");
    var _ =
        cluster.callLeader(
            leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
  }

  @SeededTest(seedCount = 2)
  void skipsTheBacklogAfterASkippedQuote(long seed) throws IOException {
    String prefix = "id\n0\n\"1\n";
    Path file = Files.writeString(inputDirectory.resolve("a.csv"), prefix + "2\n");
    startJob(seed, FileSource.followFiles(inputDirectory, FORMAT));
    waitForRow(0);
    repairSource(Repair.Action.SET_POSITION, (long) prefix.length());
    waitForRow(2);

    pausesReaders = true;
    Files.writeString(file, "3\n", APPEND);
    repairSource(Repair.Action.SET_POSITION, Repair.LATEST_OFFSET);
    Files.writeString(file, "\"4\"\n", APPEND);

    // The sink fails the test if it publishes row 2 again, or row 3.
    waitForRow(4);
  }

  @SeededTest(seedCount = 2)
  void acceptsTheAdvisedRepairOfAFurtherCsvHeader(long seed) throws IOException {
    String firstPart = "id,note\n0,a\n";
    String secondPart = "note,id\nb,1\n";
    Path file = Files.writeString(inputDirectory.resolve("a.csv"), firstPart + secondPart);
    startJob(seed, FileSource.followFiles(inputDirectory, FORMAT));
    cluster.expectedErrors.add("a further header");
    expected.addLine("row/0", "row/0", 0);
    waitUntil(() -> !findFailure().isEmpty());
    assertThat(findFailure()).contains("a file of their own", "accept-log");

    Files.writeString(file, firstPart);
    Files.writeString(inputDirectory.resolve("b.csv"), secondPart);
    partitionCount = 2;
    repairSource(Repair.Action.ACCEPT_LOG, null);

    // The sink fails the test if it publishes a row twice.
    waitForRow(1);
    Files.writeString(file, "2,c\n", APPEND);
    waitForRow(2);
    assertThat(updateJob()).isTrue();
  }

  @Test
  void skipsOnlyTheCsvRowThatHasStoppedTheJob() throws IOException {
    String firstPart = "id,note\n0,a\n";
    Files.writeString(inputDirectory.resolve("a.csv"), firstPart + "total,note\n1,b\n");
    startJob(1, FileSource.followFiles(inputDirectory, FORMAT));
    cluster.expectedErrors.add("a further header");
    expected.addLine("row/0", "row/0", 0);
    waitUntil(() -> !findFailure().isEmpty());
    assertThat(findFailure()).contains("line=3", "skip-record");

    repairSource(Repair.Action.SKIP_RECORD, (long) firstPart.length());

    waitForRow(1);
  }

  @Test
  void needsARepairForAFinishedFileWithoutAFingerprint() throws IOException {
    storesFinishedIdentity = false;
    Path file = Files.writeString(inputDirectory.resolve("a.csv"), "id\n0\n");
    startJob(1, FileSource.readOnce(inputDirectory, FORMAT));
    waitForRow(0);
    Files.writeString(file, "id\n1\n");

    assertThat(updateJob()).isFalse();
    assertThat(findFailure()).contains("no fingerprint of partition=0", "accept-log");
    var repair = new Repair(0, Repair.Action.ACCEPT_LOG, "files", null, null, null);
    var repaired = cluster.callLeader(leader -> leader.repairJob("job", repair));
    waitUntil(repaired::isDone);
    assertThat(updateJob()).isTrue();
  }

  /** Returns once the job is planned, before its tasks start. */
  private void startJob(long seed, Source<Row> source) {
    queue = new EventQueue(seed);
    log = new ScriptedLog(queue);
    log.addPartition();
    expected = new ExpectedOutput(queue, "sink");
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, _) ->
                new CheckedJob() {
                  final SimulatedSink sink = new SimulatedSink(queue, commits, expected, () -> {});

                  @Override
                  public void buildGraph(Graph graph, Parameters parameters) {
                    boolean updated = parameters.getString("updated", "false").equals("true");
                    graph
                        .readFrom("files", wrapSource(updated ? updatedSource : source))
                        .map(String.class, row -> "row/" + row.id())
                        .union(
                            graph
                                .readFrom("input", log)
                                .map(String.class, item -> "item/" + item.id()))
                        .writeTo("sink", sink);
                  }
                });
    cluster.expectedErrors.add("InvalidPositionException");
    queue.scheduleAfterMillis(600, () -> {});
    waitUntil(() -> queue.getMillis() >= 600);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 2);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    waitUntil(() -> !cluster.listRecords().isEmpty());
  }

  /** The reader's timer uses the real clock, so the test wakes the tasks instead. */
  @SuppressWarnings("unchecked")
  private Source<Row> wrapSource(Source<Row> source) {
    return createProxy(
        Source.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "withOtherSources" -> proxy;
              case "createReader" -> {
                if (failsAtStart && !source.equals(updatedSource)) {
                  throw new IllegalStateException(START_ERROR);
                }
                wakeUps.add((Runnable) arguments[1]);
                var context = (ConnectorContext) arguments[0];
                yield wrapReader(source.createReader(context, () -> {}));
              }
              default -> invokeMethod(source, method, arguments);
            });
  }

  private SourceReader<?> wrapReader(SourceReader<Row> reader) {
    var partitions = new ArrayList<Object>();
    return createProxy(
        SourceReader.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getPartitionName" ->
                  delaysFirstListing && arguments[0].equals(0)
                      ? "a.csv"
                      : invokeMethod(reader, method, arguments);
              case "hasUnreadRecords" ->
                  !delaysFirstListing && (Boolean) invokeMethod(reader, method, arguments);
              case "addPartition", "restorePartition" -> {
                partitions.add(arguments[0]);
                if (delaysFirstListing && arguments[0].equals(0)) {
                  delayedReader = reader;
                  yield null;
                }
                yield invokeMethod(reader, method, arguments);
              }
              case "pollRecords" -> {
                if (pausesReaders
                    || (partitions.contains(1) ? staleSnapshotCount > 0 : delaysFirstListing)) {
                  yield false;
                }
                ((SourceOutput<?>) arguments[0]).updatePartitionCount(partitionCount);
                yield invokeMethod(reader, method, arguments);
              }
              case "getLogIdentity" -> getLogIdentity(reader, (Integer) arguments[0]);
              case "getFinishedIdentity" ->
                  storesFinishedIdentity ? invokeMethod(reader, method, arguments) : "";
              default -> invokeMethod(reader, method, arguments);
            });
  }

  private String getLogIdentity(SourceReader<Row> reader, int partition) throws IOException {
    snapshotCounts[partition]++;
    if (partition != 1) {
      return delaysFirstListing ? "" : reader.getLogIdentity(partition);
    }
    if (snapshotCounts[partition] > staleSnapshotCount) {
      staleIdentity = reader.getLogIdentity(partition);
    }
    return staleIdentity;
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException exception) {
      throw exception.getCause();
    }
  }

  /** Returns true if the updated job publishes a further item, and false if it fails. */
  private boolean updateJob() {
    int attempt = cluster.getLastRecord().deployment().attempt();
    var _ = cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    waitUntil(() -> cluster.getLastRecord().deployment().attempt() > attempt);
    int itemId = log.appendItem(0).id();
    expected.addLine("item/" + itemId, "item", itemId);
    waitUntil(
        () ->
            expected.isComplete()
                || cluster.getLastRecord().errors().stream()
                    .anyMatch(failure -> failure.attempt() > attempt));
    return expected.isComplete();
  }

  private String findFailure() {
    return cluster.getLastRecord().errors().stream()
        .map(failure -> failure.error().message())
        .findFirst()
        .orElse("");
  }

  /** Applies a repair to partition 0. The readers pause until {@link #waitForRow}. */
  private void repairSource(Repair.Action action, @Nullable Long offset) {
    pausesReaders = true;
    var repair = new Repair(0, action, "files", 0, offset, null);
    var result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    waitUntil(result::isDone);
    assertThat(result).isCompleted();
    int itemId = log.appendItem(0).id();
    expected.addLine("item/" + itemId, "item", itemId);
    int snapshotCount = snapshotCounts[0];
    waitUntil(() -> snapshotCounts[0] > snapshotCount);
  }

  private void waitForRow(int id) {
    pausesReaders = false;
    expected.addLine("row/" + id, "row/" + id, 0);
    wakeUps.forEach(Runnable::run);
    waitUntil(expected::isComplete);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(300_000, condition)).as(cluster::describeProgress).isTrue();
  }
}
