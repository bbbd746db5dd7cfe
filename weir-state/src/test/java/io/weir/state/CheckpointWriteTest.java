package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Objects that several workers share, and repeated writes. */
final class CheckpointWriteTest {
  private static final String JOB_ID = "job";

  @TempDir Path directory;
  private boolean failing;
  private Runnable requestListener = () -> {};
  private final MemoryStore store =
      new MemoryStore(
          () -> {
            requestListener.run();
            if (failing) {
              throw new IOException("injected");
            }
          });

  @Test
  void mergesPartsAndRefersToThemFromALaterCheckpoint() throws IOException {
    JobStorage first = openStorage();
    JobStorage second = openStorage();
    Blob shared = createBlob(second, "shared");
    List<CheckpointPart> parts =
        List.of(
            first.createPart(1, 0, createSnapshots(0, createBlob(first, "first"))),
            second.createPart(1, 0, createSnapshots(1, shared)));
    List<Long> displacements =
        first.writeParts(1, 0, List.of(parts.get(0).toBytes(), parts.get(1).toBytes()));
    parts.get(1).markStored(displacements.get(1));
    assertThat(readBlobs(1)).containsExactly("first", "shared");

    CheckpointPart later =
        second.createPart(2, 0, createSnapshots(1, shared, createBlob(second, "new")));
    assertThat(later.getBlobBytes()).isEqualTo("new".length());
    first.writeParts(
        2,
        0,
        List.of(
            first.createPart(2, 0, createSnapshots(0, createBlob(first, "other"))).toBytes(),
            later.toBytes()));
    first.collectGarbage(2, 1);
    assertThat(readBlobs(2)).containsExactly("other", "shared", "new");
  }

  @Test
  void repeatsTheBytesOfAFailedWriteAfterAnAbandonedOneHasEnded() throws IOException {
    JobStorage storage = openStorage();
    Blob shared = createBlob(storage, "shared");
    List<TaskSnapshot> snapshots = createSnapshots(0, shared, createBlob(storage, "new"));
    byte[] expected = storage.createPart(2, 0, snapshots).toBytes();
    failing = true;
    assertThatIOException().isThrownBy(() -> storage.writeCheckpoint(2, 0, snapshots));
    failing = false;
    storage.writeCheckpoint(1, 0, createSnapshots(0, shared));
    storage.writeCheckpoint(2, 0, snapshots);
    assertThat(store.readObject(StoreLayout.getCheckpointObject(JOB_ID, 2, 0))).isEqualTo(expected);
  }

  @Test
  void refersToABlobThatAnotherThreadIsReading() throws IOException {
    JobStorage storage = openStorage();
    storage.writeCheckpoint(1, 0, createSnapshots(0, createBlob(storage, "delta")));
    List<TaskSnapshot> restored = storage.readCheckpoint(1, 0);
    requestListener =
        () ->
            assertThat(CompletableFuture.supplyAsync(() -> storage.createPart(2, 0, restored)))
                .succeedsWithin(Duration.ofMinutes(1));
    assertThat(restored.getFirst().blobs().getFirst().readBytes()).asString().isEqualTo("delta");
  }

  private JobStorage openStorage() throws IOException {
    return new StateBackend(
            store, Files.createTempDirectory(directory, null), 1 << 20, new ManualScheduler())
        .openJob(JOB_ID);
  }

  private List<String> readBlobs(long checkpointId) throws IOException {
    return openStorage().readCheckpoint(checkpointId, 0).stream()
        .flatMap(snapshot -> snapshot.blobs().stream())
        .map(blob -> new String(blob.readBytes(), StandardCharsets.UTF_8))
        .toList();
  }

  private static Blob createBlob(JobStorage storage, String text) {
    return storage.createBlob(text.getBytes(StandardCharsets.UTF_8));
  }

  private static List<TaskSnapshot> createSnapshots(int taskIndex, Blob... blobs) {
    return List.of(new TaskSnapshot(0, taskIndex, new byte[0], Arrays.asList(blobs), null));
  }
}
