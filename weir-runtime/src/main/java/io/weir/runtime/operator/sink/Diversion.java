package io.weir.runtime.operator.sink;

import io.weir.protocol.job.StoreLayout;

/**
 * The chunks that may lack diverted records: those up to {@code earlierSequence}, and those after
 * {@code startSequence} up to {@code lastSequence}.
 *
 * <p>A claim writes each revision's marker to the store first, and one such claim lies between each
 * diversion and its chunk's publication. So a store without the marker may lack diverted records.
 *
 * @param jobSequence that of the job that has written the marker
 * @param revision 0 if there is no marker
 */
record Diversion(
    long jobSequence, long revision, long earlierSequence, long startSequence, long lastSequence) {
  static final Diversion NONE = new Diversion(0, 0, 0, 0, 0);

  /** Adds the chunks after {@code publishedSequence}, up to {@code divertSequence}. */
  Diversion createRevision(long writerJobSequence, long publishedSequence, long divertSequence) {
    return publishedSequence >= lastSequence
        ? new Diversion(
            writerJobSequence, revision + 1, lastSequence, publishedSequence, divertSequence)
        : new Diversion(
            writerJobSequence,
            revision + 1,
            earlierSequence,
            Math.min(startSequence, publishedSequence),
            Math.max(lastSequence, divertSequence));
  }

  /** Returns the last chunk up to which those after {@code sequence} lack no record. */
  long findLastCompleteChunk(long sequence) {
    if (sequence >= lastSequence) {
      return Long.MAX_VALUE;
    }
    return sequence < earlierSequence ? sequence : Math.max(sequence, startSequence);
  }

  String getMarkerName(ShardIdentity shard) {
    return StoreLayout.getDiversionObject(
        jobSequence, shard.sinkId(), shard.index(), lastSequence, revision);
  }
}
