package io.weir.connector.file;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.PartitionProbe;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads its files in turn, one block each, so that their event times advance together and it holds
 * one block. It reads on the task's thread: a block takes far less than a task's time slice.
 */
final class FileReader<T extends Record> implements SourceReader<T> {
  private static final Executor POLL_TIMER =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);
  private static final long LISTING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REQUESTED_LISTING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The readers of the previous attempt close only after their current call. */
  private static final Duration BUDGET_TIMEOUT = Duration.ofSeconds(10);

  private final FileSource<T> source;
  private final Runnable wakeUp;
  private final ArrayDeque<FilePartition<T>> partitions = new ArrayDeque<>();
  private final Map<Integer, FilePartition<T>> partitionsByIndex = new HashMap<>();
  private final Map<Integer, String> finishedIdentities = new HashMap<>();
  private final AtomicBoolean wakeUpScheduled = new AtomicBoolean();
  private final RecheckBudget recheckBudget = new RecheckBudget();
  private final RotationDetector rotationDetector = new RotationDetector();
  private final int blockBytes;
  private final ParserCache parsers;
  private final FollowedFileBudget budget;
  private final Duration budgetTimeout;
  private List<Path> files = List.of();
  private String nestedFile = "";
  private @Nullable FileTime checkedModifiedTime;
  private long orderCheckNanos = System.nanoTime() - REQUESTED_LISTING_INTERVAL_NANOS;
  private @Nullable CompletableFuture<Integer> requestedCount;
  private long listingNanos = System.nanoTime() - LISTING_INTERVAL_NANOS;

  FileReader(
      FileSource<T> source, ConnectorContext context, FollowedFileBudget budget, Runnable wakeUp) {
    this.budget = budget;
    // A warm-up runs beside the readers of an attempt, which do not close for it.
    budgetTimeout = context.attempt() == 0 ? Duration.ZERO : BUDGET_TIMEOUT;
    blockBytes = BlockReader.selectBlockBytes(context.memoryBytes());
    parsers = new ParserCache(context.memoryBytes() / 2);
    this.source = source;
    this.wakeUp = wakeUp;
  }

  @Override
  public void addPartition(int partition, long startOffset) {
    openPartition(partition, startOffset, "");
  }

  @Override
  public void restorePartition(int partition, long startOffset, String logIdentity) {
    openPartition(partition, startOffset, logIdentity);
  }

  @Override
  public String getLogIdentity(int partition) throws IOException {
    if (source.following) {
      // Another task may be reading a rotated file again under its new name. That must not commit.
      getPartition(partition).checkContent();
      checkFileOrder();
    }
    return getPartition(partition).getLogIdentity();
  }

  @Override
  public String getFinishedIdentity(int partition) {
    return finishedIdentities.getOrDefault(partition, "");
  }

  @Override
  public String checkFinishedLog(int partition, String identity) throws IOException {
    var file = new TextFile(getFile(partition), source.following);
    return FinishedFile.checkFile(partition, file, identity).formatText();
  }

  /** An incomplete last line counts as an uncommitted record. */
  @Override
  public CompletableFuture<Long> fetchEndOffset(int partition) {
    try {
      return CompletableFuture.completedFuture(getPartition(partition).checkContent());
    } catch (IOException _) {
      // The next poll reports the error.
      return CompletableFuture.completedFuture(Long.MAX_VALUE);
    }
  }

  @Override
  public CompletableFuture<PartitionProbe> probePartition(int partition) {
    return fetchEndOffset(partition).thenApply(offset -> new PartitionProbe(offset, "", false));
  }

  @Override
  public CompletableFuture<Integer> fetchPartitionCount() {
    if (!source.following) {
      return SourceReader.super.fetchPartitionCount();
    }
    if (requestedCount == null) {
      requestedCount = new CompletableFuture<>();
    }
    return requestedCount;
  }

  @Override
  public String getPartitionName(int partition) {
    return getFile(partition).getFileName().toString();
  }

  @Override
  public boolean pollRecords(SourceOutput<T> output) throws IOException {
    if (source.following) {
      discoverFiles(output);
    }
    for (int count = partitions.size(); count > 0; count--) {
      FilePartition<T> partition = partitions.getFirst();
      if (!output.mayStartPartition(partition.getIndex())
          || (!partition.hasRows() && output.shouldPausePartition(partition.getIndex()))) {
        partitions.add(partitions.removeFirst());
        continue;
      }
      boolean progressed = partition.hasRows() || partition.readRows(recheckBudget, parsers);
      partition.emitRows(output);
      if (!partition.hasRows()) {
        partitions.removeFirst();
        if (!partition.isFinished()) {
          partitions.add(partition);
        } else {
          parsers.removeParser(partition);
          partitionsByIndex.remove(partition.getIndex());
          finishedIdentities.put(partition.getIndex(), partition.getFinishedIdentity());
        }
      }
      if (progressed) {
        return true;
      }
    }
    if (source.following && wakeUpScheduled.compareAndSet(false, true)) {
      POLL_TIMER.execute(
          () -> {
            wakeUpScheduled.set(false);
            wakeUp.run();
          });
    }
    return false;
  }

  /** Files stay where they are, so there is nothing to acknowledge. */
  @Override
  public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

  @Override
  public boolean hasUnreadRecords(int partition) {
    return getPartition(partition).hasUnreadRows();
  }

  @Override
  public long getLag() {
    return partitions.stream().mapToLong(FilePartition::getLag).sum();
  }

  @Override
  public Map<Integer, Long> getPartitionLags() {
    return partitions.stream()
        .collect(
            Collectors.toMap(
                FilePartition::getIndex,
                partition -> partition.hasUnreadRows() ? partition.getLag() : 0));
  }

  @Override
  public String getStallCause() {
    return partitions.stream()
        .map(FilePartition::getStallCause)
        .filter(cause -> !cause.isEmpty())
        .findFirst()
        .orElse(nestedFile);
  }

  @Override
  public void close() {
    budget.releaseFiles(this);
  }

  private FilePartition<T> openPartition(int index, long startOffset, String logIdentity) {
    var file = new TextFile(getFile(index), source.following);
    if (source.following) {
      budget.reserveFiles(
          this, files.getLast(), files.size(), partitions.size() + 1, budgetTimeout);
    }
    var partition =
        new FilePartition<>(index, file, source.format, startOffset, logIdentity, blockBytes);
    partitions.add(partition);
    partitionsByIndex.put(index, partition);
    return partition;
  }

  private FilePartition<T> getPartition(int index) {
    return requireNonNull(partitionsByIndex.get(index));
  }

  private void discoverFiles(SourceOutput<T> output) throws IOException {
    CompletableFuture<Integer> request = requestedCount;
    if (System.nanoTime() - listingNanos
        >= (request == null ? LISTING_INTERVAL_NANOS : REQUESTED_LISTING_INTERVAL_NANOS)) {
      updateFiles();
      listingNanos = System.nanoTime();
      output.updatePartitionCount(files.size());
      requestedCount = null;
      if (request != null) {
        request.complete(files.size());
      }
    }
  }

  /** A new name that sorts before one of this reader makes another task read that file again. */
  private void checkFileOrder() throws IOException {
    if (System.nanoTime() - orderCheckNanos >= REQUESTED_LISTING_INTERVAL_NANOS) {
      FileTime modifiedTime = source.fetchModifiedTime();
      if (!modifiedTime.equals(checkedModifiedTime)) {
        updateFiles();
        checkedModifiedTime = modifiedTime;
      }
      orderCheckNanos = System.nanoTime();
    }
  }

  private Path getFile(int partition) {
    try {
      if (partition >= files.size()) {
        updateFiles();
      }
      return FileSource.selectFile(files, partition);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  private void updateFiles() throws IOException {
    InputListing listing = source.listInput(files);
    List<Path> listed = listing.files();
    for (int index = 0; index < files.size(); index++) {
      if (index == listed.size() || !listed.get(index).equals(files.get(index))) {
        throw new IOException(
            "file=%s is no longer partition=%d: files must stay, and new names must sort last"
                .formatted(files.get(index), index));
      }
    }
    if (source.following) {
      budget.reserveFiles(this, listed.getLast(), listed.size(), partitions.size(), budgetTimeout);
      rotationDetector.checkFiles(listed);
    }
    // The partitions refer to the known paths, so equal new ones would double their heap.
    files = Stream.concat(files.stream(), listed.stream().skip(files.size())).toList();
    nestedFile = source.following ? listing.describeNestedFile() : "";
  }
}
