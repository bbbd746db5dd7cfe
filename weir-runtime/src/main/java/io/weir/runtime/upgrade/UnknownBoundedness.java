package io.weir.runtime.upgrade;

import io.weir.api.connector.Source;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.update.UpdateCheck;

/** Detects from its finished partitions that a source may have become unbounded in an update. */
public final class UnknownBoundedness {
  private UnknownBoundedness() {}

  /**
   * Checks a {@code source} that has restored a finished partition. A bounded one that does not
   * override {@code isBounded} needs the override too.
   *
   * @param sameCode true if the job that stored the partitions is known to have had this code
   */
  public static void checkFinishedSource(
      Deployment deployment, String sourceId, Source<?> source, boolean sameCode) {
    if (!sameCode
        && !source.isBounded()
        && !UpdateCheck.FINISHED_PARTITIONS.isDisabled(deployment.job().parameters(), sourceId)) {
      throw new IllegalStateException(
          "the source was bounded under an earlier JAR, parameters or release, and with isBounded=false would skip the further records of each partition that has finished: keep it bounded, or give it a new id. If those partitions have no further records, update the job with "
              + UpdateCheck.FINISHED_PARTITIONS.formatOption(sourceId));
    }
  }
}
