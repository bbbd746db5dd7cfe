package io.weir.runtime.operator.keyed;

import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.Codec;
import io.weir.api.state.StateSpec;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.operator.TimestampFloor;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a process function on records and timers. */
public final class ProcessOperator extends TimerOperator {
  private static final String SECTION = "process";

  /** Far enough above {@link Times#UNKNOWN}, the first watermark, for all windows of a result. */
  private static final long MIN_RESULT_TIMESTAMP = Long.MIN_VALUE / 2;

  /** The stored form. */
  record State(long outputTime) {}

  private final KeyedSetup setup;
  private final ProcessFunction<Object, Object, Object> function;
  private final Codec<Object> valueCodec;
  private final FunctionContext functionContext;
  private final TimestampFloor floor;
  private final @Nullable VersionPositions versionPositions;
  private final boolean sorted;
  private final boolean rootsRecordPaths;
  private final Scheduler scheduler;
  private final @Nullable WallClockTimers wallClockTimers;
  private final RecentTimestamps recentTimestamps;
  private final TimerQueue.Handler wallClockHandler = new WallClockHandler();

  /**
   * {@code versionPositions} is null unless stateful results become versions of a join. If {@code
   * sorted}, records arrive in log time order, and the results of timers keep that order.
   * Wall-clock timers wait for the frontier that {@code unprocessedInput} returns.
   */
  public ProcessOperator(
      KeyedSetup setup,
      Operation.ProcessKeys<Object, Object, Object> process,
      @Nullable VersionPositions versionPositions,
      boolean sorted,
      Supplier<Frontier> unprocessedInput) {
    super(setup);
    this.setup = setup;
    scheduler = setup.context().scheduler();
    if (PhysicalGraph.hasWallClockTimers(setup.node())) {
      wallClockTimers = new WallClockTimers(setup.context(), setup.store(), unprocessedInput);
    } else {
      wallClockTimers = null;
      WallClockTimers.dropTimers(setup.context(), setup.store());
    }
    recentTimestamps = new RecentTimestamps(setup.context().restored());
    this.versionPositions = versionPositions;
    this.sorted = sorted;
    rootsRecordPaths = !sorted && PhysicalGraph.isStatefulProcess(setup.node());
    function = process.function();
    valueCodec = setup.createValueCodec(0);
    functionContext = new FunctionContext(setup, process.states());
    outputTime =
        setup.context().restored().readSections(SECTION, State.class).stream()
            .mapToLong(section -> section.value().outputTime())
            .min()
            .orElse(setup.context().restored().getDownstreamWatermarks().getMinLogTime());
    long storedTime = outputTime;
    outputTime =
        setup.context().discardsStoredTime()
            ? Times.UNKNOWN
            : Math.min(
                outputTime,
                Times.addMillis(setup.findTimeResets().limitWatermark(Times.END), latenessMillis));
    floor = TimestampFloor.restoreFloor(setup.context(), outputTime, latenessMillis);
    if (versionPositions != null) {
      versionPositions.restoreState(setup, outputTime, outputTime < storedTime);
    }
  }

  /** A timer that is set behind the watermark follows all sorted records of its log time. */
  @Override
  protected boolean mustFireTimers() {
    return timers.hasDueTimers() && (!sorted || outputTime < inputTime);
  }

  /** After an update has raised the lateness, the stored watermark is ahead of the input's. */
  @Override
  protected long getTimerEndTime() {
    return sorted ? Times.subtractMillis(inputTime, latenessMillis) : Times.END;
  }

  @Override
  public boolean acceptsInput(int port) {
    return !signals.isBlocked()
        && super.acceptsInput(port)
        && (wallClockTimers == null
            || outputTime == Times.END
            || !wallClockTimers.queue.hasDueTimers());
  }

  /** No result may follow the end of the output, so the remaining wall-clock timers never fire. */
  @Override
  public boolean runPendingWork() {
    return super.runPendingWork()
        || (wallClockTimers != null
            && outputTime != Times.END
            && wallClockTimers.fireTimers(wallClockHandler));
  }

  @Override
  public boolean needsSnapshot() {
    return wallClockTimers != null && outputTime != Times.END && wallClockTimers.needsSnapshot();
  }

  @Override
  protected boolean prefetchRecordState(long timestamp, long[] keyHashes, int count) {
    return functionContext.prefetchState(keyHashes, count);
  }

  @Override
  protected boolean processRecord(StateKey key, ByteReader value) {
    if (wallClockTimers != null && outputTime == Times.UNKNOWN) {
      recentTimestamps.addTimestamp(current.timestamp);
    }
    if (rootsRecordPaths && current.origin == Origins.NONE) {
      // The function takes its input in arrival order, which the input's paths can contradict.
      setup.startResultPath(key);
    }
    functionContext.setKey(key);
    if (versionPositions != null) {
      versionPositions.startCall(key);
    }
    function.processRecord(valueCodec.readValue(value), functionContext);

    return !signals.mustYield();
  }

  @Override
  public void prefetchTimerState(long timestamp, long[] keyHashes, int count) {
    functionContext.prefetchMemory(keyHashes, count);
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    super.writeSnapshot(snapshot);
    if (wallClockTimers != null) {
      wallClockTimers.writeSnapshot(snapshot);
      recentTimestamps.writeSnapshot(snapshot, outputTime);
    }
    floor.writeSnapshot(snapshot);
    if (versionPositions != null) {
      versionPositions.writeSnapshot(snapshot, outputTime);
    }
    snapshot.putSection(SECTION, State.class, new State(outputTime));
  }

  @Override
  public void handleTimer(StateKey key, long timestamp) {
    startTimerCall(key, timestamp);
    function.handleTimer(timestamp, functionContext);
  }

  /** Results carry {@code timestamp}, or the watermark already announced if that is later. */
  private void startTimerCall(StateKey key, long timestamp) {
    long resultTimestamp =
        Math.max(
            Math.max(timestamp, MIN_RESULT_TIMESTAMP),
            Times.subtractMillis(Math.min(outputTime, Times.END - 1), latenessMillis));
    // The floor must not raise the log time, or the results of later records would precede these.
    current.setDerived(
        Math.max(resultTimestamp, floor.minTimestamp()),
        Times.addMillis(resultTimestamp, latenessMillis));
    setup.startResultPath(key);
    if (sorted) {
      outputTime = Math.max(outputTime, Math.min(current.logTime, inputTime - 1));
    }
    functionContext.setKey(key);
    if (versionPositions != null) {
      versionPositions.startCall(key);
    }
  }

  @Override
  protected void updateOutputTime() {
    long time =
        timers.hasDueTimers()
            ? Math.min(
                inputTime,
                Math.min(Times.addMillis(timers.getMinDueTime(), latenessMillis), Times.END - 1))
            : inputTime;
    outputTime = Math.max(outputTime, time);
  }

  private final class WallClockHandler implements TimerQueue.Handler {
    @Override
    public void prefetchTimerState(long epochMillis, long[] keyHashes, int count) {
      functionContext.prefetchMemory(keyHashes, count);
    }

    @Override
    public void handleTimer(StateKey key, long epochMillis) {
      startTimerCall(
          key,
          outputTime == Times.UNKNOWN
              ? recentTimestamps.findMinTimestamp(epochMillis)
              : Times.UNKNOWN);
      function.handleWallClockTimer(epochMillis, functionContext);
    }
  }

  private final class FunctionContext extends KeyedEmitter
      implements ProcessContext<Object, Object> {
    FunctionContext(KeyedSetup setup, List<StateSpec> specs) {
      super(setup.context(), setup.node(), specs, setup.store(), setup.targets());
    }

    @Override
    public long getWatermark() {
      return timers.getWatermark();
    }

    @Override
    public void registerTimer(long timestamp) {
      timers.registerTimer(getKeyBytes(), timestamp);
    }

    @Override
    public void deleteTimer(long timestamp) {
      timers.deleteTimer(getKeyBytes(), timestamp);
    }

    @Override
    public long getWallClockTime() {
      return wallClockTimers == null ? scheduler.getEpochMillis() : wallClockTimers.getTime();
    }

    @Override
    public void registerWallClockTimer(long epochMillis) {
      getWallClockQueue().registerTimer(getKeyBytes(), epochMillis);
    }

    @Override
    public void deleteWallClockTimer(long epochMillis) {
      getWallClockQueue().deleteTimer(getKeyBytes(), epochMillis);
    }

    private TimerQueue getWallClockQueue() {
      if (wallClockTimers == null) {
        throw new IllegalStateException(
            "function "
                + getOperatorName()
                + " uses a wall-clock timer, but does not override handleWallClockTimer");
      }
      return wallClockTimers.queue;
    }
  }
}
