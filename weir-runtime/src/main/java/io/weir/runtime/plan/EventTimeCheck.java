package io.weir.runtime.plan;

import io.weir.api.EventTime;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;

/** Refuses a graph in which a source lacks the timestamps that the job needs. */
public final class EventTimeCheck {
  private static final String VALUE_ADVICE =
      "EventTime.withBoundedDisorder(function, lateness) for a time in the record's value";
  private static final String NO_TIMESTAMP_ADVICE =
      VALUE_ADVICE + ", with the function row -> 0 for a table of versions that are always valid";

  private EventTimeCheck() {}

  /** Throws an IllegalArgumentException that names the source and the declaration that it needs. */
  public static void checkSources(PhysicalGraph graph) {
    for (Node node : graph.getLogicalGraph().nodes()) {
      if (node.operation() instanceof Operation.Read<?> read) {
        checkLogTimestamps(node.name(), read);
      } else if (OperatorDescriptions.dependsOnWatermark(node.operation())) {
        UpstreamSources.listTimeSources(node, 0).forEach(source -> checkDeclared(source, node));
        UpstreamSources.listTimeSources(node, 1).forEach(source -> checkDeclared(source, node));
      }
    }
  }

  private static void checkLogTimestamps(String sourceId, Operation.Read<?> read) {
    EventTime<?> eventTime = read.eventTime();
    if (!read.source().hasTimestamps()
        && eventTime.kind() != EventTime.Kind.UNDECLARED
        && !eventTime.logTimeFromValues()) {
      throw new IllegalArgumentException(
          "source %s stores no timestamps with its records, but its EventTime of kind=%s needs them. Use %s"
              .formatted(sourceId, eventTime.kind(), NO_TIMESTAMP_ADVICE));
    }
  }

  private static void checkDeclared(Node source, Node consumer) {
    var read = (Operation.Read<?>) source.operation();
    if (read.eventTime().kind() == EventTime.Kind.UNDECLARED) {
      throw new IllegalArgumentException(
          "source %s declares no EventTime, but operator %s uses event time. Pass one to readFrom: %s"
              .formatted(
                  source.name(),
                  consumer.name(),
                  read.source().hasTimestamps()
                      ? VALUE_ADVICE
                          + ", EventTime.ofRecordTimestamp(lateness) for the timestamp that the log stores with it, or EventTime.ofLogTime() if the log's order defines its time, which was the default before release 0.4.0"
                      : NO_TIMESTAMP_ADVICE));
    }
  }
}
