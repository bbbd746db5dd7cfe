package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.file.Extent;
import io.weir.state.file.Run;
import io.weir.state.keyed.Manifest;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies a checkpoint whose older files are in a linked savepoint, with one listing or several. */
final class CheckpointCopyTest {
  private static final String JOB_ID = "job-1";
  private static final long CHECKPOINT_ID = 2000;
  private static final SavepointLink LINK = new SavepointLink("savepoints/first/", 1000);

  @TempDir Path directory;
  private final MemoryStore cluster = new MemoryStore(() -> {});

  /** The names after the job's prefix. */
  private final List<String> requiredNames = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "12000, false", "12000, true"})
  void copiesEachRequiredObjectOnce(int fileCount, boolean pinned) throws IOException {
    writeCheckpoint(fileCount);
    CheckpointReferences source = openSource(pinned);

    assertThat(copyObjects(source, null).stream().sorted())
        .isEqualTo(requiredNames.stream().sorted().toList());
    assertThat(copyObjects(source, LINK).stream().sorted())
        .isEqualTo(
            requiredNames.stream().filter(name -> !LINK.containsFile(name)).sorted().toList());
  }

  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "12000, false", "12000, true"})
  void namesAMissingLinkedFileThatTheJobsPrefixHas(int fileCount, boolean pinned)
      throws IOException {
    writeCheckpoint(fileCount);
    String missing = requiredNames.stream().filter(LINK::containsFile).findFirst().orElseThrow();
    cluster.deleteObjects(List.of(LINK.getJobPrefix() + missing));
    putObject(StoreLayout.getJobPrefix(JOB_ID) + missing);

    assertThatIOException()
        .isThrownBy(() -> copyObjects(openSource(pinned), LINK))
        .withMessageEndingWith(missing);
  }

  private CheckpointReferences openSource(boolean pinned) throws IOException {
    if (!pinned) {
      return new CheckpointReferences(cluster, JOB_ID, CHECKPOINT_ID, 1);
    }
    var savepoint = new PinningStore(new MemoryStore(() -> {}), cluster, "savepoints/second/");
    savepoint.addCheckpoint(Savepoint.JOB_ID, JOB_ID, CHECKPOINT_ID, 1);
    return new CheckpointReferences(savepoint, Savepoint.JOB_ID, CHECKPOINT_ID, 1);
  }

  private static List<String> copyObjects(
      CheckpointReferences source, @Nullable SavepointLink targetLink) throws IOException {
    var copy = new CheckpointCopy(source, targetLink);
    for (String prefix : copy.listPrefixes()) {
      copy.findObjects(prefix);
    }
    copy.checkFound();
    ObjectStore target = new MemoryStore(() -> {});
    var names = new ArrayList<String>();
    for (int shardIndex = 0; shardIndex < 3; shardIndex++) {
      copy.copyObjects(
          shardIndex,
          3,
          (object, name) -> {
            PinningStore.copyResolved(source.store(), object, target, name);
            names.add(name);
          });
    }
    copy.checkCopied();
    return names;
  }

  /** Every tenth file is garbage, and some names are prefixes of others. */
  private void writeCheckpoint(int fileCount) throws IOException {
    var random = new Random(fileCount);
    var runs = new ArrayList<Run>();
    for (int index = 0; index < fileCount; index++) {
      String name = StoreLayout.getStateFilePrefix(1 + 100 * random.nextInt(20)) + "task-" + index;
      putObject(
          (LINK.containsFile(name) ? LINK.getJobPrefix() : StoreLayout.getJobPrefix(JOB_ID))
              + name);
      if (index % 10 != 0) {
        requiredNames.add(name);
        runs.add(new Run(name, new Extent(0, 1, 0), 1, 1, Run.NO_EXPIRY, KeyGroupRange.ALL, null));
      }
    }
    LINK.writeTo(cluster, JOB_ID);
    var manifest =
        new Manifest(
            List.of(
                new Manifest.NamespaceRuns(new Manifest.NamespaceId("table", 0, 0), runs, null)));
    try (var scheduler = new ThreadScheduler("copy", 1)) {
      JobStorage storage = new StateBackend(cluster, directory, 1 << 20, scheduler).openJob(JOB_ID);
      var state =
          new KeyedSnapshot(
              KeyGroupRange.ALL, storage.createBlob(manifest.toBytes()), List.of(), List.of());
      storage.writeCheckpoint(
          CHECKPOINT_ID, 0, List.of(new TaskSnapshot(0, 0, new byte[0], List.of(), state)));
    }
    requiredNames.add("checkpoints/" + StoreLayout.formatId(CHECKPOINT_ID) + "-0");
  }

  private void putObject(String name) throws IOException {
    cluster.putObject(name, ObjectContent.wrapBytes(new byte[] {1}));
  }
}
