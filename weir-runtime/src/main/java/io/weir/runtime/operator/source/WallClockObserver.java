package io.weir.runtime.operator.source;

import io.weir.api.connector.PartitionProbe;
import io.weir.api.connector.SourceReader;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.ClockMark;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.PendingMarks;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the wall-clock time up to which a source task has emitted all records of its partitions:
 * that of a probe whose end offsets it has reached. The probes have their own schedule, so they
 * continue while the task does not poll. See journal/wall-clock-timers.md.
 */
public final class WallClockObserver {
  /**
   * From an answer to the next probe. An earlier one would age in the rate limit of Kafka's reader.
   */
  private static final long REQUEST_INTERVAL_MILLIS = 110;

  /** The status names a longer delay of the timers. */
  private static final long STALL_MILLIS = 10_000;

  /** A partition whose position precedes the end offset of a probe. */
  private record Wait(int partition, long offset, long endOffset) {}

  /**
   * The requests of one time.
   *
   * @param partitionCount null if that of an earlier probe was still unanswered
   * @param answers one for each of the task's partitions at that time
   */
  private record Probe(
      long epochMillis,
      @Nullable CompletableFuture<Integer> partitionCount,
      List<CompletableFuture<PartitionProbe>> answers) {}

  /** All records of {@code epochMillis} precede {@code endOffsets}, unless partitions are new. */
  private record LogEnd(
      long epochMillis, CompletableFuture<Integer> partitionCount, List<Long> endOffsets) {}

  private final OperatorContext context;
  private final Scheduler scheduler;
  private final SourceReader<?> reader;
  private final List<SourcePartition> partitions;
  private final @Nullable IntConsumer partitionCountListener;
  private final long maxReconnectMillis;
  private final LogOutages outages;
  private final PendingMarks<LogEnd> unreached = new PendingMarks<>(LogEnd::epochMillis);
  private CompletableFuture<Integer> lastPartitionCount = CompletableFuture.completedFuture(0);

  /** The count that {@link #partitionCountListener} gets after the next poll, or 0. */
  private int answeredPartitionCount;

  private @Nullable Probe unanswered;

  /** The age of {@link #unanswered}, without the time for which this task was paused. */
  private long answerWaitMillis;

  /** False until the first answer, which also waits for new connections. */
  private boolean isConnected;

  /** Has been the same in all polls since {@link #waitStartNanos}, and none has left a record. */
  private @Nullable Wait pendingWait;

  private long waitStartNanos;
  private @Nullable ClockMark mark;
  private long reachedMillis = Times.UNKNOWN;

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
    outages =
        new LogOutages(
            context.restored(),
            partitions.stream().map(partition -> partition.index).toList(),
            scheduler.getEpochMillis(),
            maxReconnectMillis);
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

  void startProbes() {
    context.taskExecutor().execute(this::sendProbe);
  }

  /** Call it after each poll. {@code drained} is true if that has left no record. */
  void advanceTime(boolean drained) {
    if (partitionCountListener != null && answeredPartitionCount > 0) {
      partitionCountListener.accept(answeredPartitionCount);
      answeredPartitionCount = 0;
    }
    Wait current = null;
    while (unreached.getOldestMark() instanceof LogEnd end && end.partitionCount().isDone()) {
      if (hasAllPartitions(end)) {
        current = findWait(end);
        if (current != null || (!drained && hasUnknownOffset(end))) {
          break;
        }
        reachedMillis = end.epochMillis();
      }
      unreached.removeOldestMark();
    }
    if (!drained || current == null) {
      pendingWait = null;
    } else if (!current.equals(pendingWait)) {
      pendingWait = current;
      waitStartNanos = scheduler.getNanoTime();
    }
  }

  /** Returns null unless an unreadable end of the log or its outages delay the timers. */
  @Nullable String getStallCause() {
    if (reachedMillis == Times.END) {
      return null;
    }
    if (pendingWait != null
        && scheduler.getNanoTime() - waitStartNanos > TimeUnit.MILLISECONDS.toNanos(STALL_MILLIS)) {
      return "wall-clock timers wait for the records of partition=%d from offset=%d to endOffset=%d, as for a last line without a line break, an open transaction or an unconfirmed time jump"
          .formatted(pendingWait.partition(), pendingWait.offset(), pendingWait.endOffset());
    }
    if (unanswered != null && answerWaitMillis > STALL_MILLIS) {
      return "wall-clock timers wait for partitions=%s, which do not answer or do not replicate their records"
          .formatted(
              streamUnansweredIndexes(unanswered)
                  .mapToObj(index -> partitions.get(index).index)
                  .toList());
    }
    return outages.hasGapOlderThan(STALL_MILLIS)
        ? "wall-clock timers wait for producers after an outage of the log or the job, for up to %s=%d"
            .formatted(RuntimeParameters.MAX_RECONNECT, maxReconnectMillis)
        : null;
  }

  void finishLog() {
    reachedMillis = Times.END;
  }

  boolean needsSnapshot() {
    return outages.needsSnapshot();
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    outages.writeSnapshot(snapshot);
  }

  /** Either clock may be ahead. Returns {@link Times#UNKNOWN} before the leader's first report. */
  private long readClock() {
    return Math.min(scheduler.getEpochMillis(), context.leaderEpochMillis().getAsLong());
  }

  private void scheduleInTask(Runnable action) {
    scheduler.scheduleAction(
        TimeUnit.MILLISECONDS.toNanos(REQUEST_INTERVAL_MILLIS),
        () -> context.taskExecutor().execute(action));
  }

  private void sendProbe() {
    if (reachedMillis == Times.END) {
      return;
    }
    long epochMillis = readClock();
    if (epochMillis == Times.UNKNOWN) {
      scheduleInTask(this::sendProbe);
      return;
    }
    var probe =
        new Probe(
            epochMillis,
            requestPartitionCount(),
            partitions.stream().map(this::probePartition).toList());
    unanswered = probe;
    answerWaitMillis = 0;
    checkProbe(probe, 0);
    if (unanswered != null) {
      var _ =
          CompletableFuture.allOf(probe.answers().toArray(CompletableFuture<?>[]::new))
              .whenComplete((_, _) -> context.taskExecutor().execute(this::collectAnswers));
    }
  }

  /** A reader may answer it only in a poll, so its delay is no sign of an outage. */
  private @Nullable CompletableFuture<Integer> requestPartitionCount() {
    if (!lastPartitionCount.isDone()) {
      return null;
    }
    if (partitionCountListener != null) {
      lastPartitionCount = reader.fetchPartitionCount();
      CompletableFuture<Integer> count = lastPartitionCount;
      var _ =
          count.whenComplete(
              (_, _) ->
                  context.taskExecutor().execute(() -> answeredPartitionCount = count.join()));
    }
    return lastPartitionCount;
  }

  private CompletableFuture<PartitionProbe> probePartition(SourcePartition partition) {
    return partition.finished
        ? CompletableFuture.completedFuture(new PartitionProbe(0, "", false))
        : reader.probePartition(partition.index);
  }

  /** Counts the wait in intervals, since a pause of this task says nothing about the log. */
  @SuppressWarnings("ReferenceEquality")
  private void checkProbe(Probe probe, long waitMillis) {
    collectAnswers();
    if (unanswered == probe) {
      answerWaitMillis = waitMillis;
      if (isConnected) {
        outages.recordWait(probe.epochMillis(), waitMillis);
      }
      scheduleInTask(() -> checkProbe(probe, waitMillis + REQUEST_INTERVAL_MILLIS));
    }
  }

  private void collectAnswers() {
    Probe probe = unanswered;
    if (probe == null || streamUnansweredIndexes(probe).findAny().isPresent()) {
      return;
    }
    unanswered = null;
    var answers = new HashMap<Integer, PartitionProbe>();
    List<Long> endOffsets =
        IntStream.range(0, probe.answers().size())
            .mapToObj(
                index ->
                    partitions.get(index).finished
                        ? 0L
                        : probe.answers().get(index).join().endOffset())
            .toList();
    streamUnfinishedIndexes(endOffsets.size())
        .filter(index -> endOffsets.get(index) != Long.MAX_VALUE)
        .forEach(
            index -> answers.put(partitions.get(index).index, probe.answers().get(index).join()));
    long deliveredMillis =
        outages.recordAnswers(
            probe.epochMillis(), readClock(), isConnected ? answerWaitMillis : 0, answers);
    isConnected = true;
    if (probe.partitionCount() != null
        && deliveredMillis != Times.UNKNOWN
        && !endOffsets.contains(Long.MAX_VALUE)) {
      unreached.addMark(new LogEnd(deliveredMillis, probe.partitionCount(), endOffsets));
    }
    scheduleInTask(this::sendProbe);
  }

  private boolean hasAllPartitions(LogEnd end) {
    int nextPartition =
        context.getTaskIndex() + end.endOffsets().size() * context.vertex().parallelism();
    return nextPartition >= end.partitionCount().join();
  }

  private boolean hasUnknownOffset(LogEnd end) {
    return streamUnfinishedIndexes(end.endOffsets().size())
        .anyMatch(index -> end.endOffsets().get(index) == PartitionProbe.UNKNOWN_OFFSET);
  }

  /** Returns null if the task has reached all offsets of {@code end}. */
  private @Nullable Wait findWait(LogEnd end) {
    for (int index = 0; index < end.endOffsets().size(); index++) {
      SourcePartition partition = partitions.get(index);
      if (!partition.finished) {
        long offset = partition.findFrontierOffset() - partition.offsetBase;
        long endOffset = end.endOffsets().get(index);
        if (offset < endOffset) {
          return new Wait(partition.index, offset, endOffset);
        }
      }
    }
    return null;
  }

  private IntStream streamUnansweredIndexes(Probe probe) {
    return streamUnfinishedIndexes(probe.answers().size())
        .filter(index -> !probe.answers().get(index).isDone());
  }

  private IntStream streamUnfinishedIndexes(int count) {
    return IntStream.range(0, count).filter(index -> !partitions.get(index).finished);
  }
}
