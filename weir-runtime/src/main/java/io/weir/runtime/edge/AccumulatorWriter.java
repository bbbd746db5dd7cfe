package io.weir.runtime.edge;

/** Passes records to a {@link WindowEdge} as accumulators. */
interface AccumulatorWriter {
  /** Combines or writes the accumulator of the current record. */
  void writeRecord(Object value);

  /** Appends {@code accumulator} to the batch of its key's task, as the current record. */
  void writeAccumulator(Object key, Object accumulator);

  /** Requires {@link WindowEdge#isCombining}. */
  void combineAccumulator(Object key, Object accumulator);
}
