package io.weir.runtime.operator.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.EventTime;
import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.graph.Operation;
import io.weir.api.io.Decoder;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.SourceDirective;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimestampFloor;
import io.weir.runtime.operator.join.TemporalJoinOperator;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Times;
import io.weir.runtime.record.VersionGap;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a task's share of a source's partitions, assigns times, and acknowledges offsets after
 * commits.
 */
public final class SourceOperator implements Operator, SourceOutput<Object> {
  private final OperatorContext context;
  private final CurrentRecord current;
  private final EventTime<Object> eventTime;
  private final SourceEmitter emitter;
  private final SourceReader<Object> reader;
  private final @Nullable SharedSource shared;
  private final @Nullable SequentialPartitions sequential;
  private final IdlenessDetector idleness;

  private final PartitionDiscovery discovery;
  private final StoredTimeJumps storedJumps;
  private final TimestampFloor floor;
  private final BacklogAlignment alignment;
  private final RecordDeferral deferral;
  private final SourceGaps gaps;
  private final @Nullable LogTimeTrace trace;
  private final int parallelism;
  private final boolean feedsVersions;
  private final boolean readsInput;
  private final boolean alignsPartitions;

  /**
   * True if the snapshots must remain those of an earlier release, so that the first attempt that
   * reads applies {@link SharedSource#checkEqualJumpRules}.
   */
  private final boolean defersJumpCheck;

  private final List<SourcePartition> partitions = new ArrayList<>();
  private final SourcePositions positions;
  private SourcePartition lastPartition;
  private @Nullable TemporalJoinOperator fusedOperator;
  private boolean hasBypass;
  private @Nullable WallClockObserver wallClock;
  private long time = Times.UNKNOWN;
  private long leadLimit = Times.END;

  /** The size of {@link #partitions} at the restore or the latest snapshot. */
  private int snapshotPartitionCount;

  private boolean partitionAwaitsSnapshot;

  /** Unless {@code readsInput}, it only passes on the records and the time that it has restored. */
  public SourceOperator(SourceSetup setup, boolean readsInput) {
    this.readsInput = readsInput;
    Operation.Read<Object> read = setup.read();
    this.context = setup.context();
    this.current = context.record();
    this.eventTime = read.eventTime();
    this.emitter = SourceEmitter.createEmitter(setup);
    var jumpSettings = JumpSettings.deriveSettings(setup, emitter::emitHeldRecord);
    this.storedJumps =
        new StoredTimeJumps(
            read.source().getRecordType(),
            context.restored(),
            context::ownsPartition,
            context.vertex().id(),
            context.deployment().job().parameters());
    this.alignment =
        new BacklogAlignment(setup.rules().alignment(), context.scheduler(), context.wakeUp());
    this.deferral = new RecordDeferral(context.scheduler(), context.wakeUp());
    this.parallelism = context.vertex().parallelism();
    this.alignsPartitions = setup.rules().alignment().alignsPartitions();
    this.feedsVersions = setup.rules().feedsVersions();
    this.gaps = new SourceGaps(context, feedsVersions, this::getPartition);
    this.trace = LogTimeTrace.createIfEnabled(context, feedsVersions);
    Supplier<SourceReader<Object>> readerFactory = () -> createReader(read);
    this.shared =
        context.isSharedSource() ? new SharedSource(context, readerFactory, partitions) : null;
    this.reader = shared == null ? readerFactory.get() : shared.reader;
    this.sequential =
        eventTime.idleTimeoutMillis() > 0
                && eventTime.logTimeFromValues()
                && read.source().hasSequentialPartitions()
            ? new SequentialPartitions(context, eventTime.latenessMillis())
            : null;
    this.idleness =
        new IdlenessDetector(reader, context, eventTime.idleTimeoutMillis(), sequential);

    this.discovery = new PartitionDiscovery(reader, context.wakeUp(), this::updatePartitionCount);
    this.positions = new SourcePositions(context, reader, shared, jumpSettings, partitions);
    defersJumpCheck =
        !readsInput
            && context.listRepairs().isEmpty()
            && ImposedTimes.isMissingIn(context.restored());
    if (shared != null
        && !defersJumpCheck
        && jumpSettings.confirmsJumps()
        && eventTime.kind() != EventTime.Kind.UNDECLARED) {
      shared.checkEqualJumpRules();
    }
    time =
        positions.restorePartitions(read.source(), new HeldRecords(storedJumps, emitter.spilled));
    if (readsInput) {
      positions.checkIdentified();
    }
    storedJumps.restoreHistories(this::getPartition);
    FinishedPartitions.checkRestore(context, partitions, read.source());
    floor = TimestampFloor.restoreFloor(context, time, eventTime.latenessMillis());
    emitter.setFloor(floor);
    lastPartition = partitions.getFirst();
    snapshotPartitionCount = partitions.size();
  }

  /**
   * Connects the broadcast join in this task, whose first input this source is. {@code hasBypass}
   * is true if another branch takes its records too.
   */
  public void setFusedOperator(TemporalJoinOperator fusedOperator, boolean hasBypass) {
    this.hasBypass = hasBypass;
    this.fusedOperator = fusedOperator;
  }

  /** Starts the observation that the wall-clock timers behind this source wait for. */
  public WallClockObserver observeWallClock() {
    wallClock =
        new WallClockObserver(
            context,
            reader,
            partitions,
            eventTime.fixedPartitions() ? null : this::updatePartitionCount);
    if (readsInput) {
      wallClock.startProbes();
    }
    return wallClock;
  }

  @Override
  public boolean runPendingWork() {
    if (((alignment.mustPause(time) || time > leadLimit) && !emitter.spilled.hasDecidedRecords())
        || (fusedOperator != null && !fusedOperator.acceptsInput(0))) {
      return false;
    }
    if (storedJumps.hasRestoredRuns()) {
      storedJumps.replayRuns(this::getPartition);
      partitions.forEach(emitter.budget::addRun);
    }
    if (emitter.spilled.hasDecidedRecords()) {
      emitter.emitSpilledRecord(this::getPartition);
      updateTime();
      return true;
    }
    if (!readsInput) {
      updateTime();
      return false;
    }
    if (fusedOperator != null && !eventTime.logTimeFromValues()) {
      boolean requested =
          hasBypass || context.signals().isDraining() || (shared != null && shared.hasLimits());
      deferral.startPoll(
          fusedOperator.getReleasedTime(), requested ? 0 : fusedOperator.getWaitingBytes());
    }
    if (trace != null && fusedOperator != null) {
      trace.recordRelease(fusedOperator.getReleasedTime());
    }
    emitter.startPoll();
    boolean hasMore;
    try {
      hasMore = time != Times.END && reader.pollRecords(this);
    } catch (IOException exception) {
      current.setDerived(0, 0);
      throw PositionErrors.createFailure(context, exception);
    }

    if (eventTime.idleTimeoutMillis() > 0) {
      idleness.advanceIdlePartitions(partitions, hasMore);
    }
    deferral.finishPoll(hasMore, reader::isFetchingReleasedRecords);
    updateTime();
    if (wallClock != null) {
      advanceWallClock(wallClock, hasMore);
    }
    return hasMore || emitter.spilled.hasDecidedRecords();
  }

  @Override
  public boolean shouldDeferRecord(int partition, long timestamp) {
    return !gaps.awaitsRecords(partition)
        && deferral.shouldDefer(Math.max(timestamp, getPartition(partition).logTime));
  }

  @Override
  public boolean isSkippedRecord(int partition, long offset) {
    return getPartition(partition).isSkipped(offset);
  }

  @Override
  public boolean shouldPausePartition(int partition) {
    return getPartition(partition).logTime > leadLimit && !gaps.awaitsRecords(partition);
  }

  /** Pauses the partitions whose log time exceeds {@code limit}. */
  public void setLeadLimit(long limit) {
    leadLimit = limit;
  }

  /** One checkpoint is in flight at a time, so all snapshots of the next follow this task's. */
  @Override
  public boolean mayStartPartition(int partition) {
    boolean inSnapshot = partition / parallelism < snapshotPartitionCount;
    boolean mayStart = inSnapshot || parallelism == 1;
    partitionAwaitsSnapshot |= !mayStart;
    return mayStart;
  }

  @Override
  public boolean prepareSnapshot() {
    if (emitter.spilled.hasDecidedRecords() && context.signals().isDraining()) {
      // A cut and a repair need all decided records behind the source.
      return true;
    }
    if (shared != null && context.signals().isDraining()) {
      return shared.isApproachingLimits();
    }
    return fusedOperator != null
        && !context.signals().isDraining()
        && !alignment.mustPause(time)
        && deferral.isReleasing(fusedOperator.getReleasedTime());
  }

  @Override
  public boolean emitRecord(SourceRecord record, Decoder<Object> decoder) {
    if (record.partition != lastPartition.index) {
      lastPartition = getPartition(record.partition);
    }
    gaps.observeRecord(lastPartition, record);
    return lastPartition.skipRecord(record) || emitter.emitRecord(lastPartition, record, decoder);
  }

  @Override
  public boolean emitRecords(SourceCursor cursor, SourceRecord record, Decoder<Object> decoder)
      throws IOException {
    SourcePartition partition = getPartition(record.partition);
    SourceCursor observed =
        gaps.wrapCursor(partition, partition.filterCursor(cursor, record), record);
    return emitter.emitRecords(partition, observed, record, decoder);
  }

  @Override
  public void advanceOffset(int partition, long nextOffset) {
    gaps.observePosition(getPartition(partition), nextOffset);
    getPartition(partition).nextOffset = nextOffset;
  }

  @Override
  public void reportGaps(int partition, LogGaps logGaps) {
    gaps.addGaps(getPartition(partition), logGaps);
  }

  @Override
  public void reportRetainedOffsets(int partition, RetainedOffsets offsets) {
    gaps.addRetainedOffsets(getPartition(partition), offsets);
  }

  @Override
  public void finishPartition(int partition) {
    getPartition(partition).jumps.confirmAllJumps();
    getPartition(partition).finished = true;
  }

  @Override
  public void updatePartitionCount(int partitionCount) {
    positions.openNewPartitions(partitionCount, time);
    if (sequential != null) {
      sequential.updatePartitionCount(partitionCount);
    }
  }

  /** Takes what the leader knows about the copies of this source in other regions. */
  public void applyDirective(SourceDirective directive) {
    updatePartitionCount(directive.partitionCount());
    try {
      requireNonNull(shared).applyDirective(directive);
    } catch (IOException exception) {
      throw PositionErrors.createFailure(context, exception);
    }
  }

  /** Checkpoints deliver the limits that end a pause. */
  @Override
  public boolean needsSnapshot() {
    return partitionAwaitsSnapshot
        || gaps.awaitsAcknowledgment()
        || (wallClock != null && wallClock.needsSnapshot())
        || (shared != null && shared.needsSnapshot())
        || (sequential != null && sequential.needsSnapshot())
        || alignment.needsLimits(time);
  }

  @Override
  public long getOutputTime() {
    return time;
  }

  @Override
  public void updateFrontier(Frontier frontier) {
    partitions.forEach(
        partition ->
            frontier.lowerOffset(
                partition.origin,
                storedJumps.hasRestoredRuns() ? 0 : partition.findFrontierOffset()));
    emitter.spilled.updateFrontier(frontier);
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    positions.writeSnapshot(snapshot, time);
    if (!defersJumpCheck) {
      ImposedTimes.writeTimes(partitions, snapshot);
    }
    snapshotPartitionCount = partitions.size();
    if (partitionAwaitsSnapshot) {
      partitionAwaitsSnapshot = false;
      context.wakeUp().run();
    }
    deferral.handleSnapshot();
    if (trace != null) {
      trace.recordSnapshot(snapshot.getCheckpointId());
    }
    storedJumps.writeRuns(partitions, snapshot);
    emitter.spilled.writeSnapshot(snapshot);
    floor.writeSnapshot(snapshot);
    gaps.writeSnapshot(snapshot);
    if (wallClock != null) {
      wallClock.writeSnapshot(snapshot);
    }
    if (sequential != null) {

      sequential.writeSnapshot(snapshot);
    }
    if (shared != null) {
      shared.writeSnapshot(snapshot);
    }
  }

  @Override
  public void handleCommit(long checkpointId) {
    positions.acknowledgeCheckpoint(checkpointId);
  }

  @Override
  public @Nullable String getStallCause() {
    String cause = reader.getStallCause();
    if (!cause.isEmpty()) {
      return cause;
    }
    return wallClock == null ? null : wallClock.getStallCause();
  }

  @Override
  public void close() {

    emitter.spilled.releaseBlobs();
    reader.close();
  }

  /** Call it once for each checkpoint. */
  public BacklogLimits reportBacklogLimit() {
    long backlogTime = Times.END;
    long nowNanos = context.scheduler().getNanoTime();
    boolean paused = alignment.mustPause(time);
    for (SourcePartition partition : partitions) {
      if (!partition.finished
          && partition.logTime != Times.UNKNOWN
          && partition.logTime < backlogTime
          && reader.hasUnreadRecords(partition.index)
          && (paused || BacklogAlignment.isProgressing(partition.measureSilenceMillis(nowNanos)))) {
        backlogTime = partition.logTime;
      }
    }
    BacklogLimits limits =
        alignment.reportLimit(backlogTime, time, getMaxLogTime(), getRecordCount());
    return sequential == null
        ? limits
        : new BacklogLimits(
            limits.limitBySource(),
            Map.of(context.vertex().id(), sequential.getOwnTime()),
            BufferWaits.NONE);
  }

  public void applyBacklogLimits(BacklogLimits limits) {
    alignment.applyLimits(limits);
    if (sequential != null) {
      sequential.setSharedTime(
          limits.maxTimeBySource().getOrDefault(context.vertex().id(), Times.UNKNOWN));
    }
  }

  /** Returns the gaps that the joins have not acknowledged. */
  public List<VersionGap> listAnnouncedGaps() {
    return gaps.listAnnouncedGaps();
  }

  /** Takes the announcements in the trigger of {@code checkpointId}. */
  public void applyAnnouncements(long checkpointId, GapAnnouncements announcements) {
    if (gaps.applyAnnouncements(checkpointId, announcements)) {
      updateTime();
    }
  }

  public void setPartitionLead(Duration lead) {
    alignment.setPartitionLead(lead.toMillis());
    reader.setPartitionLead(lead);
  }

  public void setFetchInterval(Duration interval) {
    reader.setFetchInterval(interval);
  }

  /** Returns a number that changes whenever a partition's offset advances. */
  public long sumOffsets() {
    long sum = 0;
    for (SourcePartition partition : partitions) {
      sum += partition.nextOffset;
    }
    return sum;
  }

  public long getValueCount() {
    return emitter.getValueCount();
  }

  public Map<String, Long> getRejectCounts() {
    return emitter.getRejectCounts();
  }

  public long getRecordCount() {
    return emitter.getRecordCount();
  }

  public long getMaxLogTime() {
    return partitions.stream().mapToLong(partition -> partition.logTime).max().orElseThrow();
  }

  /**
   * Returns the highest log time of a partition that is being read at its end and waits for no
   * other, or {@link Times#UNKNOWN}.
   */
  public long findLiveLogTime() {
    long liveTime = Times.UNKNOWN;
    long nowNanos = context.scheduler().getNanoTime();
    for (SourcePartition partition : partitions) {
      if (!alignsPartitions
          && !partition.finished
          && !reader.hasUnreadRecords(partition.index)
          && BacklogAlignment.isProgressing(partition.measureSilenceMillis(nowNanos))) {
        liveTime = Math.max(liveTime, partition.logTime);
      }
    }
    return liveTime;
  }

  public long getLag() {
    return reader.getLag();
  }

  public long getReadableLag() {
    return reader.getReadableLag();
  }

  public List<AttemptReport.PartitionReport> createPartitionReports() {
    Map<Integer, Long> lags = reader.getPartitionLags();
    long nowNanos = context.scheduler().getNanoTime();
    return partitions.stream()
        .map(
            partition ->
                new AttemptReport.PartitionReport(
                    partition.index,
                    partition.nextOffset,
                    partition.finished ? Times.END : partition.logTime,
                    partition.measureSilenceMillis(nowNanos),
                    partition.jumps.findMaxLead(),
                    eventTime.kind() == EventTime.Kind.UNDECLARED
                        ? Times.END
                        : partition.jumps.getMinJumpTime(),
                    lags.get(partition.index)))
        .toList();
  }

  /** Returns the log time of the slowest unfinished partition, or that of an earlier gap. */
  public long findMinLogTime() {
    long minimum = gaps.findTimeLimit();
    for (SourcePartition partition : partitions) {
      minimum = partition.finished ? minimum : Math.min(minimum, partition.logTime);
    }
    return minimum;
  }

  private SourceReader<Object> createReader(Operation.Read<Object> read) {
    SourceReader<Object> created =
        read.source()
            .createReader(
                context.createConnectorContext().withReplicaZone(findReplicaZone()),
                context.wakeUp());
    if (!alignsPartitions) {
      created.requestFairReads();
    }
    if (feedsVersions) {
      created.requestGapReports(gaps.listOpenGaps());
    }
    return created;
  }

  /** A frontier that keeps changing would refill the channels that a marker waits for. */
  private void advanceWallClock(WallClockObserver observer, boolean hasMore) {
    if (context.signals().isDraining() || emitter.spilled.hasDecidedRecords()) {
      return;
    }
    if (time == Times.END) {
      observer.finishLog();
    } else {
      observer.advanceTime(!hasMore && getMaxLogTime() <= leadLimit);
    }
  }

  private void updateTime() {
    gaps.closeGaps();
    if (!emitter.spilled.hasDecidedRecords()) {
      long confirmedTime =
          eventTime.fixedPartitions() ? Times.END : discovery.confirmTime(time, findMinLogTime());
      // The confirmation can add partitions, which start at the previous time.
      time = Math.min(confirmedTime, findMinLogTime());
    }
    if (fusedOperator != null) {
      // Also empties the join's batch, which no snapshot contains.
      fusedOperator.advanceTime(0, time);
    }
    if (trace != null) {
      trace.recordPartitions(partitions);
    }
  }

  /** A declared region reads the leaders, since a follower gets each record later. */
  private String findReplicaZone() {
    Deployment deployment = context.deployment();
    if (deployment.job().region().isDeclared()) {
      return "";
    }
    Placement placement = deployment.placement();
    int vertexIndex = deployment.plan().findVertex(context.vertex().id());
    return placement
        .workers()
        .get(placement.getWorkerIndex(vertexIndex, context.getTaskIndex()))
        .zone();
  }

  private SourcePartition getPartition(int partition) {
    return partitions.get(partition / parallelism);
  }
}
