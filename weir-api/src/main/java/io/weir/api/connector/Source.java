package io.weir.api.connector;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A replayable log with numbered partitions. Constructing one performs no I/O. */
public interface Source<T> {
  Class<T> getRecordType();

  /**
   * Returns true if readers finish their partitions. A finished one is never read again, so an
   * update to an unbounded source of the same id is refused.
   */
  default boolean isBounded() {
    return false;
  }

  /** Returns false if the log stores no {@link SourceRecord#timestamp}, as a file does not. */
  default boolean hasTimestamps() {
    return true;
  }

  /** Returns true if each reader chooses its own end. Such a source can feed only one region. */
  default boolean hasVariableEnd() {
    return false;
  }

  /**
   * Returns true if added partitions may continue the earlier ones with a delay, as daily files do.
   * An idle partition then follows the source's highest log time, and not the wall clock.
   */
  default boolean hasSequentialPartitions() {
    return false;
  }

  /**
   * Returns the decoder with which tombstones delete keys from temporal joins, or null to reject
   * them.
   */
  default @Nullable KeyDecoder<?> getKeyDecoder() {
    return null;
  }

  /** Returns the current partition count, at least 1. Called at submission; may block. */
  int fetchPartitionCount() throws IOException;

  /** Returns where the source starts if the job has no position for it. */
  default StartPosition getStartPosition() {
    return StartPosition.earliest();
  }

  /**
   * Returns, in partition order, the offsets from {@code position} to the present end of the log,
   * or an empty list for each partition's earliest offset. Called for a start other than the
   * earliest, and for a rewind; may block.
   *
   * @throws IllegalArgumentException if the log has no such position
   */
  default List<OffsetRange> fetchStartRanges(StartPosition position) throws IOException {
    if (position instanceof StartPosition.Earliest) {
      return List.of();
    }
    throw new IllegalArgumentException(getClass().getName() + " supports only earliest");
  }

  /**
   * Returns an upper bound of the times of all records before {@code startOffsets}: {@code
   * Long.MIN_VALUE} if there are none, and {@code Long.MAX_VALUE} if it is unknown. Weir withholds
   * the windows that could contain them. May block.
   *
   * @param startOffsets those of {@link #fetchStartRanges}
   * @param timeFunction null for the log's own timestamps
   * @param latenessMillis how far the records that retention has removed can be ahead of the first
   *     one that it has left
   */
  default long fetchMaxSkippedTime(
      List<Long> startOffsets,
      @Nullable ToLongFunction<? super T> timeFunction,
      long latenessMillis)
      throws IOException {
    return Long.MAX_VALUE;
  }

  /**
   * Passes the times of the records before {@code startOffsets} to {@code timeConsumer}, as many as
   * it can read within {@code timeout}, and the newest ones by preference. Weir also withholds the
   * windows of those that exceed a declared skew. May block.
   */
  default void scanSkippedTimes(
      List<Long> startOffsets,
      ToLongFunction<? super T> timeFunction,
      Duration timeout,
      LongConsumer timeConsumer)
      throws IOException {}

  /**
   * Passes some of the first valid records that the log still has to {@code visitor}, until it
   * returns false. An update compares its key functions with the former ones on them. It must
   * change nothing, and may block for seconds.
   *
   * @param startOffsets those of {@link #fetchStartRanges}, or none for the earliest offsets
   */
  default void scanFirstRecords(List<Long> startOffsets, Predicate<? super T> visitor)
      throws IOException {}

  /**
   * Throws if this worker cannot connect to a server that the source needs. Tasks that are stalled
   * leave a worker on which it keeps failing while it succeeds on another. It must change nothing,
   * and may block for less than 60 s.
   */
  default void checkConnection() throws IOException {}

  /**
   * Returns the {@link SourceReader#getPartitionName} of every partition, or an empty list if their
   * numbers cannot change. Called at the submission of a bounded source, and for a repair; may
   * block.
   */
  default List<String> fetchPartitionNames() throws IOException {
    return List.of();
  }

  /**
   * Returns the current offsets of {@code partition}, if the source can tell them. Called to repair
   * a position; may block.
   */
  default Optional<OffsetRange> fetchOffsetRange(int partition) throws IOException {
    return Optional.empty();
  }

  /**
   * Throws an {@link InvalidPositionException} if the log no longer has the records that were read
   * before {@code nextOffset}, as a reader that is restored there would. Otherwise a move to an
   * earlier offset counts as a repetition of records. Called to repair a position; may block.
   *
   * @param logIdentity the {@link SourceReader#getLogIdentity} of that position, or ""
   */
  default void checkPosition(
      ConnectorContext context, int partition, long nextOffset, String logIdentity)
      throws IOException {}

  /**
   * Returns the position that skips the backlog of {@code partition}. It differs from {@code
   * endOffset}, a result of {@link #fetchOffsetRange}, if that lies inside a record. May block.
   *
   * @param nextOffset the present position, which is a boundary unless the log was replaced
   * @param logIdentity the {@link SourceReader#getLogIdentity} of that position, or ""
   */
  default long findRecordBoundary(
      int partition, long nextOffset, String logIdentity, long endOffset) throws IOException {
    return endOffset;
  }

  /**
   * Returns the {@link SourceReader#getLogIdentity} of every partition before its first read, in
   * partition order, or an empty map. Each key names the partition's log, such as a file's path, so
   * that an update without a checkpoint keeps the identities of the same logs. A partition is
   * restored with it until a checkpoint has its position. Called when the source is first planned;
   * may block.
   */
  default SequencedMap<String, String> fetchInitialIdentities() throws IOException {
    return new LinkedHashMap<>();
  }

  /**
   * Returns a log identity with which a partition at {@link SourceReader#EARLIEST_OFFSET} starts at
   * {@code startOffset}, and fails if retention has passed that, or "" if the log has no retention.
   * An added partition is restored with the result for 0. Performs no I/O.
   */
  default String createStartIdentity(long startOffset) {
    return "";
  }

  /**
   * Returns the log identity with which a partition continues after {@code set-position} or {@code
   * accept-log}: {@code repairedIdentity}, with the parts of {@code previousIdentity} that the
   * repair does not resolve. Each may be "". Performs no I/O.
   *
   * @param acceptsLog true for {@code accept-log}
   */
  default String mergeRepairedIdentity(
      String previousIdentity, String repairedIdentity, boolean acceptsLog) {
    return repairedIdentity;
  }

  /**
   * Returns this source, adapted to the {@code otherSources} of its job. Two that read one log must
   * not overwrite each other's acknowledgments. Performs no I/O.
   */
  default Source<T> withOtherSources(List<Source<?>> otherSources) {
    return this;
  }

  /**
   * Creates a reader with no partitions, without blocking.
   *
   * @param wakeUp thread-safe; schedules a call of {@link SourceReader#pollRecords}
   */
  SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp);
}
