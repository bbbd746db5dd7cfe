package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.api.store.ScanningStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.KeyedSnapshot;
import io.weir.state.SmallHeapProcess;
import io.weir.state.TaskSnapshot;
import io.weir.state.file.Extent;
import io.weir.state.file.Run;
import io.weir.state.keyed.Manifest;
import io.weir.store.DirectoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Collects, copies, transfers and deletes a checkpoint whose state files exist only as bits. */
@Tag("process")
final class ManyStateFilesTest {
  private static final String JOB_ID = "0123456789abcdef";
  private static final String TARGET_JOB_ID = "fedcba9876543210";
  private static final String JOB_PREFIX = StoreLayout.getJobPrefix(JOB_ID);
  private static final int FILES_PER_TASK = 500;
  private static final int GARBAGE_COUNT = 3000;

  @TempDir Path directory;

  private static final class GeneratedStore implements ScanningStore {
    final DirectoryStore objects;
    final BitSet files = new BitSet();
    int copyCount;

    GeneratedStore(Path directory) throws IOException {
      objects = new DirectoryStore(Files.createDirectory(directory.resolve("store")));
    }

    @Override
    public void scanObjects(String prefix, String startAfter, ObjectVisitor visitor)
        throws IOException {
      objects.scanObjects(prefix, visitor);
      if (JOB_PREFIX.startsWith(prefix)) {
        for (int index = files.nextSetBit(0); index >= 0; index = files.nextSetBit(index + 1)) {
          visitor.visitObject(new ObjectInfo(JOB_PREFIX + getFileName(index), 1));
        }
      }
    }

    @Override
    public List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
      return prefix.startsWith(JOB_PREFIX + StoreLayout.getStateFilePrefix(1) + "p")
              && files.get(StoreLayout.parseLastNumber(prefix))
          ? List.of(new ObjectInfo(prefix, 1))
          : ScanningStore.super.listObjects(prefix, startAfter);
    }

    @Override
    public void copyObject(ObjectStore source, ObjectInfo object, String name) {
      copyCount++;
    }

    @Override
    public void deleteObjects(Collection<String> names) throws IOException {
      names.stream()
          .filter(name -> name.contains("/files/"))
          .forEach(name -> files.clear(StoreLayout.parseLastNumber(name)));
      objects.deleteObjects(names);
    }

    @Override
    public void putObject(String name, ObjectContent content) throws IOException {
      objects.putObject(name, content);
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) throws IOException {
      return objects.putIfAbsent(name, content);
    }

    @Override
    public byte[] readObject(String name) throws IOException {
      return objects.readObject(name);
    }

    @Override
    public void readRange(String name, long offset, ByteBuffer target) throws IOException {
      objects.readRange(name, offset, target);
    }

    @Override
    public void close() {}
  }

  @Test
  void handlesTheFilesOfTwoTerabytesInASmallHeap() throws IOException, InterruptedException {
    SmallHeapProcess.runMain(ManyStateFilesTest.class, 64, directory);
  }

  @Test
  void namesAMissingFileBeforeTheCopy() throws IOException {
    var store = new GeneratedStore(directory);
    var _ = writeCheckpoint(store, 2, directory);
    store.files.clear(700);
    var copy = new CheckpointCopy(new CheckpointReferences(store, JOB_ID, 1, 2), null);
    copy.findObjects("");
    assertThatIOException().isThrownBy(copy::checkFound).withMessage(JOB_PREFIX + getFileName(700));
  }

  @Test
  void detectsAFileThatIsDeletedDuringTheCopy() throws IOException {
    var store = new GeneratedStore(directory);
    var _ = writeCheckpoint(store, 2, directory);
    var copy = new CheckpointCopy(new CheckpointReferences(store, JOB_ID, 1, 2), null);
    copy.findObjects("");
    copy.checkFound();
    copy.copyObjects(0, 1, (_, _) -> store.files.clear(700));
    assertThatIOException().isThrownBy(copy::checkCopied).withMessageContaining("objectCount=1 ");
  }

  /** Runs in the process with the small heap. */
  public static void main(String[] arguments) throws IOException {
    int fileCount = 1_300_000;
    int taskCount = fileCount / FILES_PER_TASK;
    var store = new GeneratedStore(Path.of(arguments[0]));
    writeCheckpoint(store, taskCount, Path.of(arguments[0])).collectGarbage(1, taskCount);
    assertThat(store.files.cardinality()).isEqualTo(fileCount).isEqualTo(store.files.length());

    var copy = new CheckpointCopy(new CheckpointReferences(store, JOB_ID, 1, taskCount), null);
    copy.findObjects("");
    copy.checkFound();
    var copyCount = new AtomicInteger();
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      copy.copyObjects(shardIndex, 2, (_, _) -> copyCount.incrementAndGet());
    }
    copy.checkCopied();
    assertThat(copyCount).hasValue(fileCount + taskCount);

    var assembler = new CheckpointAssembler(store, TARGET_JOB_ID, 2);
    var placement = Placement.ofObjects(List.of(IntStream.range(0, taskCount).boxed().toList()));
    assembler.addVertex(
        store,
        JOB_ID,
        new Deployment.Base(1, null, placement, false, null, false, false, false),
        0);
    assembler.writeCheckpoint();
    var targetNames = new ObjectNameSet();
    new CheckpointReferences(store, TARGET_JOB_ID, 2, 1).visitNames(targetNames::addName, _ -> {});
    assertThat(store.copyCount).isEqualTo(fileCount).isEqualTo(targetNames.getHashCount() - 1);

    PinnedCheckpoints.deleteUnpinned(store, StoreLayout.getJobPrefix(TARGET_JOB_ID));
    PinnedCheckpoints.deleteUnpinned(store, JOB_PREFIX);
    assertThat(store.listObjects("", "")).isEmpty();
  }

  /** Writes one object for each task. A storage writes only one object of a checkpoint. */
  private static JobStorage writeCheckpoint(GeneratedStore store, int taskCount, Path directory)
      throws IOException {
    var backend =
        new StateBackend(
            store, directory.resolve("cache"), 1 << 20, new ThreadScheduler("files", 1));
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      JobStorage storage = backend.openJob(JOB_ID);
      List<Run> runs =
          IntStream.range(taskIndex * FILES_PER_TASK, (taskIndex + 1) * FILES_PER_TASK)
              .mapToObj(
                  index ->
                      new Run(
                          getFileName(index),
                          new Extent(0, 1, 0),
                          1,
                          1,
                          Run.NO_EXPIRY,
                          KeyGroupRange.ALL,
                          null))
              .toList();
      var manifest =
          new Manifest(
              List.of(
                  new Manifest.NamespaceRuns(new Manifest.NamespaceId("table", 0, 0), runs, null)));
      var state =
          new KeyedSnapshot(
              KeyGroupRange.ALL, storage.createBlob(manifest.toBytes()), List.of(), List.of());
      storage.writeCheckpoint(
          1, taskIndex, List.of(new TaskSnapshot(0, taskIndex, new byte[0], List.of(), state)));
    }
    store.files.set(0, taskCount * FILES_PER_TASK + GARBAGE_COUNT);
    return backend.openJob(JOB_ID);
  }

  private static String getFileName(int index) {
    return StoreLayout.getStateFilePrefix(1) + "p" + index + "-" + index;
  }
}
