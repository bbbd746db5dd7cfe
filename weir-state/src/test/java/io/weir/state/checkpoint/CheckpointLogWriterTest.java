package io.weir.state.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.StoreReference;
import io.weir.state.Blob;
import io.weir.state.TaskSnapshot;
import io.weir.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker's writer, with this class in the roles of the root and the leader. */
final class CheckpointLogWriterTest {
  private static final String JOB_ID = "job-1";
  private static final int FRAGMENT_BYTES = 256;
  private static final int MAX_UNSTORED_BYTES = 64 * 1024;

  private static final class MemoryLog implements CheckpointLog {
    final List<Map.Entry<String, byte[]>> records = new ArrayList<>();
    int startOffset;
    int creationCount;
    boolean exists;
    boolean failsNextAppend;
    long lastTimeoutMillis;

    @Override
    public Range ensureLog() {
      creationCount += exists ? 0 : 1;
      exists = true;
      return fetchRange().orElseThrow();
    }

    @Override
    public Optional<Range> fetchRange() {
      return Optional.of(new Range("log" + creationCount, startOffset, records.size()))
          .filter(_ -> exists);
    }

    @Override
    public void appendObject(String name, byte[] content, long timeoutMillis) throws IOException {
      records.add(Map.entry(name, content));
      lastTimeoutMillis = timeoutMillis;
      if (!exists || failsNextAppend) {
        failsNextAppend = false;
        throw new IOException("injected");
      }
    }

    @Override
    public void readObjects(Range range, BiConsumer<String, byte[]> visitor) {}

    @Override
    public void deleteBefore(long offset) {
      startOffset = Math.toIntExact(offset);
    }

    @Override
    public void deleteLog() {
      exists = false;
    }

    @Override
    public void close() {}

    List<Map.Entry<String, byte[]>> copyRetainedRecords() {
      return new ArrayList<>(records.subList(startOffset, records.size()));
    }
  }

  private static final class QueueScheduler implements Scheduler {
    final Queue<Runnable> actions = new ArrayDeque<>();
    long nowNanos;

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getEpochMillis() {
      return 0;
    }

    @Override
    public void executeAction(Runnable action) {
      actions.add(action);
    }

    @Override
    public void executeBlocking(Runnable action) {
      actions.add(action);
    }

    @Override
    public void scheduleAction(long delayNanos, Runnable action) {
      actions.add(action);
    }

    void runActions() {
      for (int count = 0; count < 100 && !actions.isEmpty(); count++) {
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        actions.remove().run();
      }
    }
  }

  private final MemoryLog log = new MemoryLog();
  private final QueueScheduler scheduler = new QueueScheduler();
  private final List<Blob> blobs = new ArrayList<>();
  private boolean storeDown;
  private boolean storeThrowsUnchecked;
  private final ObjectStore store =
      new MemoryStore(
          () -> {
            if (storeThrowsUnchecked) {
              throw new IllegalStateException("injected");
            }
            if (storeDown) {
              throw new IOException("injected");
            }
          });
  private long checkpointId = CheckpointIds.getFirstId(1) - 1;
  private JobStorage storage;
  private CheckpointLogWriter writer;

  @BeforeEach
  void bindWriter(@TempDir Path directory) throws IOException {
    storage = new StateBackend(store, directory, 1 << 20, scheduler).openJob(JOB_ID);
    openWriter();
    for (int count = 0; count < 4; count++) {
      commitCheckpoint();
    }
    assertThat(log.records).isNotEmpty();
  }

  @Test
  void waitsLongerForTheAppendOfALargeRecord() throws IOException {
    assertThat(log.lastTimeoutMillis).isEqualTo(150);
    blobs.add(storage.createBlob(new byte[60_000]));

    commitCheckpoint();

    assertThat(log.lastTimeoutMillis).isEqualTo(165);
  }

  @Test
  void logsThatItsAppendsResumeAfterAFailure() throws IOException {
    var output = new ByteArrayOutputStream();
    var handler = new StreamHandler(output, new SimpleFormatter());
    Logger logger = Logger.getLogger(CheckpointLogWriter.class.getName());
    logger.addHandler(handler);
    try {
      log.failsNextAppend = true;
      for (int count = 0; count < 4; count++) {
        commitCheckpoint();
      }
    } finally {
      logger.removeHandler(handler);
      handler.close();
    }

    assertThat(output.toString(UTF_8))
        .containsSubsequence("until its log is available", "appends its checkpoints to logId=log1");
  }

  @Test
  void replacesTheBindingOfALogThatIsDeletedWhileTheRegionIsQuiet() throws IOException {
    assertThat(listBindings()).singleElement().asString().endsWith("-log1");

    log.deleteLog();
    commitCheckpoint();

    assertThat(listBindings().getLast()).contains("-log2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void restoresEachObjectFromABoundedLogWithoutTheStore(int seed) throws IOException {
    var random = new Random(seed);
    var trimmer = new CheckpointLogTrimmer(log);
    storeDown = true;
    for (int count = 0; count < 300; count++) {
      blobs.removeIf(_ -> random.nextInt(8) == 0);
      for (int index = random.nextInt(4); index > 0; index--) {
        var bytes = new byte[random.nextInt(3) * random.nextInt(300)];
        random.nextBytes(bytes);
        blobs.add(random.nextInt(1 + blobs.size()), storage.createBlob(bytes));
      }
      log.failsNextAppend = random.nextInt(50) == 0;
      commitCheckpoint();
      trimmer.trimLog(writer.getProgress().firstRecordId(), () -> checkpointId);

      List<Map.Entry<String, byte[]>> records = log.copyRetainedRecords();
      Collections.shuffle(records, random);
      var checkpoints = new LoggedCheckpoints();
      records.forEach(record -> checkpoints.addFragment(record.getKey(), record.getValue()));
      checkpoints.discardBefore(checkpointId);
      assertThat(checkpoints.readObject(checkpointId, 0))
          .isEqualTo(new CheckpointObject(checkpointId, 0, createSnapshots()).toBytes());
      assertThat(records.stream().mapToInt(record -> record.getValue().length).sum())
          .isLessThan(48 * 1024);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 16})
  void limitsTheUnstoredBytesOfAllWorkersTogether(int workerCount) {
    var limits = CheckpointLogWriter.Limits.divideMemory(1L << 30, workerCount);

    assertThat(workerCount * limits.maxUnstoredBytes()).isEqualTo(64 << 20);
  }

  @Test
  void appendsABlobOnceWhileItsChainIsShort() throws IOException {
    storeDown = true;
    blobs.add(storage.createBlob(new byte[10_000]));
    commitCheckpoint();
    int recordCount = log.records.size();

    commitCheckpoint();

    assertThat(log.records).hasSize(recordCount + 1);
  }

  @Test
  void readsTheWholeObjectsThatEarlierReleasesAppended() throws IOException {
    blobs.add(storage.createBlob(new byte[] {1, 2, 3}));
    byte[] object = new CheckpointObject(9, 1, createSnapshots()).toBytes();
    var checkpoints = new LoggedCheckpoints();

    checkpoints.addFragment("jobs/job-1/checkpoints/0000000000000000009-1", object);

    assertThat(checkpoints.readObject(9, 1)).isEqualTo(object);
  }

  @Test
  void writesToTheStoreBeyondItsLimits() throws IOException {
    int recordCount = log.records.size();
    blobs.add(storage.createBlob(new byte[MAX_UNSTORED_BYTES + 1]));
    commitCheckpoint();
    assertThat(log.records).hasSize(recordCount);

    for (int count = 0; count < 10; count++) {
      blobs.set(0, storage.createBlob(new byte[MAX_UNSTORED_BYTES / 2]));
      writeCheckpoint();
    }
    assertThat(log.records.stream().mapToInt(record -> record.getValue().length).sum())
        .isBetween(MAX_UNSTORED_BYTES, 3 * MAX_UNSTORED_BYTES);
  }

  /**
   * Draws failed appends, consolidations, new attempts and delayed verifications. The collector
   * keeps what the last consolidated checkpoint refers to, and newer objects.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void refersOnlyToVerifiedObjectsThatTheCollectorKeeps(int seed) throws IOException {
    var random = new Random(seed);
    long consolidationId = 0;
    long collectedId = 0;
    int referenceCount = 0;
    var verifiedNames = new HashSet<String>();
    for (int count = 0; count < 400; count++) {
      if (random.nextInt(40) == 0) {
        startNextAttempt();
        consolidationId = 0;
      }
      blobs.removeIf(_ -> random.nextInt(8) == 0);
      blobs.add(storage.createBlob(new byte[1 + random.nextInt(100)]));
      log.failsNextAppend = random.nextInt(4) == 0;
      boolean consolidates =
          consolidationId == 0 || (!writer.getProgress().consolidating() && random.nextInt(4) == 0);
      assertThat(startWrite(consolidates)).isCompleted();
      consolidationId = consolidates ? checkpointId : consolidationId;

      LogProgress progress = writer.getProgress();
      if (progress.consolidatedId() == consolidationId && consolidationId != collectedId) {
        collectedId = consolidationId;
        storage.collectGarbage(collectedId, 1);
      }
      referenceCount += listBlobObjects().size();
      assertThat(verifiedNames).containsAll(listBlobObjects());
      assertThat(ReferenceVerifier.findMissingObject(store, listBlobObjects())).isEmpty();
      assertThat(ReferenceVerifier.findMissingObject(store, listUnverifiedNames())).isEmpty();
      if (random.nextInt(3) == 0) {
        verifiedNames.addAll(listUnverifiedNames());
        verifyAndCommit();
      }
    }
    assertThat(collectedId).isPositive();
    assertThat(referenceCount).isPositive();
  }

  @Test
  void needsNoUnverifiedObjectAfterAWriteToTheStore() throws IOException {
    blobs.add(storage.createBlob(new byte[100]));
    log.failsNextAppend = true;
    writeCheckpoint();
    assertThat(writer.getProgress().references())
        .extracting(StoreReference::firstCheckpointId)
        .containsExactly(checkpointId);

    storeDown = true;
    writeCheckpoint();

    assertThat(writer.getProgress().references())
        .extracting(StoreReference::firstCheckpointId)
        .containsExactly(StoreReference.ANNOUNCED);
  }

  @Test
  void ignoresALateWriteOfAnEarlierAttempt() throws IOException {
    blobs.add(storage.createBlob(new byte[100]));
    var lateObject = new CheckpointObject(checkpointId + 1, 0, createSnapshots());
    startNextAttempt();
    writeCheckpoint();

    lateObject.storeObject(store, JOB_ID);

    assertThat(listBlobObjects()).isEmpty();
  }

  @Test
  void boundsTheRepetitionOfUnverifiedBlobsWithoutALeader() throws IOException {
    startNextAttempt();
    blobs.add(storage.createBlob(new byte[MAX_UNSTORED_BYTES / 2]));
    long writtenBytes = 0;

    for (int count = 0; count < 100; count++) {
      writtenBytes += startWrite(false).join();
    }

    assertThat(writtenBytes).isLessThan(4 * MAX_UNSTORED_BYTES);
  }

  @Test
  void failsAFallbackWriteWithAnUncheckedException() throws IOException {
    log.failsNextAppend = true;
    storeThrowsUnchecked = true;

    assertThat(startWrite(false)).isCompletedExceptionally();
  }

  @Test
  void failsTheWriteAfterAConsolidationWithAnUncheckedException() {
    storeThrowsUnchecked = true;

    assertThatThrownBy(
            () -> {
              var _ = startWrite(true);
              var _ = startWrite(false);
            })
        .hasRootCauseMessage("injected");
  }

  private void openWriter() {
    writer =
        new CheckpointLogWriter(
            storage,
            log,
            scheduler,
            JOB_ID,
            0,
            new ReferenceTracker(
                new ReferenceVerifier(store, JOB_ID, checkpointId, List.of()), JOB_ID),
            new CheckpointLogWriter.Limits(MAX_UNSTORED_BYTES, FRAGMENT_BYTES));
  }

  /** Keeps the blobs, like a rollback in place. */
  private void startNextAttempt() {
    writer.closeLog();
    openWriter();
    checkpointId = CheckpointIds.getFirstId(CheckpointIds.getAttempt(checkpointId) + 1) - 1;
  }

  private CompletableFuture<Long> startWrite(boolean consolidates) throws IOException {
    List<TaskSnapshot> snapshots = createSnapshots();
    checkpointId++;
    var limits = new CheckpointOverflow.Limits(index -> index + 1, Long.MAX_VALUE, 1 << 20);
    CompletableFuture<Long> result =
        writer.writeCheckpoint(
            new CheckpointLogWriter.Request(
                checkpointId,
                snapshots,
                storage.planOverflow(checkpointId, snapshots, limits),
                consolidates));
    scheduler.runActions();
    return result;
  }

  private void writeCheckpoint() throws IOException {
    assertThat(startWrite(false)).isCompleted();
  }

  private void commitCheckpoint() throws IOException {
    writeCheckpoint();
    verifyAndCommit();
  }

  private void verifyAndCommit() {
    writer.handleVerification(listUnverifiedNames());
    writer.handleCommit(checkpointId);
    scheduler.runActions();
  }

  private List<String> listUnverifiedNames() {
    return writer.getProgress().references().stream().map(StoreReference::objectName).toList();
  }

  private List<String> listBlobObjects() {
    return blobs.stream()
        .map(blob -> ((StoredBlob) blob).getLocation())
        .filter(Objects::nonNull)
        .map(location -> location.getObjectName(JOB_ID))
        .toList();
  }

  private List<TaskSnapshot> createSnapshots() {
    return List.of(new TaskSnapshot(0, 0, new byte[] {7}, List.copyOf(blobs), null));
  }

  private List<String> listBindings() throws IOException {
    return store.listObjects("jobs/job-1/log-bindings/", "").stream()
        .map(ObjectInfo::name)
        .toList();
  }
}
