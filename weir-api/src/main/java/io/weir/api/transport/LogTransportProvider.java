package io.weir.api.transport;

import java.io.IOException;
import java.util.Map;

/**
 * A transport whose batches rest in an external durable log. Found with {@link
 * java.util.ServiceLoader}.
 */
public interface LogTransportProvider {
  String getName();

  /**
   * Checks the job's parameters and creates what the edge needs. Called at submission; may block.
   */
  void prepareEdge(LogEdge edge) throws IOException;

  /** Checks the log's servers, like {@code Source.checkConnection}. */
  default void checkConnection(Map<String, String> jobParameters) throws IOException {}

  /** Like {@link io.weir.api.connector.ServerIdProvider#fetchServerIds}, for a job that uses it. */
  default Map<String, String> fetchServerIds(Map<String, String> jobParameters) throws IOException {
    return Map.of();
  }

  /** Opens one worker's access to the edge's log, without blocking. */
  EdgeLog openLog(LogEdge edge);

  /** Opens the checkpoint log of the region {@code regionId}, without blocking. */
  default CheckpointLog openCheckpointLog(String regionId, Map<String, String> jobParameters) {
    throw new IllegalArgumentException("transport=" + getName() + " has no checkpoint log");
  }
}
