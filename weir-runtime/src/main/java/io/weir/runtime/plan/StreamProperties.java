package io.weir.runtime.plan;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * What the planner knows about the records of a stream.
 *
 * @param latenessMillis how far a timestamp can be behind its record's log time
 * @param sourceCodes the sources whose partitions and offsets the records carry
 * @param statefulDepth the most stateful process functions on a path from a source or a window
 */
public record StreamProperties(
    long latenessMillis,
    Set<Integer> sourceCodes,
    Order order,
    Updates updates,
    int statefulDepth) {
  /** How the records of one input partition are arranged. */
  public enum Order {
    /** All in one task, in offset order. */
    SINGLE_TASK,
    /** In several tasks, or merged from several paths. */
    MULTIPLE_PATHS
  }

  /** Whether the stream has results of stateful operators, whose order per key must be kept. */
  public enum Updates {
    NONE,
    /** Those of one key are in one task, and have no offsets to be sorted by. */
    IN_EMISSION_ORDER,
    /** They can take several paths, or a sort by offset would move them. */
    NEED_STAMPS
  }

  /** The output of an aggregation, which has no input positions. */
  static final StreamProperties AGGREGATED =
      new StreamProperties(0, Set.of(), Order.SINGLE_TASK, Updates.IN_EMISSION_ORDER, 0);

  /** Returns the properties of the union of two streams. */
  StreamProperties mergeWith(StreamProperties other) {
    var codes = new HashSet<>(sourceCodes);
    codes.addAll(other.sourceCodes);
    boolean singleTask =
        order == Order.SINGLE_TASK
            && other.order == Order.SINGLE_TASK
            && Collections.disjoint(sourceCodes, other.sourceCodes);
    return new StreamProperties(
        Math.max(latenessMillis, other.latenessMillis),
        Set.copyOf(codes),
        singleTask ? Order.SINGLE_TASK : Order.MULTIPLE_PATHS,
        updates == Updates.NONE
            ? other.updates
            : other.updates == Updates.NONE ? updates : Updates.NEED_STAMPS,
        Math.max(statefulDepth, other.statefulDepth));
  }

  StreamProperties shuffle() {
    return new StreamProperties(
        latenessMillis,
        sourceCodes,
        Order.MULTIPLE_PATHS,
        updates == Updates.NONE ? Updates.NONE : Updates.NEED_STAMPS,
        statefulDepth);
  }

  /** Returns the properties of the results of a stateful process function on this stream. */
  StreamProperties addStatefulProcess() {
    return new StreamProperties(
        latenessMillis, sourceCodes, Order.MULTIPLE_PATHS, Updates.NEED_STAMPS, statefulDepth + 1);
  }

  /**
   * Returns true if a consumer behind one more shuffle could see a partition's records out of
   * order.
   */
  public boolean needsReordering() {
    return order == Order.MULTIPLE_PATHS && !sourceCodes.isEmpty();
  }
}
