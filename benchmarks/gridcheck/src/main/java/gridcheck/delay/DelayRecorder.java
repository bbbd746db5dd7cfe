package gridcheck.delay;

import gridcheck.job.JobParameters;
import gridcheck.load.SendListener;
import gridcheck.workload.WorkloadContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Measures the delays of a paced run. Every delay starts at a scheduled time, never at an actual
 * send time.
 */
public final class DelayRecorder implements SendListener {
  private static final IntegerField TS = new IntegerField("ts");
  private static final IntegerField PARTITION = new IntegerField("partition");
  private static final IntegerField START = new IntegerField("start");

  private final WorkloadContext context;
  private final BitSet delayedPartitions = new BitSet();
  private final long warmupEndMs;
  private final long endMs;
  private final LongSupplier epochMicrosClock;
  private final Timeline timeline;
  private final DelayHistogram alertDelay = new DelayHistogram();
  private final DelayHistogram windowDelay = new DelayHistogram();
  private final DelayHistogram scheduleLag = new DelayHistogram();
  private final DelayHistogram acknowledgmentDelay = new DelayHistogram();

  /** By window start: the scheduled send time of the last record that the close depends on. */
  private final Map<Long, Long> closeSendTimes = new ConcurrentHashMap<>();

  private final Set<Long> measuredWindowStarts = ConcurrentHashMap.newKeySet();

  public DelayRecorder(
      WorkloadContext context,
      IntPredicate isPartitionDelayed,
      long warmupMs,
      LongSupplier epochMicrosClock) {
    this.context = context;
    IntStream.range(0, context.readingPartitionCount())
        .filter(isPartitionDelayed)
        .forEach(delayedPartitions::set);
    this.warmupEndMs = context.startMs() + warmupMs;
    this.endMs = context.getEndMs();
    this.epochMicrosClock = epochMicrosClock;
    this.timeline = new Timeline(context.startMs(), endMs);
  }

  @Override
  public void onLogTimeAdvance(long previous, long current, long sendTimeMs) {
    JobParameters job = context.job();
    long firstOpenStart =
        job.getWindowStart(Math.max(previous, context.startMs()) - job.latenessMs());
    long lastCloseTime = Math.min(current, endMs);
    for (long start = firstOpenStart;
        job.getCloseTime(start) <= lastCloseTime;
        start += job.windowMs()) {
      closeSendTimes.merge(start, sendTimeMs, Math::max);
    }
  }

  @Override
  public void onSend(long sendTimeMs) {
    if (isMeasured(sendTimeMs)) {
      scheduleLag.recordDelay(epochMicrosClock.getAsLong() - sendTimeMs * 1000, 1);
    }
  }

  @Override
  public void onAcknowledgment(TopicPartition partition, long sendTimeMs) {
    long delayMicros = epochMicrosClock.getAsLong() - sendTimeMs * 1000;
    timeline.recordAcknowledgment(sendTimeMs, delayMicros);
    if (isMeasured(sendTimeMs)) {
      acknowledgmentDelay.recordDelay(delayMicros, 1);
    }
  }

  /**
   * Records values of {@code alerts} that have just arrived. A reading's {@code ts} is its
   * scheduled send time.
   */
  public void recordAlerts(List<byte[]> values) {
    long arrivalMicros = epochMicrosClock.getAsLong();
    for (byte[] value : values) {
      if (isFromDelayedPartition(value)) {
        continue;
      }
      long ts = TS.extractValue(value);
      timeline.recordAlert(ts, arrivalMicros - ts * 1000);
      if (isMeasured(ts)) {
        alertDelay.recordDelay(arrivalMicros - ts * 1000, 1);
      }
    }
  }

  /** Records values of {@code windows} that have just arrived. */
  public void recordWindows(List<byte[]> values) {
    long arrivalMicros = epochMicrosClock.getAsLong();
    long runStart = IntegerField.ABSENT;
    long runLength = 0;
    for (byte[] value : values) {
      long start = START.extractValue(value);
      if (start != runStart) {
        recordWindowRun(runStart, runLength, arrivalMicros);
        runStart = start;
        runLength = 0;
      }
      runLength++;
    }
    recordWindowRun(runStart, runLength, arrivalMicros);
  }

  public DelayReport createReport() {
    return new DelayReport(
        alertDelay.createSummary(),
        windowDelay.createSummary(),
        measuredWindowStarts.size(),
        scheduleLag.createSummary(),
        acknowledgmentDelay.createSummary());
  }

  public Timeline getTimeline() {
    return timeline;
  }

  private void recordWindowRun(long start, long count, long arrivalMicros) {
    Long closeMs = closeSendTimes.get(start);
    if (closeMs == null) {
      return;
    }
    timeline.recordWindow(closeMs, arrivalMicros - closeMs * 1000);
    if (isMeasured(closeMs)) {
      windowDelay.recordDelay(arrivalMicros - closeMs * 1000, count);
      measuredWindowStarts.add(start);
    }
  }

  private boolean isFromDelayedPartition(byte[] alert) {
    if (delayedPartitions.isEmpty()) {
      return false;
    }
    int partition = (int) PARTITION.extractValue(alert);
    return partition >= 0 && delayedPartitions.get(partition);
  }

  private boolean isMeasured(long timeMs) {
    return timeMs >= warmupEndMs && timeMs < endMs;
  }
}
