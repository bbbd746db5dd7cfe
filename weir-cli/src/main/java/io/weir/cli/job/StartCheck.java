package io.weir.cli.job;

import io.weir.http.status.JobStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides from a job's successive statuses whether a submission or an update has started it. */
final class StartCheck {
  /** After a failure, an attempt that will fail too can run for a moment. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final int firstAttempt;
  private long lastRestartNanos = System.nanoTime();

  StartCheck(int firstAttempt) {
    this.firstAttempt = firstAttempt;
  }

  /** Throws an IllegalStateException once the job has made two attempts fail. */
  boolean hasStarted(JobStatus status) {
    boolean starting =
        status.state() == JobStatus.State.STARTING || status.state() == JobStatus.State.RESTARTING;
    if (!starting && status.state() != JobStatus.State.RUNNING) {
      return true;
    }
    List<JobStatus.Failure> failures =
        status.errors().stream()
            .filter(failure -> failure.causedByJob() && failure.attempt() >= firstAttempt)
            .toList();
    if (failures.stream().map(JobStatus.Failure::attempt).distinct().count() > 1) {
      throw new IllegalStateException(
          "job "
              + status.name()
              + " keeps restarting until you repair, update, stop or cancel it; "
              + StatusText.formatFailure(failures.getFirst()));
    }
    if (starting) {
      lastRestartNanos = System.nanoTime();
    }
    return !starting
        && (failures.isEmpty() || System.nanoTime() - lastRestartNanos > RECOVERY_NANOS);
  }
}
