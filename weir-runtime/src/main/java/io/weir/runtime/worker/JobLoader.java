package io.weir.runtime.worker;

import io.weir.api.Job;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;

/** Provides a submitted job's code. Thread-safe. */
@FunctionalInterface
public interface JobLoader {
  /** Keeps a job's classes loaded until it is first released. */
  interface Lease {
    void releaseClasses();
  }

  /**
   * Returns a new instance of the job's class. May block. An invalid JAR causes an
   * IllegalArgumentException.
   */
  Job loadJob(JobSpec job) throws IOException;

  /** Does not block, and loads nothing. */
  default Lease retainClasses(JobSpec job) {
    return () -> {};
  }

  /** Makes {@link #loadJob} load the classes again if {@code error} has left one unusable. */
  default void handleFailure(JobSpec job, JobError error) {}
}
