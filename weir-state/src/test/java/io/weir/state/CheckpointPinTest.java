package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.PinnedCheckpoints;
import io.weir.state.checkpoint.PinningStore;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.DirectoryStore;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The collector and the pins of savepoints. */
final class CheckpointPinTest {
  private static final String JOB_ID = "job";
  private static final String PIN = StoreLayout.getPinObject(JOB_ID, 3, 1, 7);
  private static final String CHECKPOINT = StoreLayout.getCheckpointObject(JOB_ID, 3, 0);

  /** Holds a blob of CHECKPOINT. */
  private static final String FILE = StoreLayout.getCheckpointObject(JOB_ID, 2, 0);

  @TempDir Path directory;
  private final MemoryStore store = new MemoryStore(() -> {});

  @Test
  void sparesPinnedCheckpointAndWhatItRefersTo() throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1)) {
      JobStorage storage = new StateBackend(store, directory, 1 << 20, scheduler).openJob(JOB_ID);
      Blob shared = storage.createBlob(new byte[] {1, 2, 3});
      for (long checkpointId = 1; checkpointId <= 5; checkpointId++) {
        storage.writeCheckpoint(
            checkpointId,
            0,
            List.of(
                new TaskSnapshot(
                    0, 0, new byte[0], checkpointId <= 3 ? List.of(shared) : List.of(), null)));
      }
      store.putObject(PIN, ObjectContent.wrapBytes(new byte[0]));
      storage.collectGarbage(5, 1);
      assertThat(listCheckpointIds()).containsExactly(1L, 3L, 5L);

      store.deleteObjects(List.of(PIN));
      // A deposed leader can pin a checkpoint that is already deleted.
      store.putObject(
          StoreLayout.getPinObject(JOB_ID, 2, 1, 8), ObjectContent.wrapBytes(new byte[0]));
      storage.collectGarbage(5, 1);
      assertThat(listCheckpointIds()).containsExactly(5L);
    }
  }

  @Test
  void runsOneCollectionAtATime() throws Exception {
    var activeCount = new AtomicInteger();
    var maxActiveCount = new AtomicInteger();
    var slowStore =
        new MemoryStore(
            () -> {
              maxActiveCount.accumulateAndGet(activeCount.incrementAndGet(), Math::max);
              LockSupport.parkNanos(5_000_000);
              activeCount.decrementAndGet();
            });
    try (var scheduler = new ThreadScheduler("test", 1);
        var executor = Executors.newCachedThreadPool()) {
      JobStorage storage =
          new StateBackend(slowStore, directory, 1 << 20, scheduler).openJob(JOB_ID);
      storage.writeCheckpoint(1, 0, List.of());
      maxActiveCount.set(0);
      Callable<Object> collection =
          () -> {
            storage.collectGarbage(1, 1);
            return null;
          };
      for (Future<Object> result : executor.invokeAll(Collections.nCopies(3, collection))) {
        result.get();
      }
      assertThat(maxActiveCount).hasValue(1);
    }
  }

  @Test
  void keepsPinnedCheckpointsUntilTheirLastSavepointIsDeleted() throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1);
        var cluster = new DirectoryStore(directory)) {
      JobStorage storage =
          new StateBackend(cluster, directory.resolve("local"), 1 << 20, scheduler).openJob(JOB_ID);
      storage.writeCheckpoint(5, 0, List.of());
      finishSavepoint(pinFile(cluster, "first"));
      finishSavepoint(pinFile(cluster, "second"));
      cluster.deleteObjects(List.of(PIN, "first/" + PinnedCheckpoints.OBJECT_NAME));
      PinnedCheckpoints.collectGarbage(cluster);
      storage.collectGarbage(5, 1);
      PinnedCheckpoints.deleteUnpinned(cluster, StoreLayout.getJobPrefix(JOB_ID));
      var reopened =
          new PinningStore(new DirectoryStore(directory.resolve("second")), cluster, "second/");
      assertThat(reopened.readObject(StoreLayout.getCheckpointObject(Savepoint.JOB_ID, 2, 0)))
          .isEqualTo(cluster.readObject(FILE));

      cluster.deleteObjects(List.of("second/" + PinnedCheckpoints.OBJECT_NAME));
      PinnedCheckpoints.collectGarbage(cluster);
      assertThat(cluster.listObjects("", ""))
          .extracting(ObjectInfo::name)
          .containsExactly("first/savepoint", "second/savepoint");
    }
  }

  @Test
  void finishesNoSavepointWhoseCheckpointWasReleased() throws IOException {
    try (var cluster = new DirectoryStore(directory)) {
      cluster.putObject(
          StoreLayout.getPinObject(JOB_ID, 5, 1, 8), ObjectContent.wrapBytes(new byte[0]));
      ObjectStore savepoint = pinFile(cluster, "first");
      cluster.deleteObjects(List.of(PIN));
      assertThatIOException()
          .isThrownBy(() -> finishSavepoint(savepoint))
          .withMessageContaining("released the checkpoint");
      assertThat(cluster.listObjects("first/", "")).isEmpty();
    }
  }

  @Test
  void deletesNothingWhileAFinishedSavepointLacksAnObject() throws IOException {
    try (var cluster = new DirectoryStore(directory)) {
      finishSavepoint(pinFile(cluster, "first"));
      cluster.deleteObjects(List.of(PIN, CHECKPOINT));
      String jobPrefix = StoreLayout.getJobPrefix(JOB_ID);
      assertThatIOException()
          .isThrownBy(() -> PinnedCheckpoints.deleteUnpinned(cluster, jobPrefix))
          .withMessageContaining("prefix=first/");
      assertThat(listNames(cluster, "")).contains(FILE);

      cluster.deleteObjects(List.of("first/savepoint"));
      PinnedCheckpoints.deleteUnpinned(cluster, jobPrefix);
      assertThat(listNames(cluster, jobPrefix)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"corrupt", "zeroed", "truncated", "missing"})
  void collectsWhatIsNewerThanADamagedSavepoint(String damage) throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1);
        var cluster = new DirectoryStore(directory)) {
      finishSavepoint(pinFile(cluster, "first"));
      byte[] bytes = cluster.readObject(CHECKPOINT);
      cluster.deleteObjects(List.of(PIN, CHECKPOINT));
      bytes[bytes.length - 1] ^= 1;
      if (!damage.equals("missing")) {
        cluster.putIfAbsent(
            CHECKPOINT,
            switch (damage) {
              case "corrupt" -> bytes;
              case "zeroed" -> new byte[bytes.length];
              default -> Arrays.copyOf(bytes, 2);
            });
      }
      JobStorage storage =
          new StateBackend(cluster, directory.resolve("local"), 1 << 20, scheduler).openJob(JOB_ID);
      storage.writeCheckpoint(4, 0, List.of());
      storage.writeCheckpoint(5, 0, List.of());

      assertThatIOException()
          .isThrownBy(() -> storage.collectGarbage(5, 1))
          .withMessageContaining("prefix=first/");

      assertThat(listNames(cluster, StoreLayout.getJobPrefix(JOB_ID)))
          .filteredOn(name -> !name.equals(CHECKPOINT))
          .containsExactly(FILE, StoreLayout.getCheckpointObject(JOB_ID, 5, 0));
    }
  }

  @Test
  void collectsWhatIsNewerThanASavepointWithAnUnreadableList() throws IOException {
    try (var cluster = new DirectoryStore(directory)) {
      finishSavepoint(pinFile(cluster, "first_1"));
      assertThat(collectWithUnreadableList(cluster, "first_1/"))
          .containsExactlyInAnyOrder(
              FILE, CHECKPOINT, StoreLayout.getCheckpointObject(JOB_ID, 5, 0));
    }
  }

  @Test
  void keepsTheFilesOfAnEarlierReleasesUnreadableList() throws IOException {
    try (var cluster = new DirectoryStore(directory)) {
      pinFileInEarlierRelease(cluster, "first_1");
      assertThat(collectWithUnreadableList(cluster, "first_1/")).contains(FILE, CHECKPOINT);
    }
  }

  /** A slow listing misses each checkpoint of a job that replaces them meanwhile. */
  @Test
  void keepsTheFilesOfARunningJobWhoseListingHasNoCheckpoint() throws IOException {
    try (var cluster = new DirectoryStore(directory)) {
      finishSavepoint(pinFile(cluster, "first"));
      cluster.deleteObjects(List.of(PIN, CHECKPOINT, "first/" + PinnedCheckpoints.OBJECT_NAME));
      PinnedCheckpoints.collectGarbage(cluster);
      assertThat(listNames(cluster, "")).contains(FILE);
    }
  }

  @Test
  void keepsTheFilesOfASavepointWhoseLocationIsCollectedLate() throws IOException {
    try (var cluster = new DirectoryStore(directory)) {
      finishSavepoint(pinFile(cluster, "first"));
      cluster.deleteObjects(listNames(cluster, "first/"));
      List<String> staleReferences = listNames(cluster, "savepoint-references/");
      assertThat(staleReferences).hasSize(1);
      finishSavepoint(pinFile(cluster, "first"));
      cluster.deleteObjects(staleReferences);
      PinnedCheckpoints.deleteUnpinned(cluster, StoreLayout.getJobPrefix(JOB_ID));
      assertThat(listNames(cluster, "")).contains(FILE, CHECKPOINT);
    }
  }

  @Test
  void finishesNoSavepointThatTheCollectorCannotFind() throws IOException {
    ObjectStore savepoint = pinFile(store, new MemoryStore(() -> {}), "first/");
    assertThatIOException()
        .isThrownBy(() -> finishSavepoint(savepoint))
        .withMessageContaining("lacks the savepoint at prefix=first/");
  }

  /** Returns the names of the job's remaining objects. */
  private List<String> collectWithUnreadableList(ObjectStore cluster, String savepointPrefix)
      throws IOException {
    String listName = savepointPrefix + PinnedCheckpoints.OBJECT_NAME;
    cluster.deleteObjects(List.of(PIN));
    cluster.putObject(listName, ObjectContent.wrapBytes(new byte[8]));
    try (var scheduler = new ThreadScheduler("test", 1)) {
      JobStorage storage =
          new StateBackend(cluster, directory.resolve("local"), 1 << 20, scheduler).openJob(JOB_ID);
      storage.writeCheckpoint(4, 0, List.of());
      storage.writeCheckpoint(5, 0, List.of());
      assertThatIOException()
          .isThrownBy(() -> storage.collectGarbage(5, 1))
          .withMessageContaining(listName);
    }
    return listNames(cluster, StoreLayout.getJobPrefix(JOB_ID));
  }

  /** A reference of release 0.2.0 has no checkpoint id. */
  private void pinFileInEarlierRelease(ObjectStore cluster, String name) throws IOException {
    finishSavepoint(pinFile(cluster, name));
    cluster.deleteObjects(listNames(cluster, "savepoint-references/"));
    cluster.putObject(
        "savepoint-references/" + StoreLayout.getJobPrefix(JOB_ID) + name + "%2F." + new UUID(0, 0),
        ObjectContent.wrapBytes(new byte[0]));
  }

  private ObjectStore pinFile(ObjectStore cluster, String name) throws IOException {
    return pinFile(
        cluster, new DirectoryStore(Files.createDirectories(directory.resolve(name))), name + "/");
  }

  private ObjectStore pinFile(ObjectStore cluster, ObjectStore target, String prefix)
      throws IOException {
    if (!listNames(cluster, "").contains(CHECKPOINT)) {
      try (var scheduler = new ThreadScheduler("test", 1)) {
        JobStorage storage =
            new StateBackend(cluster, directory.resolve("local"), 1 << 20, scheduler)
                .openJob(JOB_ID);
        var snapshot =
            new TaskSnapshot(0, 0, new byte[0], List.of(storage.createBlob(new byte[] {7})), null);
        storage.writeCheckpoint(2, 0, List.of(snapshot));
        storage.writeCheckpoint(3, 0, List.of(snapshot));
      }
    }
    cluster.putObject(PIN, ObjectContent.wrapBytes(new byte[0]));
    var savepoint = new PinningStore(target, cluster, prefix);
    savepoint.addCheckpoint(Savepoint.JOB_ID, JOB_ID, 3, 1);
    return savepoint;
  }

  private static List<String> listNames(ObjectStore cluster, String prefix) throws IOException {
    return cluster.listObjects(prefix, "").stream().map(ObjectInfo::name).toList();
  }

  private static void finishSavepoint(ObjectStore savepoint) throws IOException {
    savepoint.putObject(Savepoint.JOB_ID, ObjectContent.wrapBytes(new byte[0]));
  }

  private List<Long> listCheckpointIds() throws IOException {
    return store.listObjects(StoreLayout.getCheckpointPrefix(JOB_ID), "").stream()
        .map(object -> StoreLayout.parseCheckpointId(object.name()))
        .toList();
  }
}
