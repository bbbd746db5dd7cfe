package io.weir.state.file;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.state.cache.BoundedExecutor;
import io.weir.state.cache.DiskCache;
import io.weir.state.cache.LruCache;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** The caches and download threads that all state files of a worker share. */
public final class FileCaches {
  private static final int DEMAND_THREAD_COUNT = 16;
  private static final int READ_AHEAD_THREAD_COUNT = 8;
  private static final int MIN_DELTA_THREAD_COUNT = 32;
  private static final int MIN_FLUSH_THREAD_COUNT = 4;
  private static final long MEMORY_BYTES_PER_FLUSH_THREAD = 96 * 1024 * 1024;

  /** A thread's stack and socket buffers take about 150 KB, which no budget counts. */
  private static final long MEMORY_BYTES_PER_DELTA_THREAD = 2 * 1024 * 1024;

  /** The heap that {@link #blobs} takes for an entry, besides its bytes. */
  public static final int BLOB_OVERHEAD_BYTES = 128;

  /** Identifies an extent across jobs. */
  record ExtentId(String objectName, long offset) {}

  /** Identifies a range of a checkpoint object. */
  public record BlobId(String objectName, long offset, int length, int checksum) {}

  public final DiskCache disk;

  /** Restored blobs that were read together with an earlier one. */
  public final LruCache<BlobId, byte[]> blobs;

  /** Runs the flushes of all stores, each of which holds a segment on the heap. */
  final Executor flushExecutor;

  /** Prefetches the deltas of all restores. */
  public final Executor deltaExecutor;

  final long memoryBytes;
  final LruCache<ExtentId, RunIndex> indexes;
  final LruCache<ExtentId, SegmentSummary> summaries;
  final Executor demandExecutor;
  final Executor readAheadExecutor;

  /** Numbers the spill files, whose names must be unique in the caches. */
  final AtomicLong spillFileCount = new AtomicLong();

  /** Sizes the heap caches in proportion to the worker's state memory, {@code memoryBytes}. */
  public FileCaches(DiskCache disk, long memoryBytes, Scheduler scheduler) {
    this.disk = disk;
    this.memoryBytes = memoryBytes;
    indexes = new LruCache<>(memoryBytes / 64, RunIndex::getHeapBytes);
    summaries = new LruCache<>(memoryBytes / 16, SegmentSummary::getHeapBytes);
    blobs = new LruCache<>(memoryBytes / 64, bytes -> bytes.length + BLOB_OVERHEAD_BYTES);
    demandExecutor = new BoundedExecutor(scheduler, DEMAND_THREAD_COUNT);
    readAheadExecutor = new BoundedExecutor(scheduler, READ_AHEAD_THREAD_COUNT);
    int flushThreadCount = (int) (memoryBytes / MEMORY_BYTES_PER_FLUSH_THREAD);
    flushExecutor =
        new BoundedExecutor(scheduler, Math.max(MIN_FLUSH_THREAD_COUNT, flushThreadCount));
    int deltaThreadCount = (int) (memoryBytes / MEMORY_BYTES_PER_DELTA_THREAD);
    deltaExecutor =
        new BoundedExecutor(scheduler, Math.max(MIN_DELTA_THREAD_COUNT, deltaThreadCount));
  }
}
