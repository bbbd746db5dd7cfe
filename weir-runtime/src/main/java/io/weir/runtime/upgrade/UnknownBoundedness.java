package io.weir.runtime.upgrade;

import io.weir.api.connector.Source;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RuntimeParameters;

/** Detects from its finished partitions that a source may have become unbounded in an update. */
public final class UnknownBoundedness {
  private UnknownBoundedness() {}

  /**
   * Checks a {@code source} that has restored a finished partition. A bounded one that does not
   * override {@code isBounded} needs the flag too.
   *
   * @param sameCode true if the job that stored the partitions is known to have had this code
   */
  public static void checkFinishedSource(
      Deployment deployment, Source<?> source, boolean sameCode) {
    if (!sameCode
        && !source.isBounded()
        && !StateRules.isAllowed(
            deployment.job().parameters(), RuntimeParameters.ALLOW_PARTIAL_RESULTS)) {
      throw new IllegalStateException(
          "the source was bounded under an earlier JAR, parameters or release, and with isBounded=false would skip the further records of each partition that has finished: keep it bounded, or give it a new id and pass --allow-dropped-state. If those partitions have no further records, pass --allow-partial-results");
    }
  }
}
