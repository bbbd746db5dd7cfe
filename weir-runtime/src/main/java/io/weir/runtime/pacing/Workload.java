package io.weir.runtime.pacing;

/**
 * What tasks have done between two snapshots.
 *
 * @param hasDirectOutput true if a source has an edge that {@link EdgeDemand#needsMarker}
 * @param sentDirectOutput true if a source has sent a record on such an edge
 * @param hasFired true if a task has fired windows
 * @param lacksMemory true if a task needs the next snapshot to free the memory of its state
 * @param pausedForMemory true if a task has taken no records for that reason
 */
public record Workload(
    SourceLoad sources,
    boolean hasDirectOutput,
    boolean sentDirectOutput,
    boolean hasFired,
    boolean lacksMemory,
    boolean pausedForMemory,
    Transfer published,
    NextClose nextClose) {
  /** The identity of {@link #mergeWith}. */
  public static final Workload NONE =
      new Workload(
          SourceLoad.NONE, false, false, false, false, false, Transfer.NONE, NextClose.NONE);

  public Workload mergeWith(Workload other) {
    return new Workload(
        sources.mergeWith(other.sources),
        hasDirectOutput || other.hasDirectOutput,
        sentDirectOutput || other.sentDirectOutput,
        hasFired || other.hasFired,
        lacksMemory || other.lacksMemory,
        pausedForMemory || other.pausedForMemory,
        published.mergeWith(other.published),
        nextClose.mergeWith(other.nextClose));
  }
}
