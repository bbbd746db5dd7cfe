package io.weir.runtime.task;

import io.weir.api.graph.Node;
import io.weir.protocol.job.AttemptReport.WaitingRecordReport;
import io.weir.runtime.operator.join.RecordPosition;
import io.weir.runtime.operator.join.TemporalJoinOperator;
import io.weir.runtime.plan.UpstreamSources;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.record.Origins;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reports a temporal join's waiting record with the highest log time. The versions release all
 * others before it, so no other can prolong the wait.
 */
final class JoinWaitReporter {
  /** The source's latest report must be newer than the record, to be compared with it. */
  private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Node node;
  private final TemporalJoinOperator join;
  private long sampleNanos;
  private RecordPosition latestSample = RecordPosition.NONE;
  private RecordPosition previousSample = RecordPosition.NONE;

  JoinWaitReporter(Node node, TemporalJoinOperator join, long nowNanos) {
    this.node = node;
    this.join = join;
    sampleNanos = nowNanos;
  }

  /** Returns null unless a record has waited for 10 s and is far ahead of the versions. */
  @Nullable WaitingRecordReport createReport(long nowNanos) {
    if (nowNanos - sampleNanos >= MIN_WAIT_NANOS) {
      sampleNanos = nowNanos;
      previousSample = latestSample;
      latestSample = join.findLatestWaitingRecord();
    }
    RecordPosition record = previousSample;
    if (record.origin() == Origins.NONE) {
      return null;
    }
    return UpstreamSources.listRecordSources(node, 0).stream()
        .map(Node::name)
        .filter(id -> Origins.computeSourceCode(id) == Origins.getSourceCode(record.origin()))
        .findFirst()
        .map(
            sourceId ->
                new WaitingRecordReport(
                    node.name(),
                    sourceId,
                    Origins.getPartition(record.origin()),
                    OrderedOffsets.getLogOffset(record.offset()),
                    record.logTime()))
        .filter(report -> report.isFarAheadOf(join.getReleasedTime()))
        .orElse(null);
  }
}
