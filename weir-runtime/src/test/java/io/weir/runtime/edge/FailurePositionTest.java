package io.weir.runtime.edge;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A failure on a window's edge names a record that causes it, before a snapshot can store it. */
final class FailurePositionTest {
  private static final int ORIGIN = Origins.createOrigin(1, 0);
  private static final int RECORD_COUNT = 600;

  record Name(String text) {}

  record Path(List<String> segments) {}

  private OutputEdge edge;
  private CurrentRecord record;

  static IntStream listSeeds() {
    return IntStream.range(0, 36);
  }

  /** A list is mutable, so it bypasses the cache. Half of the seeds repeat the key. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void namesARecordWithAnOversizedKey(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    switch (seed % 3) {
      case 0 -> createEdge(String.class, text -> text);
      case 1 -> createEdge(Name.class, Name::new);
      default -> createEdge(Path.class, text -> new Path(List.of(text)));
    }
    int firstOffset = 1 + random.nextInt(RECORD_COUNT - 2);
    int lastOffset = firstOffset + seed % 2;
    assertThatThrownBy(
            () -> {
              for (int offset = 0; offset < RECORD_COUNT; offset++) {
                boolean oversized = offset >= firstOffset && offset <= lastOffset;
                addRecord(offset, oversized ? "x".repeat(40_000) : "k" + random.nextInt(100), 1);
              }
              prepareSnapshot();
            })
        .hasStackTraceContaining("exceeds the limit of 32768");
    assertThat(record.getOffset()).isBetween((long) firstOffset, (long) lastOffset);
  }

  /** The keys exceed the cache's slots, so the overflow is in the cache or in the combiner. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void namesTheRecordThatOverflowsASum(int seed) {
    createEdge(String.class, text -> text);
    int keyCount = 3000;
    int faultyOffset = keyCount + new Random(seed * 0x9E3779B97F4A7C15L).nextInt(keyCount);
    assertThatThrownBy(
            () -> {
              for (int offset = 0; offset < 2 * keyCount; offset++) {
                addRecord(
                    offset,
                    "meter-" + offset % keyCount,
                    offset == faultyOffset ? Long.MAX_VALUE : 10);
              }
              prepareSnapshot();
            })
        .hasStackTraceContaining("ArithmeticException");
    assertThat(record.getOffset()).isEqualTo(faultyOffset);
  }

  @Test
  void namesNoRecordOfAMergedEntry() {
    createEdge(String.class, text -> text);
    addRecord(0, "key", 100);
    prepareSnapshot();
    addRecord(1, "key", 10);
    addRecord(2, "key", Long.MAX_VALUE - 50);
    addRecord(3, "other", 10);
    assertThatThrownBy(() -> edge.prepareSnapshot(false))
        .hasStackTraceContaining("ArithmeticException");
    assertThat(record.origin).isEqualTo(Origins.NONE);
  }

  /** The window's task names the position in the record's header. */
  @Test
  void sendsAnUncombinedEntryWithItsOwnPosition() {
    createEdge(String.class, text -> text);
    int offset = 0;
    for (var windowEdge = (WindowEdge) edge; windowEdge.isCombining(); ) {
      for (int count = 0; count < 100; count++, offset++) {
        addRecord(offset, "k" + offset, 1);
      }
      edge.prepareSnapshot(true);
    }
    OutputChannel channel = edge.channels[0];
    channel.flushBatch(0);
    addRecord(offset, "first", 1);
    addRecord(offset + 1, "second", 1);
    edge.prepareSnapshot(false);
    int firstRecordStart = Frames.BODY + Long.BYTES + Integer.BYTES;
    assertThat(Records.getInputOffset(channel.getBatch().getArray(), firstRecordStart))
        .isEqualTo(offset);
  }

  private void addRecord(int offset, String key, long amount) {
    record.origin = ORIGIN;
    record.offset = offset;
    edge.getInput().accept(key + " " + amount);
  }

  /** A marker arrives between records. */
  private void prepareSnapshot() {
    record.setDerived(0, 0);
    edge.prepareSnapshot(false);
  }

  private <K> void createEdge(Class<K> keyType, Function<String, K> createKey) {
    Job job =
        (graph, _) -> {
          SourceStream<String> lines =
              graph.readFrom(
                  "source",
                  TestTasks.createSource(),
                  EventTime.withinLogTime(_ -> 0L, Duration.ZERO, Duration.ZERO));
          lines.getRejects().discard();
          lines
              .keyBy(keyType, line -> createKey.apply(line.substring(0, line.indexOf(' '))))
              .window(Windows.tumbling(Duration.ofDays(1)))
              .aggregate(
                  Aggregation.<String>sum(
                      line -> Long.parseLong(line.substring(line.indexOf(' ') + 1))))
              .<String>process("sum", String.class, (_, sum, context) -> context.emit("" + sum))
              .writeTo("sink", TestTasks.createSink());
        };
    Scheduler scheduler = createStub(Scheduler.class, Map.of("getNanoTime", 0L));
    EdgeSetup setup = TestTasks.createSetup(job, 0, null, scheduler, 16 << 20).createEdgeSetup(0);
    record = setup.context().record();
    edge =
        OutputEdge.createEdge(
            setup, createStub(OutputEdge.ProgressSource.class, Map.of("getTime", 0L)));
  }
}
