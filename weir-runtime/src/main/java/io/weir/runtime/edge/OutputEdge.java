package io.weir.runtime.edge;

import io.weir.api.graph.Operation;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.net.Link;
import io.weir.runtime.channel.BundlingLink;
import io.weir.runtime.channel.ChannelContext;
import io.weir.runtime.channel.ChannelState;
import io.weir.runtime.channel.FrameDeferral;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.channel.OutputChannel.FlushMode;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.VersionOrder;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A task's channels on one outgoing edge. Subclasses encode and route the records. */
public abstract class OutputEdge implements Consumer<Object> {
  private static final int MAX_BATCH_BYTES = 16 * 1024;

  /** No output waits for these batches. A larger one could have too many rows to be compressed. */
  private static final int MAX_DEFERRED_BATCH_BYTES = 32 * 1024;

  /** A wider edge sends partial batches only at the rate of its {@code EdgeRule}. */
  private static final int MAX_CHANNELS_WITH_EAGER_FLUSH = 64;

  private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The progress of the records on an edge. */
  public interface ProgressSource {
    long getTime();

    Frontier computeFrontier();
  }

  public final OutputChannel[] channels;
  private final Map<Link, BundlingLink> links = new LinkedHashMap<>();
  private final int edgeIndex;
  private final JobPlan.Edge plan;
  final String consumerName;
  private final boolean carriesFrontier;
  final boolean carriesStamps;
  private final boolean carriesClockMarks;
  public final boolean hasLog;

  /**
   * Output is visible only at a commit, so only what records wait for gains from an early flush:
   * the versions of a join, and the stamps of a merge.
   */
  private final boolean flushesEagerly;

  private final boolean carriesVersions;
  final RecordLimit recordLimit;
  private final ProgressSource progress;

  /** True for a sink whose records wait for no progress. */
  private final boolean onlyReportsProgress;

  /** While it keeps a failure, a batch can contain part of a record, so none is sent. */
  private final CurrentRecord taskRecord;

  private final Scheduler scheduler;
  private long nextReportNanos;
  private long recordCount;

  OutputEdge(EdgeSetup setup, ProgressSource progress) {
    PhysicalGraph.Edge edge = setup.getEdge();
    this.edgeIndex = setup.edgeIndex();
    this.plan = setup.getPlannedEdge();
    this.consumerName = edge.consumer().name();
    this.carriesFrontier = setup.graph().carriesFrontier(edge);
    this.carriesStamps = setup.graph().carriesStamps(edge);
    this.carriesClockMarks = setup.graph().needsClockMarks(edge.consumer());
    this.hasLog = setup.channelFactory().apply(0).log() != null;
    this.progress = progress;
    onlyReportsProgress =
        edge.consumer().operation() instanceof Operation.Write
            && !carriesFrontier
            && !carriesStamps
            && !VersionOrder.needsLogTimeOrder(setup.graph(), edge.targetVertex());
    taskRecord = setup.context().record();
    scheduler = setup.context().scheduler();
    nextReportNanos = scheduler.getNanoTime();
    channels = new OutputChannel[setup.getTargetVertex().parallelism()];
    carriesVersions =
        edge.input().port() == 1 && edge.consumer().operation() instanceof Operation.TemporalJoin;
    recordLimit = new RecordLimit(plan.name(), carriesVersions, Runtime.getRuntime().maxMemory());
    flushesEagerly =
        (edge.input().port() == 1 || carriesStamps)
            && channels.length <= MAX_CHANNELS_WITH_EAGER_FLUSH;
    long batchMemoryBytes = setup.channelMemoryBytes() / 4 / channels.length;
    for (int targetTask = 0; targetTask < channels.length; targetTask++) {
      ChannelContext context = setup.channelFactory().apply(targetTask);
      int maxBatchBytes =
          context.deferral() == FrameDeferral.Policy.ALWAYS
              ? MAX_DEFERRED_BATCH_BYTES
              : MAX_BATCH_BYTES;
      channels[targetTask] =
          new OutputChannel(
              context.withLink(links.computeIfAbsent(context.link(), BundlingLink::new)),
              (int) Math.min(maxBatchBytes, batchMemoryBytes),
              recordLimit);
    }
    // These frames are older than all that a subclass or an operator restores and then writes.
    setup.unsentFrames().forEach((targetTask, state) -> channels[targetTask].restoreState(state));
  }

  public static OutputEdge createEdge(EdgeSetup setup, ProgressSource progress) {
    return switch (setup.getEdge().consumer().operation()) {
      case Operation.Write<?> write ->
          write.sink().isKeyed()
              ? new SinkEdge(setup, progress, write.sink())
              : new UnkeyedSinkEdge(setup, progress, write.sink());
      case Operation.AggregateWindows<?, ?, ?> windows -> new WindowEdge(setup, progress, windows);
      default -> new KeyedEdge(setup, progress);
    };
  }

  abstract void writeRecord(Object value);

  /** Returns the consumer that the operator before this edge calls. */
  public Consumer<Object> getInput() {
    return this;
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Returns the bytes that this edge has sent, and those that its held records will add. */
  public long estimateOutputBytes() {
    long byteCount = 0;
    for (OutputChannel channel : channels) {
      byteCount += channel.getSentBytes() + channel.getBatch().getPosition();
    }
    return byteCount;
  }

  /** Moves held records into batches: all of them if {@code emptyChannels} is set. */
  void prepareSnapshot(boolean emptyChannels) {}

  /**
   * Does one step of {@link #prepareSnapshot} early, so that the marker need not wait for it.
   * Returns false if none was left.
   */
  public boolean packRecords() {
    return false;
  }

  /** Moves the held records into batches that keep {@link #getTime} behind the producer's time. */
  void advanceTime() {}

  /** Stores the records that {@link #prepareSnapshot} has kept. */
  public void writeSnapshot(SnapshotWriter snapshot) {}

  /** Returns a lower bound on the log time of the records that are not yet in a batch. */
  long getTime() {
    return progress.getTime();
  }

  /**
   * Returns true if full batches carry a recent frontier too. Otherwise a consumer that a marker
   * overtakes knows only the frontier of the previous checkpoint.
   */
  boolean updatesFrontierBetweenMarkers() {
    return false;
  }

  public final long getProducerTime() {
    return progress.getTime();
  }

  public final boolean flushesEagerly() {
    return flushesEagerly;
  }

  final OutputChannel selectChannel(long keyHash) {
    return channels[KeyGroupRange.getTaskIndex(keyHash, channels.length)];
  }

  @Override
  public final void accept(Object value) {
    recordCount++;
    try {
      writeRecord(value);
    } catch (RuntimeException failure) {
      throw OperatorException.attribute(consumerName, failure);
    }
  }

  /** Completes the append of a record to the batch of {@code channel}. */
  final void finishRecord(OutputChannel channel) {
    if (channel.isBatchFull()) {
      if (taskRecord.hasKeptFailure()) {
        channel.discardBatch();
        taskRecord.throwKeptFailure();
      }
      if (channel.getBatch().getPosition() > Records.LARGE_RECORD_BYTES) {
        recordLimit.accept(channel.getBatch().getPosition());
        channel.flushLargeRecord(getTime());
      } else {
        channel.flushBatch(getTime());
      }
    }
  }

  /**
   * Sends partial batches and progress. Before a marker, it also queues the batches that have no
   * credit.
   */
  public final void flushChannels(boolean beforeMarker) {
    flushChannels(beforeMarker ? FlushMode.FORCE_RECORDS : FlushMode.WITHIN_CREDIT);
  }

  /** Sends the versions and progress that the records in a temporal join wait for. */
  public final void flushVersions() {
    if (carriesVersions) {
      flushChannels(FlushMode.WITHIN_CREDIT);
    }
  }

  private void flushChannels(FlushMode mode) {
    taskRecord.throwKeptFailure();
    boolean beforeMarker = mode != FlushMode.WITHIN_CREDIT;
    long time = getTime();
    if (carriesStamps || (carriesFrontier && (beforeMarker || updatesFrontierBetweenMarkers()))) {
      updateFrontier();
    }
    if (beforeMarker || flushesEagerly) {
      boolean sendsProgress = mode != FlushMode.FORCE_RECORDS || advanceReportTime(time);
      for (OutputChannel channel : channels) {
        if (sendsProgress || channel.hasRecords()) {
          channel.flushProgress(time, mode);
        }
      }
    }
  }

  /** Returns true if the progress at a marker is due on the channels without records. */
  private boolean advanceReportTime(long time) {
    long nowNanos = scheduler.getNanoTime();
    if (onlyReportsProgress && time != Times.END && nowNanos - nextReportNanos < 0) {
      return false;
    }
    nextReportNanos = nowNanos + MIN_REPORT_INTERVAL_NANOS;
    return true;
  }

  /**
   * Queues everything that precedes {@code marker}. One that requires empty channels can be the
   * attempt's last, so progress is then queued even without credit: consumers hold records until it
   * arrives.
   */
  public final void flushBefore(Marker marker) {
    releaseHeldRecords(marker);
    flushChannels(marker.requiresEmptyChannels() ? FlushMode.FORCE_ALL : FlushMode.FORCE_RECORDS);
  }

  /**
   * Sends partial batches and progress as far as the credit allows, and returns true if nothing is
   * left. With {@code releaseAll}, that includes all held records. With {@code canWait}, the frames
   * may be deferred.
   */
  public final boolean flushWithoutMarker(boolean releaseAll, boolean canWait) {
    taskRecord.throwKeptFailure();
    try {
      if (releaseAll) {
        prepareSnapshot(true);
      } else {
        advanceTime();
      }
    } catch (RuntimeException failure) {
      throw OperatorException.attribute(consumerName, failure);
    }
    long time = getTime();
    boolean complete = true;
    if (!canWait) {
      links.values().forEach(BundlingLink::openBundle);
    }
    for (OutputChannel channel : channels) {
      complete &=
          channel.flushProgress(time, canWait ? FlushMode.DEFERRED : FlushMode.WITHIN_CREDIT);
    }
    closeBundles();
    return complete;
  }

  /**
   * Queues the records that precede {@code marker}, and with {@code forcesProgress} also the time.
   * Small frames then wait for {@link #sendMarkers} or {@link #closeBundles}.
   */
  public final void bundleBefore(Marker marker, boolean forcesProgress) {
    releaseHeldRecords(marker);
    links.values().forEach(BundlingLink::openBundle);
    flushChannels(forcesProgress ? FlushMode.FORCE_ALL : FlushMode.FORCE_RECORDS);
  }

  public final void closeBundles() {
    links.values().forEach(BundlingLink::closeBundle);
  }

  /** Sends {@code marker} and what precedes it, and adds each channel's unsent frames. */
  public final void sendMarkers(Marker marker, List<ChannelState> unsentFrames) {
    bundleBefore(marker, false);
    for (OutputChannel channel : channels) {
      unsentFrames.add(channel.sendMarker(marker));
    }
    closeBundles();
  }

  /** Lets the next batches carry the current frontier, if that is only a stamp and so is cheap. */
  public final void refreshStamp() {
    if (carriesStamps && !carriesFrontier) {
      updateFrontier();
    }
  }

  /** Sends the references of completed appends. */
  public final void pollLog() {
    if (hasLog) {
      for (OutputChannel channel : channels) {
        channel.sendFrames();
      }
    }
  }

  public final AttemptReport.EdgeReport createReport() {
    var transports = new TreeSet<String>();
    long byteCount = 0;
    long usedCreditBytes = 0;
    long creditBytes = 0;
    int blockingTaskIndex = -1;
    int fullestTaskIndex = 0;
    double maxCreditRatio = 0;
    for (int index = 0; index < channels.length; index++) {
      OutputChannel channel = channels[index];
      transports.add(hasLog ? plan.transport() : channel.getTransportName());
      byteCount += channel.getSentBytes();
      usedCreditBytes += channel.getUsedCreditBytes();
      creditBytes += channel.getWindowBytes();
      blockingTaskIndex = channel.isBlocked() ? index : blockingTaskIndex;
      double creditRatio =
          (double) channel.getUsedCreditBytes() / Math.max(1, channel.getWindowBytes());
      if (creditRatio > maxCreditRatio) {
        maxCreditRatio = creditRatio;
        fullestTaskIndex = index;
      }
    }
    return new AttemptReport.EdgeReport(
        edgeIndex,
        List.copyOf(transports),
        getRecordCount(),
        byteCount,
        usedCreditBytes,
        creditBytes,
        blockingTaskIndex,
        fullestTaskIndex,
        maxCreditRatio);
  }

  private void releaseHeldRecords(Marker marker) {
    try {
      prepareSnapshot(marker.requiresEmptyChannels());
    } catch (RuntimeException failure) {
      throw OperatorException.attribute(consumerName, failure);
    }
  }

  private void updateFrontier() {
    Frontier frontier = progress.computeFrontier();
    if (!carriesClockMarks) {
      frontier.setClockMark(null);
    }
    var output = new ByteWriter();
    if (carriesFrontier) {
      frontier.writeOffsets(output);
    }
    if (carriesStamps) {
      frontier.writeStamp(output);
    }
    byte[] encoded = output.toByteArray();
    for (OutputChannel channel : channels) {
      channel.setFrontier(encoded);
    }
  }
}
