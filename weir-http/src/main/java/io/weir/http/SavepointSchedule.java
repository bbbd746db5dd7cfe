package io.weir.http;

import io.weir.api.Parameters;
import io.weir.protocol.job.RuntimeParameters;
import java.util.Map;
import java.util.Optional;

/** A job's parameters for scheduled savepoints. */
record SavepointSchedule(String location, long intervalMillis, int retainedCount) {
  /** Throws an IllegalArgumentException for an invalid value, also without a location. */
  static Optional<SavepointSchedule> readSchedule(Map<String, String> jobParameters) {
    var parameters = new Parameters(jobParameters);
    var schedule =
        new SavepointSchedule(
            parameters.getString(RuntimeParameters.SAVEPOINT_LOCATION, ""),
            1000L * parameters.getInt(RuntimeParameters.SAVEPOINT_INTERVAL, 3600, 1),
            parameters.getInt(RuntimeParameters.SAVEPOINT_COUNT, 3, 1));
    return schedule.location.isEmpty() ? Optional.empty() : Optional.of(schedule);
  }
}
