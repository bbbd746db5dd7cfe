package io.weir.runtime.pacing;

/**
 * What tasks have done between two snapshots.
 *
 * @param hasDirectOutput true if a source has an edge that {@link EdgeDemand#needsMarker}
 * @param hasFired true if a task has fired windows
 */
public record Workload(
    SourceLoad sources, boolean hasDirectOutput, boolean hasFired, Transfer published) {
  /** The identity of {@link #mergeWith}. */
  public static final Workload NONE = new Workload(SourceLoad.NONE, false, false, Transfer.NONE);

  public Workload mergeWith(Workload other) {
    return new Workload(
        sources.mergeWith(other.sources),
        hasDirectOutput || other.hasDirectOutput,
        hasFired || other.hasFired,
        published.mergeWith(other.published));
  }
}
