package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Job;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A broadcast join collects records for its lookups only up to a number of bytes. */
final class BroadcastJoinBatchTest {
  private static final int LARGE_LENGTH = 100_000;

  private static final AtomicInteger DECODED_COUNT = new AtomicInteger();

  record CountedVersion(int key) {
    CountedVersion {
      DECODED_COUNT.incrementAndGet();
    }
  }

  @Test
  void decodesOneUncachedVersionAtATime() {
    int keyCount = 1000;
    Job job =
        OperatorUpdateTest.createJob(
            graph ->
                readSources(graph, "left")
                    .flatMap(
                        Integer.class,
                        (_, output) -> IntStream.range(0, keyCount).forEach(output::emit))
                    .keyBy(Integer.class, key -> key)
                    .<CountedVersion, String>joinBroadcast(
                        "join",
                        readSources(graph, "right")
                            .map(
                                CountedVersion.class,
                                text -> new CountedVersion(Integer.parseInt(text)))
                            .keyBy(Integer.class, CountedVersion::key),
                        String.class,
                        (_, _, output) -> output.emit("" + DECODED_COUNT.getAndSet(0))));
    try (var driver = new JobTestDriver(job, Map.of())) {
      IntStream.range(0, keyCount).forEach(key -> driver.pipeInputAt("right", 0, 1000, "" + key));
      driver.advanceLogTime("right", 10_000);
      assertThat(driver.readOutput("output", String.class)).isEmpty();
      DECODED_COUNT.set(0);
      driver.pipeInputAt("left", 0, 2000, "record");
      driver.finishInput();

      assertThat(driver.readOutput("output", String.class)).hasSize(keyCount).containsOnly("1");
    }
  }

  @Test
  void holdsOneLargeRecordAfterManySmallOnes() {
    var heldCount = new AtomicInteger();
    var maxHeldCount = new AtomicInteger();
    Job job =
        OperatorUpdateTest.createJob(
            graph ->
                readSources(graph, "left")
                    .flatMap(
                        String.class,
                        (_, output) -> {
                          for (int index = 0; index < 1000; index++) {
                            output.emit("x");
                          }
                          for (int index = 0; index < 200; index++) {
                            maxHeldCount.accumulateAndGet(heldCount.incrementAndGet(), Math::max);
                            output.emit("x".repeat(LARGE_LENGTH));
                          }
                        })
                    .keyBy(Integer.class, _ -> 0)
                    .<String, String>joinBroadcast(
                        "join",
                        readSources(graph, "right").keyBy(Integer.class, _ -> 0),
                        String.class,
                        (text, version, output) -> {
                          if (text.length() == LARGE_LENGTH) {
                            heldCount.decrementAndGet();
                            output.emit("" + version);
                          }
                        }));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("right", 0, 1000, "version");
      driver.advanceLogTime("right", 10_000);
      assertThat(driver.readOutput("output", String.class)).isEmpty();
      driver.pipeInputAt("left", 0, 2000, "record");
      driver.finishInput();

      assertThat(driver.readOutput("output", String.class)).hasSize(200).containsOnly("version");
      assertThat(maxHeldCount).hasValue(1);
    }
  }
}
