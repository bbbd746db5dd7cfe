package io.weir.runtime.task;

import io.weir.runtime.channel.ChannelState;
import io.weir.runtime.channel.InputChannel;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.checkpoint.CheckpointSummary;
import io.weir.runtime.edge.OutputEdge;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.order.OrderedOperator;
import io.weir.runtime.pacing.Workload;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.KeyedSnapshot;
import io.weir.state.keyed.KeyedStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A task's part of the marker protocol.
 *
 * <p>From the first marker, the task aligns its inputs for a bounded time. Then it snapshots its
 * operators, forwards the marker ahead of its unsent frames, and records each input until that
 * input's marker has arrived. Aligned inputs record nothing. One checkpoint is in flight at a time.
 */
final class TaskCheckpointer {
  /**
   * A sink that reorders waits for a producer whose own alignment times out. Without that
   * producer's frontier, the checkpoint would publish nothing.
   */
  private static final int ORDERED_SINK_TIMEOUT_FACTOR = 4;

  /**
   * Any other sink waits up to this long for its last marker. An earlier snapshot would not end the
   * checkpoint sooner, and the output in flight would be stored twice and published a checkpoint
   * later.
   */
  private static final long MAX_SINK_ALIGNMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A snapshot whose inputs are still recording. */
  private record OpenSnapshot(
      SnapshotWriter writer,
      @Nullable KeyedSnapshot keyedState,
      List<ChannelState> inputs,
      long outputBytes,
      Workload load,
      boolean finished) {}

  private final TaskSetup setup;
  private final InputGate gate;
  private final OperatorChain chain;
  private final TaskPacer pacer;
  private final List<OutputChannel> outputChannels;
  private final boolean hasLogOutput;
  private final int timeoutFactor;
  private @Nullable Marker marker;
  private @Nullable OpenSnapshot openSnapshot;
  private boolean needsTimeout;
  private boolean timedOut;
  private boolean flushedClose;
  private long startedCheckpointId;

  /** The checkpoint being aligned, or 0. The timer thread reads it to skip needless wake-ups. */
  private volatile long aligningCheckpointId;

  TaskCheckpointer(TaskSetup setup, InputGate gate, OperatorChain chain, TaskPacer pacer) {

    this.pacer = pacer;
    this.setup = setup;
    this.gate = gate;
    this.chain = chain;
    this.outputChannels =
        chain.outputEdges.values().stream().flatMap(edge -> Arrays.stream(edge.channels)).toList();
    this.timeoutFactor =
        chain.sink != null && chain.operators.getLast() instanceof OrderedOperator
            ? ORDERED_SINK_TIMEOUT_FACTOR
            : 1;
    this.hasLogOutput = chain.outputEdges.values().stream().anyMatch(edge -> edge.hasLog);
    ChannelSnapshots.restoreStates(
        setup,
        ChannelSnapshots.INPUTS,
        (index, state) -> gate.getChannels().get(index).restoreState(state));
  }

  /**
   * Starts the checkpoint, unless an earlier marker has. Until the snapshot, a marker with an
   * alignment time replaces one that requires empty channels.
   */
  void acceptMarker(Marker received) {
    boolean limitsAlignment =
        received.checkpointId() == aligningCheckpointId
            && setup.context().signals().isDraining()
            && !received.requiresEmptyChannels();
    if (received.checkpointId() <= startedCheckpointId && !limitsAlignment) {
      return;
    }
    startedCheckpointId = received.checkpointId();
    marker = received;
    // A loading task consumes nothing, so waiting would not align it.
    timedOut = chain.isLoading() && !received.requiresEmptyChannels();
    aligningCheckpointId = received.checkpointId();
    setup.context().signals().setDraining(received.requiresEmptyChannels());
    needsTimeout =
        !received.requiresEmptyChannels()
            && (!gate.getChannels().isEmpty() || hasLogOutput || received.awaitsClose());
    flushedClose = false;
  }

  /**
   * Takes the steps that are possible now. Returns false if the task must do no work until its
   * output has drained. Throws a failure that a function has caught, so that no snapshot has its
   * effects.
   */
  boolean advanceCheckpoint() {
    setup.context().record().throwKeptFailure();
    Marker current = marker;
    if (current == null) {
      return true;
    }
    boolean canWork = advanceCheckpoint(current);
    // A task that is aligned at once needs no timer.
    if (needsTimeout && isAligning()) {
      scheduleTimeout(current.checkpointId(), timeoutFactor * current.alignmentNanos(), 0);
    }
    needsTimeout = false;
    return canWork;
  }

  private boolean advanceCheckpoint(Marker current) {
    if (openSnapshot == null && (timedOut || gate.isAligned())) {
      if (chain.operators.stream().anyMatch(Operator::prepareSnapshot) && !timedOut) {
        return true;
      }
      boolean awaitsClose = current.awaitsClose() && !timedOut;
      if (awaitsClose && pacer.canFireWindows()) {
        return true;
      }
      if (current.requiresEmptyChannels()) {
        flushOutputs(current);
        if (chain.isLoading() || outputChannels.stream().anyMatch(OutputChannel::hasUnsentFrames)) {
          return false;
        }
      } else if (hasLogOutput && !timedOut) {
        // A marker that overtakes an append delays its records by a whole checkpoint.
        flushOutputs(current);
        if (outputChannels.stream().anyMatch(OutputChannel::isAppending)) {
          return false;
        }
      }
      if (awaitsClose && !drainClose(current)) {
        return false;
      }
      openSnapshot = takeSnapshot(current);
    }
    // The preparation of a snapshot can call functions too.
    setup.context().record().throwKeptFailure();
    if (openSnapshot != null && gate.hasAllMarkers()) {
      finishSnapshot(openSnapshot);
    }
    return true;
  }

  /**
   * Returns true once the marker would overtake neither the time of a close nor its results, which
   * would then need another checkpoint.
   */
  private boolean drainClose(Marker current) {
    if (!flushedClose) {
      flushedClose = true;
      pacer.flushClose(current);
    }
    boolean blocked = setup.context().signals().isBlocked();
    if (blocked) {
      chain.outputEdges.values().forEach(OutputEdge::closeBundles);
    }
    return !blocked;
  }

  boolean isAligning() {
    return aligningCheckpointId != 0;
  }

  void releaseBlobs() {
    if (openSnapshot != null) {
      openSnapshot.writer().abandonSnapshot();
      openSnapshot.inputs().forEach(state -> state.frames().forEach(Blob::releaseBlob));
    }
    outputChannels.forEach(OutputChannel::releaseFrames);
    gate.getChannels().forEach(InputChannel::releaseFrames);
  }

  private void scheduleTimeout(long checkpointId, long timeoutNanos, long elapsedNanos) {
    Runnable handler = () -> handleTimeout(checkpointId, timeoutNanos, elapsedNanos + timeoutNanos);
    setup
        .context()
        .scheduler()
        .scheduleAction(
            timeoutNanos,
            () -> {
              if (aligningCheckpointId == checkpointId) {
                setup.context().taskExecutor().execute(handler);
              }
            });
  }

  private void handleTimeout(long checkpointId, long timeoutNanos, long elapsedNanos) {
    if (aligningCheckpointId != checkpointId) {
      return;
    }
    // The producers' own timeout for a close may have started after this task's.
    boolean extendsClose = marker != null && marker.awaitsClose() && elapsedNanos == timeoutNanos;
    if (chain.sink != null
        && timeoutFactor == 1
        && !gate.hasAllMarkers()
        && (elapsedNanos < MAX_SINK_ALIGNMENT_NANOS || extendsClose)) {
      scheduleTimeout(checkpointId, timeoutNanos, elapsedNanos);
    } else {
      timedOut = true;
    }
  }

  private OpenSnapshot takeSnapshot(Marker current) {
    aligningCheckpointId = 0;
    setup.context().signals().setDraining(false);
    // The markers go first, so that the next tasks do not wait for this task's snapshot.
    var outputs = new ArrayList<ChannelState>(outputChannels.size());
    chain.finishRound(current.checkpointId());
    chain.outputEdges.values().forEach(edge -> edge.sendMarkers(current, outputs));
    var writer = new SnapshotWriter(current.checkpointId(), setup.context().storage());
    RestoredState restored = setup.context().restored();
    if (chain.isLoading()) {
      restored.copyUnreadSections(writer);
    }
    long outputBytes = ChannelSnapshots.writeStates(writer, ChannelSnapshots.OUTPUTS, outputs);
    List<ChannelState> inputs =
        gate.getChannels().stream().map(InputChannel::captureState).toList();
    gate.writeSnapshot(writer, chain.getOutputWatermark());
    chain.writeSnapshot(writer);
    KeyedStore store = chain.store;
    if (store != null) {
      store.advanceTime(chain.getOutputWatermark());
    }
    KeyedSnapshot unchanged =
        chain.isLoading() ? restored.getSnapshots().getFirst().keyedState() : null;
    return new OpenSnapshot(
        writer,
        store == null ? unchanged : store.takeSnapshot(current.checkpointId()),
        inputs,
        outputBytes,
        pacer.recordSnapshot(current),
        pacer.isFinished());
  }

  private void finishSnapshot(OpenSnapshot snapshot) {
    marker = null;
    openSnapshot = null;
    gate.resetMarkers();
    SnapshotWriter writer = snapshot.writer();
    long channelBytes =
        snapshot.outputBytes()
            + ChannelSnapshots.writeStates(writer, ChannelSnapshots.INPUTS, snapshot.inputs());
    boolean finished = snapshot.finished() && channelBytes == 0;
    pacer.recordFinished(finished);
    var summary =
        CheckpointSummary.describeTask(
            finished, snapshot.load(), chain.reportLimits(), channelBytes);
    setup
        .host()
        .acceptSnapshot(
            writer.getCheckpointId(),
            writer.finishSnapshot(
                setup.vertexIndex(), setup.context().getTaskIndex(), snapshot.keyedState()),
            summary);
  }

  private void flushOutputs(Marker current) {
    chain.finishRound(current.checkpointId());
    chain.outputEdges.values().forEach(edge -> edge.flushBefore(current));
  }
}
