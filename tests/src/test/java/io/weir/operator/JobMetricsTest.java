package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Counter;
import io.weir.api.Graph;
import io.weir.api.Histogram;
import io.weir.api.Job;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.testing.job.JobTestDriver;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class JobMetricsTest {
  record Order(double cents) {}

  private static final FileFormat<Order> FORMAT = FileFormat.ofCsv(Order.class);

  /** Two vertices use the counter, and the second has three tasks. */
  private static final Job JOB =
      (graph, _) -> {
        Counter calls = graph.createCounter("calls");
        Histogram cents = graph.createHistogram("cents", 10, 100);
        graph
            .readFrom("orders", FileSource.followFiles(Path.of("unused"), FORMAT))
            .filter(
                _ -> {
                  calls.increment();
                  return true;
                })
            .keyBy(String.class, Order::toString)
            .<Order>process(
                "record",
                Order.class,
                (order, context) -> {
                  calls.add(10);
                  cents.recordValue(order.cents());
                  context.emit(order);
                })
            .writeTo("output", FileSink.of(Path.of("unused"), FORMAT));
        graph.setParallelism("record", 3);
      };

  @Test
  void sumsAllTasks() {
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      assertThat(driver.readCounter("calls")).isZero();
      assertThat(driver.readHistogram("cents")).containsExactly(0L, 0L, 0L);
      for (double cents : new double[] {-1, 10, 10.5, 100, 101, Double.NaN}) {
        driver.pipeInput("orders", new Order(cents));
      }
      assertThat(driver.readCounter("calls")).isEqualTo(66);
      assertThat(driver.readHistogram("cents")).containsExactly(2L, 2L, 1L);
      assertThatThrownBy(() -> driver.readCounter("cents"))
          .hasMessage("name=cents is not one of the counters [calls]");

      driver.updateJob(JOB, Map.of());
      driver.pipeInput("orders", new Order(1));
      assertThat(driver.readCounter("calls")).isEqualTo(11);
    }
  }

  @Test
  void findsTheBucketOfEachValue() {
    var random = new Random(1);
    for (int boundCount = 1; boundCount <= 32; boundCount++) {
      // The negation makes a bound of -0.0, which 0.0 does not exceed.
      double[] bounds =
          random
              .ints(-20, 20)
              .distinct()
              .limit(boundCount)
              .mapToDouble(bound -> -(double) bound)
              .sorted()
              .toArray();
      var graph = new Graph();
      Histogram histogram = graph.createHistogram("a", bounds);
      var expected = new long[boundCount + 1];
      for (int half = -44; half <= 44; half++) {
        double value = half / 2.0;
        histogram.recordValue(value);
        expected[(int) Arrays.stream(bounds).filter(bound -> bound < value).count()]++;
      }
      assertThat(graph.toLogicalGraph().metrics().getFirst().get().counts())
          .isEqualTo(Arrays.stream(expected).boxed().toList());
    }
  }

  @Test
  void refusesInvalidDeclarations() {
    var graph = new Graph();
    Counter counter = graph.createCounter("a");
    assertThatThrownBy(() -> counter.add(-1)).hasMessageContaining("amount=-1 of counter a");
    assertThatThrownBy(() -> graph.createHistogram("a", 1)).hasMessageContaining("used twice");
    assertThatThrownBy(() -> graph.createCounter("A b")).hasMessageContaining("does not match");
    for (double[] bounds : new double[][] {{}, {1, 1}, {2, 1}, {Double.NaN}, new double[33]}) {
      assertThatThrownBy(() -> graph.createHistogram("b", bounds))
          .hasMessageContaining("of histogram b must be 1 to 32 finite, increasing numbers");
    }
    assertThatThrownBy(
            () -> IntStream.range(0, 100).forEach(index -> graph.createCounter("c" + index)))
        .hasMessageContaining("name=c99 exceeds the limit");
  }
}
