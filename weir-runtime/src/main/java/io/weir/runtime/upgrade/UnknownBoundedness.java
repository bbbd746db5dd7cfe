package io.weir.runtime.upgrade;

import io.weir.api.connector.Source;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RuntimeParameters;

/** Detects from the positions of format version 1 that a bounded source has become unbounded. */
public final class UnknownBoundedness {
  private UnknownBoundedness() {}

  /**
   * Checks a {@code source} that has restored a finished partition. A bounded one that was written
   * for release 0.1.0 does not override {@code isBounded}, and so needs the flag too.
   */
  public static void checkFinishedSource(Deployment deployment, Source<?> source) {
    if (InferredDescriptions.needsInference(deployment)
        && !source.isBounded()
        && !StateRules.isAllowed(
            deployment.job().parameters(), RuntimeParameters.ALLOW_PARTIAL_RESULTS)) {
      throw new IllegalStateException(
          "the source was bounded under release 0.1.0, and with isBounded=false would skip the further records of each partition that has finished: keep it bounded, or give it a new id and pass --allow-dropped-state. If those partitions have no further records, pass --allow-partial-results");
    }
  }
}
