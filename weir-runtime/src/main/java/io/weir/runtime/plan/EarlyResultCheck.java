package io.weir.runtime.plan;

import io.weir.api.Windows;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;

/** Refuses early results that nothing would replace, or that would never be due. */
final class EarlyResultCheck {
  /** Each window that can be corrected is a namespace, and so takes heap on each task. */
  private static final int MAX_WINDOW_COUNT = 10_000;

  private EarlyResultCheck() {}

  /** Throws an IllegalArgumentException that names the change which the graph needs. */
  static void checkGraph(PhysicalGraph graph) {
    for (PhysicalGraph.Edge edge : graph.getEdges()) {
      Node producer = graph.getVertices().get(edge.sourceVertex()).head();
      if (producer.operation() instanceof Operation.AggregateWindows<?, ?, ?> aggregate
          && aggregate.early() != null) {
        checkConsumer(producer, edge.consumer());
        checkLateness(
            producer,
            aggregate.windows(),
            aggregate.early().delayMillis(),
            graph.getInputProperties(producer, 0).latenessMillis());
      }
    }
  }

  private static void checkConsumer(Node window, Node consumer) {
    if (!(consumer.operation() instanceof Operation.Write<?> write)) {
      throw new IllegalArgumentException(
          "operator %s would take each early result of operator %s as a further record: give it the final results of a second operator, by calling process with another id on the same aggregate"
              .formatted(consumer.name(), window.name()));
    }
    if (!write.sink().isKeyed()) {
      throw new IllegalArgumentException(
          "sink %s has no key, so it could publish an early result of operator %s after the final one: give the sink a key, or write the results of process to it"
              .formatted(consumer.name(), window.name()));
    }
  }

  private static void checkLateness(
      Node window, Windows windows, long delayMillis, long latenessMillis) {
    if (delayMillis >= latenessMillis) {
      throw new IllegalArgumentException(
          "operator %s would emit no early result, since delayMillis=%d is not below latenessMillis=%d of its input: lower the delay, raise the source's lateness, or use process. The results of a window have no lateness"
              .formatted(window.name(), delayMillis, latenessMillis));
    }
    if (windows instanceof Windows.Tumbling(long sizeMillis)
        && latenessMillis / sizeMillis > MAX_WINDOW_COUNT) {
      throw new IllegalArgumentException(
          "operator %s has early results, and latenessMillis=%d keeps more than %d of its windows of sizeMillis=%d open: use longer windows or a lower lateness"
              .formatted(window.name(), latenessMillis, MAX_WINDOW_COUNT, sizeMillis));
    }
  }
}
