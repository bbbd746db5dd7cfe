package io.weir.runtime.operator.source;

/** The restored records that wait for the decision on a time jump, as repairs change them. */
record HeldRecords(StoredTimeJumps jumps, SpilledHeldRecords spilled) {
  /** Returns true if it has removed the record with that ordered offset. */
  boolean removeRecord(int partition, long orderedOffset) {
    // A spilled record of an undecided run is in both collections.
    boolean wasSpilled = spilled.discardRecord(partition, orderedOffset);
    return jumps.discardRecord(partition, orderedOffset) || wasSpilled;
  }

  /** Returns the ordered offset of the first record, or Long.MAX_VALUE if there is none. */
  long findFirstOffset(int partition) {
    return Math.min(jumps.findFirstOffset(partition), spilled.findFirstOffset(partition));
  }

  /** Removes the records of {@code partition}, and the evidence on its time jumps. */
  void clearPartition(int partition) {
    jumps.clearPartition(partition);
    spilled.clearPartition(partition);
  }
}
