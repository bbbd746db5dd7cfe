package io.weir.cluster;

import io.weir.api.Counter;
import io.weir.api.Graph;
import io.weir.api.Histogram;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import java.nio.file.Path;

/** Copies orders, with a counter and a histogram. It fails at a negative amount. */
public final class MeteredJob implements Job {
  record Order(int cents) {}

  record Reject(String detail) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Path directory = Path.of(parameters.getString("directory"));
    Counter orderCount = graph.createCounter("orders");
    Histogram cents = graph.createHistogram("cents", 10, 100);
    FileFormat<Order> format = FileFormat.ofCsv(Order.class);
    SourceStream<Order> orders =
        graph.readFrom("orders", FileSource.followFiles(directory.resolve("orders.csv"), format));
    orders
        .getRejects()
        .map(Reject.class, reject -> new Reject(reject.detail()))
        .writeTo(
            "rejects", FileSink.of(directory.resolve("output"), FileFormat.ofCsv(Reject.class)));
    orders
        .keyBy(Integer.class, Order::cents)
        .<Order>process(
            "copy",
            Order.class,
            (order, context) -> {
              if (order.cents() < 0) {
                throw new ArithmeticException("cents=" + order.cents() + " is negative");
              }
              orderCount.increment();
              cents.recordValue(order.cents());
              context.emit(order);
            })
        .writeTo("copies", FileSink.of(directory.resolve("output"), format));
  }
}
