package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import io.weir.runtime.operator.OperatorContext;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Confirms the jumps that need no successor, once nothing else can question them: their partition
 * has no unread record, and they are not ahead of the wall clock.
 */
final class ProvisionalJumps {
  private static final long RECHECK_MILLIS = 1_000;

  private final OperatorContext context;
  private final SourceReader<?> reader;
  private long wakeUpMillis;

  ProvisionalJumps(OperatorContext context, SourceReader<?> reader) {
    this.context = context;
    this.reader = reader;
  }

  /** Call it after a poll that left the reader without records. */
  void confirmJumps(List<SourcePartition> partitions) {
    for (SourcePartition partition : partitions) {
      long time = partition.jumps.getProvisionalTime();
      if (time == TimeJumpFilter.NO_TIME || reader.hasUnreadRecords(partition.index)) {
        continue;
      }
      long nowMillis = context.scheduler().getEpochMillis();
      if (time <= Math.max(nowMillis, context.deployment().job().sequence())) {
        partition.jumps.confirmProvisionalTime();
      } else if (wakeUpMillis <= nowMillis) {
        wakeUpMillis = nowMillis + RECHECK_MILLIS;
        context
            .scheduler()
            .scheduleAction(TimeUnit.MILLISECONDS.toNanos(RECHECK_MILLIS), context.wakeUp());
      }
    }
  }
}
