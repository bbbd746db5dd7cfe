package io.weir.api;

import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Defines a source's timestamps and watermark. They depend on the contents of its log alone, except
 * after an idle timeout and at the start of an added partition. A source before a window, a join, a
 * timer or a time to live needs one.
 *
 * <p>Each partition has a <em>log time</em> that never decreases. A record whose timestamp is more
 * than the lateness behind it is rejected. The watermark is the lowest log time of all partitions
 * minus the lateness, so an accepted record is never behind the watermark.
 *
 * <p>A version of a temporal join takes effect in the order of its log. One whose timestamp differs
 * from its log time fails the job, unless the source declares {@link #withVersionsAtLogTime}.
 *
 * <p>A time that is unusually far ahead of the log time is a <em>jump</em>, and advances it only
 * once the following records of the partition confirm it. See {@link #withMaxJump}.
 *
 * @param timestampFunction null if the timestamps come from the log
 * @param idleTimeoutMillis 0 for none
 * @param fixedPartitions true if the job declares that the source gains no partitions
 * @param maxJumpMillis 0 for a limit that follows the partition's recent gaps
 * @param tombstonesAsHeartbeats true if a null or empty value is a heartbeat even in a record with
 *     a key
 * @param versionsAtLogTime true if a version may take effect at a log time that is not its
 *     timestamp
 */
public record EventTime<T>(
    Kind kind,
    @Nullable ToLongFunction<? super T> timestampFunction,
    long latenessMillis,
    long maxSkewMillis,
    long idleTimeoutMillis,
    boolean fixedPartitions,
    long maxJumpMillis,
    boolean tombstonesAsHeartbeats,
    boolean versionsAtLogTime) {
  /**
   * The largest advance of a log time that needs no confirmation, unless the source sets another.
   */
  public static final Duration DEFAULT_MAX_JUMP = Duration.ofMinutes(5);

  /** The factory method that created an {@link EventTime}. */
  public enum Kind {
    /** That of a source which declares none. No record is rejected for its time. */
    UNDECLARED,
    LOG_TIME,
    RECORD_TIMESTAMP,
    WITHIN_LOG_TIME,
    BOUNDED_DISORDER
  }

  public EventTime {
    if (latenessMillis < 0 || maxSkewMillis < 0 || idleTimeoutMillis < 0 || maxJumpMillis < 0) {
      throw new IllegalArgumentException(
          "latenessMillis=%d, maxSkewMillis=%d, idleTimeoutMillis=%d and maxJumpMillis=%d must not be negative"
              .formatted(latenessMillis, maxSkewMillis, idleTimeoutMillis, maxJumpMillis));
    }
  }

  /**
   * Takes timestamps from the records' values, and accepts those at most {@code lateness} behind
   * the largest in their partition.
   */
  public static <T> EventTime<T> withBoundedDisorder(
      ToLongFunction<? super T> timestampFunction, Duration lateness) {
    return new EventTime<>(
        Kind.BOUNDED_DISORDER,
        timestampFunction,
        lateness.toMillis(),
        Long.MAX_VALUE,
        0,
        false,
        0,
        false,
        false);
  }

  /**
   * Uses the timestamp that the log stores with each record, as Kafka does, and accepts those at
   * most {@code lateness} behind the largest in their partition. Heartbeats advance the watermark.
   */
  public static <T> EventTime<T> ofRecordTimestamp(Duration lateness) {
    return new EventTime<>(
        Kind.RECORD_TIMESTAMP, null, lateness.toMillis(), 0, 0, false, 0, false, false);
  }

  /**
   * Takes timestamps from the records' values, and accepts those within bounds of the log's own
   * timestamps. Heartbeats advance the watermark.
   */
  public static <T> EventTime<T> withinLogTime(
      ToLongFunction<? super T> timestampFunction, Duration lateness, Duration maxSkew) {
    return new EventTime<>(
        Kind.WITHIN_LOG_TIME,
        timestampFunction,
        lateness.toMillis(),
        maxSkew.toMillis(),
        0,
        false,
        0,
        false,
        false);
  }

  /**
   * Suits a log whose order defines its time: each record gets the largest of the log's own
   * timestamps so far in its partition. A record is late if its own is more than the {@link
   * #withMaxJump maximum jump} behind that, or if it is behind a log time that an idle timeout, the
   * partition's discovery or a repair has set.
   */
  public static <T> EventTime<T> ofLogTime() {
    return new EventTime<>(Kind.LOG_TIME, null, 0, 0, 0, false, 0, false, false);
  }

  static <T> EventTime<T> createUndeclared() {
    return new EventTime<>(Kind.UNDECLARED, null, 0, 0, 0, false, 0, false, false);
  }

  /**
   * Returns true if the log time is the largest result of the {@code timestampFunction}, and false
   * if it is the largest of the log's own timestamps.
   */
  public boolean logTimeFromValues() {
    return kind == Kind.BOUNDED_DISORDER;
  }

  /**
   * Lets the log time of a partition that has been silent for {@code timeout} follow the wall
   * clock, {@code timeout} behind it, while the log confirms that it has no unread record. Which
   * records are late then depends on timing.
   */
  public EventTime<T> withIdleTimeout(Duration timeout) {
    return withOptions(
        timeout.toMillis(),
        fixedPartitions,
        maxJumpMillis,
        tombstonesAsHeartbeats,
        versionsAtLogTime);
  }

  /**
   * Declares that the source gains no partitions while the job runs, so that the watermark does not
   * wait for a check of the partition count. A partition that is added nevertheless is read, with a
   * log time that starts at the source's at its discovery.
   */
  public EventTime<T> withFixedPartitions() {
    return withOptions(
        idleTimeoutMillis, true, maxJumpMillis, tombstonesAsHeartbeats, versionsAtLogTime);
  }

  /**
   * Sets the largest advance of a partition's log time that needs no confirmation, whatever its
   * recent gaps. A larger one takes effect once 4 consecutive records that span 5 seconds, or 1,000
   * records, are that far ahead. So a misdated record makes no other record late. A partition's
   * first time needs the same confirmation by default, and with this method only 2 records that are
   * between 5 seconds and {@code maxJump} apart.
   */
  public EventTime<T> withMaxJump(Duration maxJump) {
    if (maxJump.toMillis() < 1) {
      throw new IllegalArgumentException("maxJump=" + maxJump + " is below 1 ms");
    }
    return withOptions(
        idleTimeoutMillis,
        fixedPartitions,
        maxJump.toMillis(),
        tombstonesAsHeartbeats,
        versionsAtLogTime);
  }

  /**
   * Lets any timestamp advance the log time at once. It suits only a log without misdated records.
   */
  public EventTime<T> withoutJumpConfirmation() {
    return withMaxJump(Duration.ofMillis(Long.MAX_VALUE));
  }

  /**
   * Treats a record with a key and a null or empty value as a heartbeat, not as a deletion, data or
   * a reject.
   */
  public EventTime<T> withTombstonesAsHeartbeats() {
    return withOptions(idleTimeoutMillis, fixedPartitions, maxJumpMillis, true, versionsAtLogTime);
  }

  /**
   * Declares that the order of the log, and not the timestamps, defines when the source's records
   * take effect as versions of a temporal join: each does so at its log time. All other operators
   * still use its timestamp. {@link #ofLogTime} needs no such declaration.
   */
  public EventTime<T> withVersionsAtLogTime() {
    return withOptions(
        idleTimeoutMillis, fixedPartitions, maxJumpMillis, tombstonesAsHeartbeats, true);
  }

  private EventTime<T> withOptions(
      long idleMillis, boolean fixed, long jumpMillis, boolean heartbeats, boolean atLogTime) {
    return new EventTime<>(
        kind,
        timestampFunction,
        latenessMillis,
        maxSkewMillis,
        idleMillis,
        fixed,
        jumpMillis,
        heartbeats,
        atLogTime);
  }
}
