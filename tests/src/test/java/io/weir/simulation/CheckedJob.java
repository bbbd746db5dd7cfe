package io.weir.simulation;

import io.weir.api.Job;
import io.weir.protocol.job.JobSpec;
import io.weir.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;

/** A job on seeded input, whose sources and sinks check the promises. */
abstract class CheckedJob implements Job {
  /** Draws a job and its input from the queue's random numbers. */
  interface Factory {
    CheckedJob createJob(
        EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults);
  }

  final List<SimulatedSource<?>> sources = new ArrayList<>();
  final List<ExpectedOutput> outputs = new ArrayList<>();

  /** Returns the job as the region of {@code spec} runs it. */
  Job selectRegion(JobSpec spec) {
    return this;
  }

  boolean isFullyRead() {
    return isFullyRead(Long.MAX_VALUE);
  }

  /**
   * Returns true if the sources have read all that needs no commit after {@code
   * majorityLossMillis}.
   */
  boolean isFullyRead(long majorityLossMillis) {
    return sources.stream().allMatch(source -> source.isFullyRead(majorityLossMillis));
  }

  /**
   * Returns a number that changes with each step toward the complete output, and never for work
   * that a rollback repeats.
   */
  int countProgressSteps() {
    return -outputs.stream().mapToInt(ExpectedOutput::getMissingCount).sum();
  }

  boolean isFullyPublished() {
    return outputs.stream().allMatch(ExpectedOutput::isComplete);
  }

  void checkCompleteness() {
    outputs.forEach(ExpectedOutput::checkCompleteness);
  }
}
