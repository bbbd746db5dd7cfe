package com.example;

import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** Sums each shop's orders per minute. */
public final class RevenueJob implements Job {
  record Order(Instant time, String shop, long cents) {}

  record Revenue(Instant minute, String shop, long cents) {}

  record Reject(String reason, String detail) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Path input = Path.of(parameters.getString("input"));
    Path output = Path.of(parameters.getString("output"));

    SourceStream<Order> orders =
        graph.readFrom(
            "orders",
            FileSource.followFiles(input, FileFormat.ofCsv(Order.class)),
            // Orders are sparse, so a gap of up to 5 minutes advances the time at once.
            EventTime.<Order>withBoundedDisorder(
                    order -> order.time().toEpochMilli(), Duration.ofSeconds(5))
                .withMaxJump(Duration.ofMinutes(5)));
    orders
        .getRejects()
        .map(Reject.class, reject -> new Reject(reject.reason().name(), reject.detail()))
        .writeTo("rejects", FileSink.of(output, FileFormat.ofCsv(Reject.class)));
    orders
        .keyBy(String.class, Order::shop)
        .window(Windows.tumbling(Duration.ofMinutes(1)))
        .aggregate(Long.class, (order, _) -> order.cents(), Long::sum)
        .process(
            "sum",
            Revenue.class,
            (window, cents, context) -> {
              Instant minute = Instant.ofEpochMilli(window.start());
              context.emit(new Revenue(minute, context.getKey(), cents));
            })
        .writeTo("revenue", FileSink.of(output, FileFormat.ofCsv(Revenue.class)));
  }
}
