package io.weir.http.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.weir.protocol.job.AttemptReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One task, with rates and ratios over the last few seconds.
 *
 * @param reporting false if its worker has sent no recent report; rates and ratios are then 0, and
 *     the other figures are old
 * @param stalled true if it retries a call or waits for one
 * @param stallCause describes that call, or the full buffer for which it pauses the sources
 * @param watermark {@code Long.MIN_VALUE} before the first
 */
public record TaskStatus(
    int vertexIndex,
    int taskIndex,
    String worker,
    boolean reporting,
    boolean stalled,
    @Nullable String stallCause,
    long recordCount,
    double recordsPerSecond,
    double busyRatio,
    double backpressuredRatio,
    long watermark,
    long sourceLag,
    long stateBytes,
    long bufferedBytes,
    @JsonIgnore List<Output> outputs,
    List<AttemptReport.PartitionReport> partitions) {
  /**
   * The task's channels on one outgoing edge.
   *
   * @param blockingTaskIndex the target task whose credit was recently exhausted, or -1
   */
  public record Output(
      int edgeIndex,
      List<String> transports,
      double recordsPerSecond,
      double bytesPerSecond,
      long usedCreditBytes,
      long creditBytes,
      int blockingTaskIndex,
      JobStatus.Channel fullestChannel) {}
}
