package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.AttemptReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job as the leader sees it.
 *
 * @param running true if all tasks of the current attempt run
 * @param commitAgeMillis the time since this leader last committed, or since it took over
 * @param stallCause why a job that should run makes no progress, or null
 * @param reports by worker index; null where none has arrived
 */
public record JobView(
    JobRecord record,
    boolean running,
    long committedCheckpointId,
    long commitAgeMillis,
    @Nullable String stallCause,
    List<@Nullable AttemptReport> reports) {}
