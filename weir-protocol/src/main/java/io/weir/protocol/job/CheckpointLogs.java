package io.weir.protocol.job;

import io.weir.api.Parameters;
import io.weir.api.transport.CheckpointLog;
import io.weir.api.transport.LogTransportProvider;
import java.util.Collection;

/** Which attempts append their checkpoints to a log. */
public final class CheckpointLogs {
  private static final int DEFAULT_CONSOLIDATION_INTERVAL = 32;

  private static final String NO_LOG = "none";

  private CheckpointLogs() {}

  public static boolean isSelected(JobSpec job) {
    return job.region().isDeclared() && !getProviderName(job).equalsIgnoreCase(NO_LOG);
  }

  /** A region with write groups is too large for one log. */
  public static boolean isUsed(Deployment deployment) {
    return isSelected(deployment.job())
        && deployment.placement().countObjects() == deployment.placement().workers().size();
  }

  public static int readConsolidationInterval(JobSpec job) {
    return new Parameters(job.parameters())
        .getInt(RuntimeParameters.CONSOLIDATION_INTERVAL, DEFAULT_CONSOLIDATION_INTERVAL, 1);
  }

  /** Performs no I/O. Throws an IllegalArgumentException if the job's parameters are invalid. */
  public static CheckpointLog openLog(Collection<LogTransportProvider> providers, JobSpec job) {
    var _ = readConsolidationInterval(job);
    return findProvider(providers, job).openCheckpointLog(job.id(), job.parameters());
  }

  /** Throws an IllegalArgumentException unless the job names one of {@code providers}. */
  public static LogTransportProvider findProvider(
      Collection<LogTransportProvider> providers, JobSpec job) {
    String name = getProviderName(job);
    for (LogTransportProvider provider : providers) {
      if (provider.getName().equalsIgnoreCase(name)) {
        return provider;
      }
    }
    throw new IllegalArgumentException(
        "parameter %s=%s is neither %s nor one of %s"
            .formatted(
                RuntimeParameters.CHECKPOINT_LOG,
                name,
                NO_LOG,
                providers.stream().map(LogTransportProvider::getName).toList()));
  }

  private static String getProviderName(JobSpec job) {
    return new Parameters(job.parameters()).getString(RuntimeParameters.CHECKPOINT_LOG, NO_LOG);
  }
}
