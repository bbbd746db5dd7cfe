package io.weir.state.keyed;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.state.Blob;
import io.weir.state.file.StateFiles;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A store's manifest, its stored form, and its claim on the local copies of its files. */
final class CurrentManifest {
  /** Lets a successor on this worker, as after an update, claim the same files. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final StateResources resources;
  private Manifest manifest = new Manifest(List.of());
  private @Nullable Blob blob;
  private int blobGeneration;

  CurrentManifest(StateResources resources) {
    this.resources = resources;
    blobGeneration = resources.manifestGeneration().get();
  }

  Manifest getManifest() {
    return manifest;
  }

  Blob getBlob() {
    int generation = resources.manifestGeneration().get();
    if (blob == null || blobGeneration != generation) {
      blobGeneration = generation;
      blob = resources.logBlobFactory().apply(manifest.toBytes());
    }
    return blob;
  }

  void restoreManifest(Blob stored) {
    replaceManifest(Manifest.readFrom(stored.readBytes()), List.of());
    blob = stored;
  }

  /** Evicts the previous files and the {@code writtenFiles} that no store needs any longer. */
  void replaceManifest(Manifest next, List<String> writtenFiles) {
    StateFiles files = resources.files();
    files.retainFiles(next.listFiles());
    files.retainFiles(writtenFiles);
    files.releaseFiles(writtenFiles);
    files.releaseFiles(manifest.listFiles());
    manifest = next;
    blob = null;
  }

  /** Ends the claim after a delay, and evicts the abandoned {@code pendingFiles} with it. */
  void releaseFiles(List<String> pendingFiles) {
    StateFiles files = resources.files();
    Scheduler scheduler = resources.scheduler();
    var released = new HashSet<>(manifest.listFiles());
    files.retainFiles(pendingFiles.stream().filter(released::add).toList());
    manifest = new Manifest(List.of());
    if (!released.isEmpty()) {
      scheduler.scheduleAction(
          RETENTION_NANOS, () -> scheduler.executeBlocking(() -> files.releaseFiles(released)));
    }
  }
}
