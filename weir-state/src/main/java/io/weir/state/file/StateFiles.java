package io.weir.state.file;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.cache.ThrottledStore;
import io.weir.state.file.FileCaches.ExtentId;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One job's state files, in the store and in the worker's caches. Every read is verified, and a
 * local copy that fails is replaced from the store. Thread-safe.
 */
public final class StateFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFiles.class);

  final FileCaches caches;
  private final ThrottledStore store;
  private final String jobId;
  private final String jobPrefix;
  private final Map<ExtentId, Download> downloads = new ConcurrentHashMap<>();
  private final Map<String, RunFileWriter> spillFiles = new ConcurrentHashMap<>();
  private final Map<String, Integer> userCounts = new HashMap<>();

  /** Null until a file has been absent under {@code jobPrefix}. */
  private volatile @Nullable SavepointLink savepointLink;

  private volatile Predicate<List<String>> announcer = _ -> true;

  public StateFiles(ThrottledStore store, String jobId, FileCaches caches) {
    this.store = store;
    this.jobId = jobId;
    this.jobPrefix = StoreLayout.getJobPrefix(jobId);
    this.caches = caches;
  }

  /** Returns the directory for temporary files. */
  public Path getDirectory() {
    return caches.disk.getDirectory();
  }

  public Executor getFlushExecutor() {
    return caches.flushExecutor;
  }

  public RunFileWriter createWriter(String file) throws IOException {
    return new RunFileWriter(file, caches.disk, caches.memoryBytes);
  }

  /** Creates a file that is never uploaded, and whose runs can be read until it is deleted. */
  public RunFileWriter createSpillFile() throws IOException {
    RunFileWriter writer =
        createWriter(Run.SPILL_FILE_PREFIX + caches.spillFileCount.incrementAndGet());
    spillFiles.put(getObjectName(writer.getName()), writer);
    return writer;
  }

  public void deleteSpillFile(String file) {
    try {
      requireNonNull(spillFiles.remove(getObjectName(file))).close();
    } catch (IOException exception) {
      LOGGER.warn("cannot delete {}: {}", file, exception.toString());
    }
  }

  /** Stores a finished file, and keeps it in the disk cache if {@code cached} is set. */
  public void uploadFile(RunFileWriter writer, boolean cached) throws IOException {
    String name = getObjectName(writer.getName());
    store.putObject(name, writer);
    if (cached) {
      caches.disk.adoptFile(name, writer.localFile, writer.getSizeBytes());
    }
  }

  /** Sets the implementation of {@link #announceFiles}, for an attempt with a checkpoint log. */
  public void setAnnouncer(Predicate<List<String>> next) {
    announcer = next;
  }

  /**
   * Announces that a manifest is about to list the stored {@code files}. Returns false while the
   * commit of such a manifest would wait for the store.
   */
  public boolean announceFiles(List<String> files) {
    return announcer.test(files);
  }

  /** Adds a user of each file, for whom its local copy stays. */
  public synchronized void retainFiles(Collection<String> files) {
    files.forEach(file -> userCounts.merge(file, 1, Integer::sum));
  }

  /** Removes a user of each file, and evicts the local copies of those that have none. */
  public void releaseFiles(Collection<String> files) {
    for (String file : files) {
      if (removeUser(file)) {
        caches.disk.removeCopy(getObjectName(file));
      }
    }
  }

  String getObjectName(String file) {
    return jobPrefix + file;
  }

  /** Returns an extent that is cached as a unit: an index, a summary or a segment's entries. */
  byte[] readExtent(String name, Extent extent, boolean demanded) {
    Download download = downloads.get(new ExtentId(name, extent.offset()));
    if (download != null) {
      download.demanded.compareAndSet(false, demanded);
      download.run();
      download.completion.join();
    }
    byte[] bytes = readCached(name, extent, extent);
    if (bytes == null) {
      bytes = readStored(name, extent, () -> demanded);
      caches.disk.addRange(name, extent.offset(), bytes);
    }
    return bytes;
  }

  /** Returns {@code block}. A miss brings the whole {@code segment} into the cache. */
  byte[] readBlock(String name, Extent segment, Extent block) {
    byte[] bytes = readCached(name, segment, block);
    if (bytes != null) {
      return bytes;
    }
    if (!caches.disk.isWritable()) {
      return readStored(name, block, () -> true);
    }
    int start = (int) (block.offset() - segment.offset());
    return Arrays.copyOfRange(readExtent(name, segment, true), start, start + block.length());
  }

  /**
   * Starts to download an extent. Returns null if it is cached already or cannot be cached. A
   * failure is left for the later read to report.
   */
  @Nullable Download requestExtent(String name, Extent extent, boolean demanded) {
    if (!caches.disk.isWritable()
        || caches.disk.containsRange(name, extent.offset())
        || spillFiles.containsKey(name)) {
      return null;
    }
    var id = new ExtentId(name, extent.offset());
    var created = new Download(priority -> downloadExtent(id, extent, priority));
    Download existing = downloads.putIfAbsent(id, created);
    Download download = existing == null ? created : existing;
    if (demanded && download.demanded.compareAndSet(false, true)) {
      caches.demandExecutor.execute(download);
    } else if (existing == null) {
      caches.readAheadExecutor.execute(download);
    }
    return download;
  }

  private synchronized boolean removeUser(String file) {
    return userCounts.computeIfPresent(file, (_, count) -> count == 1 ? null : count - 1) == null;
  }

  private void downloadExtent(ExtentId id, Extent extent, BooleanSupplier demanded) {
    try {
      caches.disk.addRange(
          id.objectName(), extent.offset(), readStored(id.objectName(), extent, demanded));
    } catch (UncheckedIOException exception) {
      LOGGER.debug("cannot prefetch {}", id, exception);
    } finally {
      downloads.remove(id);
    }
  }

  private byte @Nullable [] readCached(String name, Extent unit, Extent extent) {
    RunFileWriter spillFile = spillFiles.get(name);
    if (spillFile != null) {
      return spillFile.readExtent(extent);
    }
    var bytes = new byte[extent.length()];
    if (!caches.disk.readBytes(name, unit.offset(), extent.offset(), bytes)) {
      return null;
    }
    if (Checksums.computeChecksum(bytes, 0, bytes.length) == extent.checksum()) {
      return bytes;
    }
    LOGGER.warn("discarding the local copy of {}, which is corrupt at {}", name, extent);
    caches.disk.removeCopy(name);
    return null;
  }

  private byte[] readStored(String name, Extent extent, BooleanSupplier demanded) {
    var bytes = new byte[extent.length()];
    try {
      readRange(name, extent.offset(), bytes, demanded);
    } catch (EOFException | NoSuchFileException exception) {
      throw new DamagedFileException(exception);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    try {
      Checksums.verifyChecksum(bytes, 0, bytes.length, extent.checksum(), name);
      return bytes;
    } catch (IOException exception) {
      throw new DamagedFileException(exception);
    }
  }

  private void readRange(String name, long offset, byte[] target, BooleanSupplier demanded)
      throws IOException {
    SavepointLink link = savepointLink;
    String file = name.substring(jobPrefix.length());
    String storedName = link != null && link.containsFile(file) ? link.getJobPrefix() + file : name;
    try {
      store.readRange(storedName, offset, ByteBuffer.wrap(target), demanded);
    } catch (NoSuchFileException exception) {
      SavepointLink found = link == null ? SavepointLink.readFrom(store, jobId) : null;
      if (found == null) {
        throw exception;
      }
      savepointLink = found;
      readRange(name, offset, target, demanded);
    }
  }
}
