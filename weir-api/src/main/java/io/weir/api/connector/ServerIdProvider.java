package io.weir.api.connector;

import java.io.IOException;
import java.util.Map;

/**
 * A {@link Source} or {@link Sink} whose server has an id. Weir stores the id with the job, so that
 * every later attempt can refuse another server at the same address.
 */
public interface ServerIdProvider {
  /** With an address appended, it names the job parameter that has the stored id. */
  String PARAMETER_PREFIX = "weir.server-id.";

  /**
   * Returns the ids by address, at a submission or an update. An id that the job's parameters
   * already have needs no request. May block.
   */
  Map<String, String> fetchServerIds() throws IOException;

  /**
   * Takes the stored ids from {@code jobParameters}, unless it has an id already. The job may have
   * built this connector from other values. Called before its first use, and performs no I/O.
   */
  default void adoptServerIds(Map<String, String> jobParameters) {}
}
