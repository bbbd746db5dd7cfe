package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.ClockMark;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the wall-clock time up to which a source task has emitted all records of its partitions:
 * that of a request whose end offsets it has reached. See journal/wall-clock-timers.md.
 */
public final class WallClockObserver {
  private static final String SECTION = "wall-clock";

  /**
   * From an answer to the next probe. An earlier one would age in the rate limit of Kafka's reader.
   */
  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(110);

  /**
   * A longer gap can be the failover of a silent broker, which takes Kafka 7 to 9 s by default.
   * Producers then wait for that broker until their request timeout, however short the gap was. So
   * the marks stay at the gap's start for {@code maxReconnectMillis} after its end.
   */
  private static final long MIN_FAILOVER_MILLIS = 5000;

  /** The status names a longer delay of the timers. */
  private static final long STALL_MILLIS = 2 * MIN_FAILOVER_MILLIS;

  /** The stored form. */
  record State(long responseMillis, long resumeMillis, List<Gap> failovers) {}

  /** The time between two answers of the log. */
  record Gap(long startMillis, long endMillis) {}

  /** A partition whose position precedes the end offset of a probe. */
  private record Wait(int partition, long offset, long endOffset) {}

  /**
   * The requests of one time.
   *
   * @param drained true if the preceding poll had left no record
   * @param endOffsets one for each of the task's partitions at that time
   */
  private record Probe(
      long epochMillis,
      boolean drained,
      CompletableFuture<Integer> partitionCount,
      List<CompletableFuture<Long>> endOffsets) {
    Probe limitTime(long maxMillis) {
      return new Probe(Math.min(epochMillis, maxMillis), drained, partitionCount, endOffsets);
    }
  }

  private final OperatorContext context;
  private final Scheduler scheduler;
  private final SourceReader<?> reader;
  private final List<SourcePartition> partitions;
  private final @Nullable IntConsumer partitionCountListener;
  private final long maxReconnectMillis;
  private @Nullable Probe unanswered;

  /** An answered probe whose end offsets the task has not reached. */
  private @Nullable Probe unreached;

  /** Has been the same in all polls since {@link #waitStartNanos}, and none has left a record. */
  private @Nullable Wait pendingWait;

  private long waitStartNanos;
  private @Nullable ClockMark mark;
  private long reachedMillis = Times.UNKNOWN;
  private long nextRequestNanos;

  /** When the log last answered a probe. */
  private long responseMillis;

  /** An earlier probe can lack the records that producers have held during an outage. */
  private long resumeMillis = Times.UNKNOWN;

  /** The long gaps after which producers can still hold records. */
  private final List<Gap> failovers = new ArrayList<>();

  /** The time up to which producers have delivered their records. */
  private long deliveredMillis;

  /** {@code partitionCountListener} adds to {@code partitions}, and is null if those are fixed. */
  WallClockObserver(
      OperatorContext context,
      SourceReader<?> reader,
      List<SourcePartition> partitions,
      @Nullable IntConsumer partitionCountListener) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.reader = reader;
    this.partitions = partitions;
    this.partitionCountListener = partitionCountListener;
    maxReconnectMillis =
        RuntimeParameters.readMaxReconnectMillis(context.deployment().job().parameters());
    nextRequestNanos = scheduler.getNanoTime();
    responseMillis = scheduler.getEpochMillis();
    for (RestoredState.Section<State> section :
        context.restored().readSections(SECTION, State.class)) {
      responseMillis = Math.min(responseMillis, section.value().responseMillis());
      resumeMillis = Math.max(resumeMillis, section.value().resumeMillis());
      // Each task of a rescaling restores the gaps of all.
      section.value().failovers().stream()
          .filter(gap -> !failovers.contains(gap))
          .forEachOrdered(failovers::add);
    }
    deliveredMillis = responseMillis;
  }

  /** Returns true if no frontier has the latest time yet. */
  public boolean hasNewMark() {
    return reachedMillis != (mark == null ? Times.UNKNOWN : mark.epochMillis());
  }

  /** Sets the mark of {@code frontier}, whose stamp follows all records that have been emitted. */
  public void markFrontier(Frontier frontier) {
    if (hasNewMark()) {
      mark = new ClockMark(reachedMillis, frontier.getStamp());
    }
    frontier.setClockMark(mark);
  }

  /** Call it after each poll. {@code drained} is true if that has left no record. */
  void observeLog(boolean drained) {
    if (unanswered == null && scheduler.getNanoTime() - nextRequestNanos >= 0) {
      unanswered = sendProbe(drained);
    }
    if (unanswered != null && isAnswered(unanswered)) {
      handleAnswers(unanswered);
      unanswered = null;
      nextRequestNanos = scheduler.getNanoTime() + REQUEST_INTERVAL_NANOS;
      scheduler.scheduleAction(REQUEST_INTERVAL_NANOS, context.wakeUp());
    }
    Wait current = unreached == null ? null : findWait(unreached);
    if (unreached != null && current == null) {
      reachedMillis = unreached.epochMillis();
      unreached = null;
    }
    if (!drained || current == null) {
      pendingWait = null;
    } else if (!current.equals(pendingWait)) {
      pendingWait = current;
      waitStartNanos = scheduler.getNanoTime();
    }
  }

  /** Returns null unless an unreadable end of the log or gaps in its answers delay the timers. */
  @Nullable String getStallCause() {
    if (reachedMillis == Times.END) {
      return null;
    }
    if (pendingWait != null
        && scheduler.getNanoTime() - waitStartNanos > TimeUnit.MILLISECONDS.toNanos(STALL_MILLIS)) {
      return "wall-clock timers wait for the records of partition=%d from offset=%d to endOffset=%d, as for a last line without a line break, an open transaction or an unconfirmed time jump"
          .formatted(pendingWait.partition(), pendingWait.offset(), pendingWait.endOffset());
    }
    return responseMillis - deliveredMillis > STALL_MILLIS
        ? "wall-clock timers wait for producers after a gap in the log's answers, for up to %s=%d"
            .formatted(RuntimeParameters.MAX_RECONNECT, maxReconnectMillis)
        : null;
  }

  void finishLog() {
    reachedMillis = Times.END;
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, State.class, new State(responseMillis, resumeMillis, failovers));
  }

  private Probe sendProbe(boolean drained) {
    // Either clock may be ahead.
    return new Probe(
        Math.min(scheduler.getEpochMillis(), context.leaderEpochMillis().getAsLong()),
        drained,
        partitionCountListener == null
            ? CompletableFuture.completedFuture(0)
            : wakeUpAfter(reader.fetchPartitionCount()),
        partitions.stream().map(this::requestEndOffset).toList());
  }

  private CompletableFuture<Long> requestEndOffset(SourcePartition partition) {
    return partition.finished
        ? CompletableFuture.completedFuture(0L)
        : wakeUpAfter(reader.fetchEndOffset(partition.index));
  }

  private <T> CompletableFuture<T> wakeUpAfter(CompletableFuture<T> response) {
    if (!response.isDone()) {
      var _ = response.whenComplete((_, _) -> context.wakeUp().run());
    }
    return response;
  }

  private boolean isAnswered(Probe probe) {
    return probe.partitionCount().isDone()
        && streamUnfinishedIndexes(probe).allMatch(index -> probe.endOffsets().get(index).isDone());
  }

  private void handleAnswers(Probe probe) {
    if (partitionCountListener != null) {
      partitionCountListener.accept(probe.partitionCount().join());
    }
    recordResponse(scheduler.getEpochMillis());
    if (probe.epochMillis() == Times.UNKNOWN || probe.epochMillis() < resumeMillis) {
      return;
    }
    failovers.removeIf(gap -> probe.epochMillis() >= gap.endMillis() + maxReconnectMillis);
    deliveredMillis =
        failovers.stream().mapToLong(Gap::startMillis).reduce(responseMillis, Math::min);
    if (unreached == null && hasAllEndOffsets(probe)) {
      unreached = probe.limitTime(deliveredMillis);
    }
  }

  private void recordResponse(long nowMillis) {
    long gapMillis = nowMillis - responseMillis;
    if (gapMillis > IdlenessDetector.MIN_OUTAGE_MILLIS) {
      // Producers may have been cut off for as long, and their backoff has grown with that time.
      resumeMillis = Math.max(resumeMillis, nowMillis + gapMillis);
    }
    if (gapMillis > MIN_FAILOVER_MILLIS) {
      failovers.add(new Gap(responseMillis, nowMillis));
    }
    responseMillis = nowMillis;
    // A clock that was ahead must not prolong the waits.
    resumeMillis = Math.min(resumeMillis, nowMillis + maxReconnectMillis);
    failovers.replaceAll(gap -> new Gap(gap.startMillis(), Math.min(gap.endMillis(), nowMillis)));
  }

  /** A reader's default end offset is 0 or the largest long, and assumes a poll without a rest. */
  private boolean hasAllEndOffsets(Probe probe) {
    return probe.endOffsets().size() == partitions.size()
        && streamUnfinishedIndexes(probe)
            .mapToLong(index -> probe.endOffsets().get(index).join())
            .allMatch(offset -> offset != Long.MAX_VALUE && (offset > 0 || probe.drained()));
  }

  /** Returns null if the task has reached all end offsets of {@code probe}. */
  private @Nullable Wait findWait(Probe probe) {
    for (int index = 0; index < probe.endOffsets().size(); index++) {
      SourcePartition partition = partitions.get(index);
      if (!partition.finished) {
        long offset = partition.findFrontierOffset() - partition.offsetBase;
        long endOffset = probe.endOffsets().get(index).join();
        if (offset < endOffset) {
          return new Wait(partition.index, offset, endOffset);
        }
      }
    }
    return null;
  }

  private IntStream streamUnfinishedIndexes(Probe probe) {
    return IntStream.range(0, probe.endOffsets().size())
        .filter(index -> !partitions.get(index).finished);
  }
}
