package io.weir.runtime.edge;

import static io.weir.runtime.TestTasks.createStub;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.WindowedStream;
import io.weir.api.Windows;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.channel.Frames;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The key cache and the combiner of a window's edge hold a bounded number of bytes together. */
final class HeldAccumulatorsTest {
  private static final int MEMORY_BYTES = 256 * 1024;

  /** The combiner has the memory of the job's three tasks, and the cache half of that. */
  private static final int MAX_HELD_BYTES = 5 * MEMORY_BYTES;

  private static final int MAX_LENGTH = 20_000;

  /** Short records first enable the cache, and let the combiner's batches grow. */
  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,true", "3,true", "4,true", "5,true", "0,false", "2,false"})
  void sendsLargeAccumulatorsThatFollowSmallOnes(int seed, boolean isKeyed) {
    var random = new Random(seed);
    OutputEdge edge = createEdge(isKeyed);
    int keyCount = seed % 2 == 0 ? 100 : 100_000;
    for (int index = 0; index < 1000 * seed + 1; index++) {
      edge.getInput().accept(random.nextInt(100) + " ");
    }
    long addedBytes = 0;
    for (int index = 0; index < 1000; index++) {
      // The channel counts its bytes after compression.
      var bytes = new byte[random.nextInt(MAX_LENGTH)];
      random.nextBytes(bytes);
      var content = new String(bytes, ISO_8859_1);
      edge.getInput().accept(random.nextInt(keyCount) + " " + content);
      addedBytes += content.length();
      assertThat(addedBytes - edge.estimateOutputBytes())
          .as("held bytes")
          .isLessThan(MAX_HELD_BYTES);
    }
  }

  private static OutputEdge createEdge(boolean isKeyed) {
    Job job =
        (graph, _) -> {
          SourceStream<String> lines =
              graph.readFrom(
                  "source",
                  TestTasks.createSource(),
                  EventTime.withinLogTime(_ -> 0L, Duration.ZERO, Duration.ZERO));
          lines.getRejects().discard();
          var windows = Windows.tumbling(Duration.ofDays(1));
          WindowedStream<?, String> windowed =
              isKeyed
                  ? lines
                      .keyBy(String.class, line -> line.substring(0, line.indexOf(' ')))
                      .window(windows)
                  : lines.windowAll(windows);
          windowed
              .aggregate(Aggregation.reduce(String.class, String::concat))
              .<String>process("joined", String.class, (_, text, context) -> context.emit(text))
              .writeTo("sink", TestTasks.createSink());
        };
    Scheduler scheduler = createStub(Scheduler.class, Map.of("getNanoTime", 0L));
    OutputEdge edge =
        OutputEdge.createEdge(
            TestTasks.createSetup(job, 0, null, scheduler, MEMORY_BYTES).createEdgeSetup(0),
            createStub(OutputEdge.ProgressSource.class, Map.of("getTime", 0L)));
    edge.channels[0].acceptGrant(
        Frames.createGrant(new ChannelId(1, 1, 0, 0, 0), Long.MAX_VALUE, 1 << 30));
    return edge;
  }
}
