package io.weir.runtime.edge;

import static java.util.Objects.requireNonNull;

import io.weir.api.Aggregation;
import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.Placement;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.combine.Combiner;
import io.weir.runtime.combine.HotKeyCache;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.window.PaneAssigner;
import io.weir.runtime.operator.window.ZoneRulesCheck;
import io.weir.runtime.plan.StateCatalog;
import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends accumulators to the windows of their keys, combining them where that pays. */
final class WindowEdge extends OutputEdge {
  private static final long MAX_COMBINER_BYTES = 16 * 1024 * 1024;
  private static final long MAX_CACHE_BYTES = 2 * 1024 * 1024;
  private static final String SECTION_PREFIX = "combiner-";
  private static final String ZONE_SECTION_PREFIX = "zone-rules-";
  private static final ClassCopies WRITERS =
      new ClassCopies(MethodHandles.lookup(), InlinedAccumulatorWriter.class);

  private final RecordEncoder encoder;
  private final CurrentRecord record;
  private final CurrentRecord combinedRecord;
  private final AccumulatorWriter writer;
  private final @Nullable HotKeyCache cache;
  private final @Nullable Combiner combiner;

  private final long latenessMillis;

  /** The log time from the end of a window to the first calls of its functions. */
  private final long resultDelayMillis;

  private final String section;
  private final @Nullable ZoneRulesCheck zoneCheck;
  private final String zoneSection;

  /** No window that ends by this time has records in the coming snapshot's channels. */
  private long drainedTime = Times.UNKNOWN;

  /** A time that closes no pane in the combiner. */
  private long heldTime = Times.UNKNOWN;

  /** A lower bound on the log time of the records that the cache has taken since the last flush. */
  private long cacheTime;

  @SuppressWarnings("unchecked")
  WindowEdge(
      EdgeSetup setup, ProgressSource progress, Operation.AggregateWindows<?, ?, ?> operation) {
    super(setup, progress);
    var aggregation = (Aggregation<Object, Object>) operation.aggregation();
    encoder = setup.createEncoder();
    record = setup.context().record();
    combinedRecord = new CurrentRecord(record.getTaskIndex());
    var keyType = (Class<Object>) StateCatalog.getKey(setup.getEdge().consumer(), 0).type();
    List<Class<?>> calledClasses =
        List.of(
            encoder.getKeyFunction().getClass(),
            keyType,
            aggregation.createAccumulator().getClass(),
            aggregation.type());
    writer =
        (AccumulatorWriter)
            WRITERS.createInstance(calledClasses, this, record, encoder, keyType, aggregation);
    int baseEdgeIndex = setup.context().deployment().findBaseEdge(setup.edgeIndex());
    zoneSection = ZONE_SECTION_PREFIX + setup.edgeIndex();
    zoneCheck =
        ZoneRulesCheck.restoreCheck(
            operation.windows(),
            setup.getTargetVertex(),
            setup.context().restored(),
            ZONE_SECTION_PREFIX + baseEdgeIndex);
    cache =
        HotKeyCache.supportsTypes(keyType, aggregation.type())
            ? createCache(setup, keyType, aggregation, operation.windows())
            : null;
    cacheTime = cache == null ? Times.END : Times.UNKNOWN;
    combiner =
        operation.windows() instanceof Windows.Aligned
            ? new Combiner(
                aggregation,
                encoder,
                createAssigner(setup, operation.windows()),
                computeCombinerBytes(setup),
                setup.context(),
                this::writeCombined)
            : null;
    latenessMillis =
        setup.graph().getInputProperties(setup.getEdge().consumer(), 0).latenessMillis();
    resultDelayMillis =
        Math.min(
            operation.early() == null ? latenessMillis : operation.early().delayMillis(),
            latenessMillis - operation.getSpeculationLeadMillis(latenessMillis));
    section = SECTION_PREFIX + setup.edgeIndex();
    if (combiner != null) {
      combiner.flushSnapshot(setup.context().restored(), SECTION_PREFIX + baseEdgeIndex);
    }
  }

  @Override
  void writeRecord(Object value) {
    writer.writeRecord(value);
  }

  @Override
  public Consumer<Object> getInput() {
    return cache == null ? this : cache;
  }

  @Override
  public long getRecordCount() {
    return super.getRecordCount() + (cache == null ? 0 : cache.getRecordCount());
  }

  boolean isCombining() {
    return combiner != null && combiner.isCombining();
  }

  /** Requires {@link #isCombining}. */
  void combineAccumulator(Object key, Object accumulator, long heapBytes) {
    if (requireNonNull(combiner).addAccumulator(key, accumulator, heapBytes)) {
      flushCombiner();
    }
  }

  /** Takes the key of a record that was not combined. */
  void sampleKey(long keyHash) {
    if (combiner != null && combiner.sampleKey(keyHash)) {
      flushCombiner();
    }
  }

  private void flushCombiner() {
    requireNonNull(combiner).flushAccumulators();
    heldTime = super.getTime();
  }

  @Override
  void prepareSnapshot(boolean emptyChannels) {
    boolean caching = cache != null && cache.flushEntries();
    if (combiner != null) {
      long time = super.getTime();
      combiner.prepareSnapshot(
          emptyChannels ? Times.END : Times.subtractMillis(time, resultDelayMillis));
      heldTime = time;
      drainedTime = emptyChannels ? Times.subtractMillis(time, latenessMillis) : Times.UNKNOWN;
    }
    cacheTime = caching ? super.getTime() : Times.END;
  }

  @Override
  void advanceTime() {
    boolean caching = cache != null && cache.flushEntries();
    long time = super.getTime();
    if (combiner != null
        && combiner.holdsClosedPane(Times.subtractMillis(time, resultDelayMillis))) {
      combiner.flushAccumulators();
    }
    heldTime = time;
    cacheTime = caching ? time : Times.END;
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    if (combiner != null) {
      combiner.writeSnapshot(snapshot, section);
    }
    if (zoneCheck != null) {
      zoneCheck.writeSnapshot(snapshot, zoneSection, drainedTime);
    }
  }

  @Override
  long getTime() {
    return Math.min(cacheTime, isCombining() ? heldTime : super.getTime());
  }

  private PaneAssigner createAssigner(EdgeSetup setup, Windows windows) {
    return switch (windows) {
      case Windows.Aligned aligned ->
          new PaneAssigner(WindowBounds.createBounds(aligned, setup.getTargetVertex()), zoneCheck);
      case Windows.Session session -> new PaneAssigner(session.gapMillis());
    };
  }

  private HotKeyCache createCache(
      EdgeSetup setup,
      Class<Object> keyType,
      Aggregation<Object, Object> aggregation,
      Windows windows) {
    HotKeyCache.Output output =
        windows instanceof Windows.Session ? this::writeSessionPart : this::writePanePart;
    return HotKeyCache.createCache(
        new HotKeyCache.Setup(
            consumerName,
            keyType,
            encoder.getKeyFunction(),
            aggregation,
            windows,
            createAssigner(setup, windows),
            Math.min(MAX_CACHE_BYTES, computeCombinerBytes(setup) / 2),
            record,
            output,
            this));
  }

  private void writePanePart(
      Object key, Object accumulator, long firstTimestamp, long lastTimestamp) {
    long currentTimestamp = record.timestamp;
    record.timestamp = firstTimestamp;
    if (isCombining()) {
      writer.combineAccumulator(key, accumulator);
    } else {
      writer.writeAccumulator(key, accumulator);
    }
    record.timestamp = currentTimestamp;
  }

  /** The last timestamp follows the accumulator. */
  private void writeSessionPart(
      Object selectedKey, Object accumulator, long firstTimestamp, long lastTimestamp) {
    StateKey key = encoder.encodeSelectedKey(selectedKey);
    OutputChannel channel = selectChannel(key.hash);
    ByteWriter batch = channel.getBatch();
    combinedRecord.setDerived(firstTimestamp, cacheTime);
    int start = Records.startRecord(batch, combinedRecord, key.array, key.offset, key.length);
    encoder.getValueCodec().writeValue(accumulator, batch);
    batch.writeLong(lastTimestamp);
    Records.finishRecord(batch, start);
    finishRecord(channel);
  }

  private void writeCombined(long paneStart, StateKey key, ByteReader accumulator) {
    OutputChannel channel = selectChannel(key.hash);
    ByteWriter batch = channel.getBatch();
    combinedRecord.setDerived(paneStart, heldTime);
    int start = Records.startRecord(batch, combinedRecord, key.array, key.offset, key.length);
    batch.writeBytes(accumulator.getArray(), accumulator.getPosition(), accumulator.getRemaining());
    Records.finishRecord(batch, start);
    finishRecord(channel);
  }

  /** A worker's combiners share half as much heap as all its other buffers. */
  private static long computeCombinerBytes(EdgeSetup setup) {
    Placement placement = setup.context().deployment().placement();
    int workerIndex =
        placement.getWorkerIndex(setup.getEdge().sourceVertex(), setup.context().getTaskIndex());
    int[] taskCounts =
        placement.workerIndexes().stream()
            .mapToInt(indexes -> Collections.frequency(indexes, workerIndex))
            .toArray();
    int combinerCount =
        setup.graph().getEdges().stream()
            .filter(edge -> edge.consumer().operation() instanceof Operation.AggregateWindows)
            .mapToInt(edge -> taskCounts[edge.sourceVertex()])
            .sum();
    return Math.min(
        MAX_COMBINER_BYTES,
        setup.context().memoryBytes() * Arrays.stream(taskCounts).sum() / combinerCount);
  }
}
