package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.state.cache.DiskCache;
import io.weir.state.file.FileCaches;
import io.weir.state.memory.NativeMemory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's state memory, caches, temporary files and access to the store, shared by its jobs. */
public final class StateBackend {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateBackend.class);
  private static final long MAX_SPILL_RESERVE_BYTES = 128 * 1024 * 1024;

  private final ObjectStore store;
  private final FileCaches caches;
  private final NativeMemory memory;
  private final SpillReserve spillReserve =
      new SpillReserve(Math.min(MAX_SPILL_RESERVE_BYTES, Runtime.getRuntime().maxMemory() / 4));
  private final Scheduler scheduler;

  /** Creates a backend whose disk cache may take half of the free space of {@code directory}. */
  public StateBackend(ObjectStore store, Path directory, long memoryBytes, Scheduler scheduler)
      throws IOException {
    this(
        store,
        directory,
        memoryBytes,
        Files.createDirectories(directory).toFile().getUsableSpace() / 2,
        scheduler);
  }

  /**
   * Creates a backend that owns {@code directory}, and deletes what an earlier process left in it.
   */
  public StateBackend(
      ObjectStore store, Path directory, long memoryBytes, long diskCacheBytes, Scheduler scheduler)
      throws IOException {
    this.store = store;
    this.caches =
        new FileCaches(
            new DiskCache(Files.createDirectories(directory), diskCacheBytes),
            memoryBytes,
            scheduler);
    this.memory = new NativeMemory(memoryBytes);
    this.scheduler = scheduler;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.tmp")) {
      for (Path file : files) {
        if (!file.toFile().delete()) {
          LOGGER.warn("cannot delete file={}", file);
        }
      }
    }
  }

  public JobStorage openJob(String jobId) {
    return openJob(jobId, List.of());
  }

  /** Opens a job that may select the checkpoint log of one of {@code logProviders}. */
  public JobStorage openJob(String jobId, Collection<LogTransportProvider> logProviders) {
    return new CheckpointStorage(
        jobId, store, caches, memory, spillReserve, scheduler, logProviders);
  }

  public NativeMemory getMemory() {
    return memory;
  }

  public long getUsedMemoryBytes() {
    return memory.getUsedBytes();
  }
}
