package io.weir.runtime.plan;

import io.weir.api.EventTime;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.codec.Codecs;
import io.weir.runtime.record.Origins;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one source treats time jumps, tombstones and backlogs, given its consumers.
 *
 * @param holdsJumpRecords true if the records of a time jump wait for its decision. A temporal join
 *     needs their final log time; other operators use only their timestamps.
 * @param keepsLogTimeOrder true if the log times of a partition's records must not decrease,
 *     because an operator derives their offset order from them
 * @param deletionEdges the indexes of the edges into temporal joins that tombstones travel on
 * @param deletesKeys true if some region has such edges
 * @param alignmentGroup see {@link SourceGroups}
 */
public record SourceRules(
    long maxJumpMillis,
    boolean holdsJumpRecords,
    boolean keepsLogTimeOrder,
    boolean detectsTombstones,
    List<Integer> deletionEdges,
    boolean deletesKeys,
    int alignmentGroup) {

  /** Throws an IllegalArgumentException if {@code source} cannot follow the rules. */
  public static SourceRules deriveRules(PhysicalGraph graph, Node source) {
    var read = (Operation.Read<?>) source.operation();
    EventTime<?> eventTime = read.eventTime();
    long maxJumpMillis =
        eventTime.maxJumpMillis() == 0
            ? EventTime.DEFAULT_MAX_JUMP.toMillis()
            : eventTime.maxJumpMillis();
    List<PhysicalGraph> regions =
        maxJumpMillis == Long.MAX_VALUE ? List.of() : graph.listRegionGraphs();
    String typeError = regions.isEmpty() ? null : findTypeError(read.source().getRecordType());
    boolean holdsJumpRecords =
        typeError == null
            && regions.stream().anyMatch(region -> feedsWaitingOperator(region, source, _ -> true));
    boolean keepsLogTimeOrder =
        regions.stream()
            .anyMatch(
                region ->
                    feedsWaitingOperator(region, source, node -> needsLogTimeOrder(region, node)));
    KeyDecoder<?> keyDecoder = read.source().getKeyDecoder();
    if (keyDecoder != null && eventTime.tombstonesAsHeartbeats()) {
      throw new IllegalArgumentException(
          "source %s has both a key decoder and withTombstonesAsHeartbeats()"
              .formatted(source.name()));
    }
    return new SourceRules(
        maxJumpMillis,
        holdsJumpRecords,
        keepsLogTimeOrder,
        !eventTime.tombstonesAsHeartbeats(),
        keyDecoder == null ? List.of() : findDeletionEdges(graph, source, keyDecoder),
        keyDecoder != null
            && graph.listRegionGraphs().stream()
                .anyMatch(region -> !findDeletionEdges(region, source, keyDecoder).isEmpty()),
        SourceGroups.findGroup(graph, source));
  }

  /** Refuses a source whose records a checkpoint would have to store, and cannot. */
  static void checkRecordTypes(PhysicalGraph graph) {
    for (Node source : graph.getLogicalGraph().nodes()) {
      if (source.operation() instanceof Operation.Read<?> read
          && read.eventTime().maxJumpMillis() != Long.MAX_VALUE
          && feedsJoin(graph, source)
          && findTypeError(read.source().getRecordType()) instanceof String typeError) {
        throw new IllegalArgumentException(
            "source %s feeds a temporal join, so checkpoints store its records during a time jump: %s. Decode to a supported type, or use EventTime.withoutJumpConfirmation()"
                .formatted(source.name(), typeError));
      }
    }
  }

  /**
   * A join restores each key's offset order on any route. A stateful function does so only directly
   * behind its sources, with or without {@code inSourceOrder()}, and only for records with offsets.
   */
  private static boolean needsLogTimeOrder(PhysicalGraph graph, Node node) {
    StreamProperties input = graph.getInputProperties(node, 0);
    return !(node.operation() instanceof Operation.TemporalJoin)
        && (input.needsReordering()
            || (PhysicalGraph.requestsOffsetOrder(node)
                && input.updates() != StreamProperties.Updates.NONE));
  }

  private static boolean feedsJoin(PhysicalGraph graph, Node source) {
    return graph.getLogicalGraph().nodes().stream()
        .filter(node -> node.operation() instanceof Operation.TemporalJoin)
        .anyMatch(join -> receivesRecords(graph, join, source));
  }

  private static boolean receivesRecords(PhysicalGraph graph, Node join, Node source) {
    int code = Origins.computeSourceCode(source.name());
    return IntStream.of(0, 1)
        .anyMatch(port -> graph.getInputProperties(join, port).sourceCodes().contains(code));
  }

  /**
   * Returns true if the log times of the source's records reach an operator that {@code filter}
   * accepts and in which records wait for their log time. Only a window replaces them.
   */
  private static boolean feedsWaitingOperator(
      PhysicalGraph graph, Node source, Predicate<Node> filter) {
    Set<String> sortedNames = VersionOrder.findSortedOperators(graph);
    BiPredicate<Node, Input> passesLogTime =
        (consumer, input) ->
            consumer.operation() instanceof Operation.IntervalJoin
                || (input.port() == 0 && !(consumer.operation() instanceof Operation.Combining));
    return graph.getLogicalGraph().nodes().stream()
        .filter(
            node ->
                node.operation() instanceof Operation.TemporalJoin
                    || sortedNames.contains(node.name()))
        .filter(filter)
        .flatMap(
            node ->
                Stream.of(0, 1)
                    .flatMap(
                        port -> UpstreamSources.listOperators(node, port, passesLogTime).stream()))
        .anyMatch(node -> node.name().equals(source.name()));
  }

  /** Returns the reason why a checkpoint cannot store {@code recordType}, or null. */
  private static @Nullable String findTypeError(Class<?> recordType) {
    try {
      var _ = Codecs.getSchema(recordType);
      return null;
    } catch (IllegalArgumentException exception) {
      return String.valueOf(exception.getMessage());
    }
  }

  private static List<Integer> findDeletionEdges(
      PhysicalGraph graph, Node source, KeyDecoder<?> keyDecoder) {
    List<PhysicalGraph.Edge> edges = graph.getEdges();
    List<Integer> indexes =
        IntStream.range(0, edges.size())
            .filter(
                index -> edges.get(index).consumer().operation() instanceof Operation.TemporalJoin)
            .filter(index -> edges.get(index).input().port() == 1)
            .filter(index -> carriesRecords(edges.get(index).input(), source))
            .boxed()
            .toList();
    indexes.forEach(index -> checkDeletionEdge(graph, edges.get(index), source, keyDecoder));
    return indexes;
  }

  private static void checkDeletionEdge(
      PhysicalGraph graph, PhysicalGraph.Edge edge, Node source, KeyDecoder<?> keyDecoder) {
    Node producer = graph.getVertices().get(edge.sourceVertex()).head();
    if (!producer.name().equals(source.name())) {
      throw new IllegalArgumentException(
          "the tombstones of source %s cannot reach join %s through the keyed operator %s"
              .formatted(source.name(), edge.consumer().name(), producer.name()));
    }
    Class<?> keyType = StateCatalog.getKey(edge.consumer(), 1).type();
    if (!keyType.equals(keyDecoder.type())) {
      throw new IllegalArgumentException(
          "source %s decodes keyType=%s, but join %s has keyType=%s"
              .formatted(
                  source.name(),
                  keyDecoder.type().getName(),
                  edge.consumer().name(),
                  keyType.getName()));
    }
  }

  /** Returns true if the records of {@code input} derive one by one from accepted ones. */
  private static boolean carriesRecords(Input input, Node source) {
    Node producer = input.output().node();
    if (producer.name().equals(source.name())) {
      return !RejectedRecord.TAG.equals(input.output().tag());
    }
    return !(producer.operation() instanceof Operation.Combining)
        && producer.inputs().stream()
            .anyMatch(previous -> previous.port() == 0 && carriesRecords(previous, source));
  }
}
