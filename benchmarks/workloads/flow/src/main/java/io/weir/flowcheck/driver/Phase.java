package io.weir.flowcheck.driver;

import io.weir.http.status.JobStatus;
import java.util.List;
import java.util.stream.IntStream;

/** The samples of a job over a period, one per second. */
record Phase(
    List<Sample> samples,
    long longestCommitIntervalMillis,
    long commitCount,
    long medianCheckpointBytes) {
  /** Rates in the status are averages over the last 3 s, and up to 1 s old. */
  static final int SETTLING_SAMPLE_COUNT = 4;

  record Sample(JobStatus status, long residentMib) {}

  static JobStatus.Vertex getVertex(JobStatus status, String id) {
    return status.vertices().stream()
        .filter(vertex -> vertex.id().equals(id))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the samples whose rates lie entirely in this phase. */
  List<Sample> getSettledSamples() {
    return samples.subList(Math.min(SETTLING_SAMPLE_COUNT, samples.size() - 1), samples.size());
  }

  JobStatus getLastStatus() {
    return samples.getLast().status();
  }

  /** Returns the mean input rate of the vertex {@code id}, in records per second. */
  long computeRate(String id) {
    return Math.round(
        getSettledSamples().stream()
            .mapToDouble(sample -> getVertex(sample.status(), id).recordsPerSecond())
            .average()
            .orElseThrow());
  }

  /** Returns the resident set size at the start and after each fifth of the phase. */
  List<Long> listResidentMib() {
    return IntStream.rangeClosed(0, 5)
        .mapToObj(step -> samples.get(step * (samples.size() - 1) / 5).residentMib())
        .toList();
  }
}
