package io.weir.runtime.pacing;

/**
 * What tasks have done between two snapshots.
 *
 * @param hasDirectOutput true if a source has an edge that {@link EdgeDemand#needsMarker}
 * @param hasFired true if a task has fired windows
 * @param lacksMemory true if a task needs the next snapshot to free the memory of its state
 */
public record Workload(
    SourceLoad sources,
    boolean hasDirectOutput,
    boolean hasFired,
    boolean lacksMemory,
    Transfer published) {
  /** The identity of {@link #mergeWith}. */
  public static final Workload NONE =
      new Workload(SourceLoad.NONE, false, false, false, Transfer.NONE);

  public Workload mergeWith(Workload other) {
    return new Workload(
        sources.mergeWith(other.sources),
        hasDirectOutput || other.hasDirectOutput,
        hasFired || other.hasFired,
        lacksMemory || other.lacksMemory,
        published.mergeWith(other.published));
  }
}
