package io.weir.runtime.plan;

import io.weir.api.EventTime;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.codec.Codecs;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one source treats time jumps, tombstones and backlogs, given its consumers.
 *
 * @param holdsJumpRecords true if the records of a time jump wait for its decision. A temporal join
 *     needs their final log time; other operators use only their timestamps.
 * @param keepsLogTimeOrder true if the log times of a partition's records must not decrease,
 *     because a function takes them in log time order
 * @param feedsVersions true if its records become versions, which take effect at their log time
 * @param deletionEdges the indexes of the edges into temporal joins that tombstones travel on
 * @param deletesKeys true if some region has such edges
 */
public record SourceRules(
    long maxJumpMillis,
    boolean holdsJumpRecords,
    boolean keepsLogTimeOrder,
    boolean feedsVersions,
    boolean detectsTombstones,
    List<Integer> deletionEdges,
    boolean deletesKeys,
    SourceAlignment alignment) {

  /** Throws an IllegalArgumentException if {@code source} cannot follow the rules. */
  public static SourceRules deriveRules(PhysicalGraph graph, Node source) {
    var read = (Operation.Read<?>) source.operation();
    EventTime<?> eventTime = read.eventTime();
    List<PhysicalGraph> regions = graph.listRegionGraphs();
    KeyDecoder<?> keyDecoder = read.source().getKeyDecoder();
    if (keyDecoder != null && eventTime.tombstonesAsHeartbeats()) {
      throw new IllegalArgumentException(
          "source %s has both a key decoder and withTombstonesAsHeartbeats()"
              .formatted(source.name()));
    }
    return new SourceRules(
        selectMaxJumpMillis(read),
        findTypeError(read.source().getRecordType()) == null
            && regions.stream().anyMatch(region -> holdsJumpRecords(region, source)),
        regions.stream().anyMatch(region -> feedsSortedFunction(region, source)),
        regions.stream().anyMatch(region -> feedsJoin(region, source, 1)),
        !eventTime.tombstonesAsHeartbeats(),
        keyDecoder == null ? List.of() : findDeletionEdges(graph, source, keyDecoder),
        keyDecoder != null
            && regions.stream()
                .anyMatch(region -> !findDeletionEdges(region, source, keyDecoder).isEmpty()),
        SourceAlignment.deriveAlignment(graph, source));
  }

  /** Refuses a source whose records a checkpoint would have to store, and cannot. */
  static void checkRecordTypes(PhysicalGraph graph) {
    for (Node source : graph.getLogicalGraph().nodes()) {
      if (source.operation() instanceof Operation.Read<?> read
          && holdsJumpRecords(graph, source)
          && findTypeError(read.source().getRecordType()) instanceof String typeError) {
        throw new IllegalArgumentException(
            "source %s feeds a temporal join or a sorted operator, so checkpoints store its records during a time jump: %s. Decode to a supported type, or use EventTime.withoutJumpConfirmation()"
                .formatted(source.name(), typeError));
      }
    }
  }

  /** Records without any time cannot jump, and would never confirm a partition's first time. */
  private static long selectMaxJumpMillis(Operation.Read<?> read) {
    EventTime<?> eventTime = read.eventTime();
    if (eventTime.kind() == EventTime.Kind.UNDECLARED && !read.source().hasTimestamps()) {
      return Long.MAX_VALUE;
    }
    return eventTime.maxJumpMillis() == 0
        ? EventTime.DEFAULT_MAX_JUMP.toMillis()
        : eventTime.maxJumpMillis();
  }

  private static boolean holdsJumpRecords(PhysicalGraph graph, Node source) {
    return selectMaxJumpMillis((Operation.Read<?>) source.operation()) != Long.MAX_VALUE
        && (feedsJoin(graph, source, 0)
            || feedsJoin(graph, source, 1)
            || feedsSortedFunction(graph, source));
  }

  private static boolean feedsJoin(PhysicalGraph graph, Node source, int port) {
    return graph.getLogicalGraph().nodes().stream()
        .filter(node -> node.operation() instanceof Operation.TemporalJoin)
        .anyMatch(join -> receivesLogTimes(join, port, source));
  }

  private static boolean feedsSortedFunction(PhysicalGraph graph, Node source) {
    Set<String> sortedNames = VersionOrder.findSortedOperators(graph);
    return graph.getLogicalGraph().nodes().stream()
        .filter(node -> sortedNames.contains(node.name()))
        .filter(node -> !(node.operation() instanceof Operation.TemporalJoin))
        .anyMatch(node -> receivesLogTimes(node, 0, source));
  }

  /**
   * Returns true if the log times of the source's records reach {@code port}. A window replaces
   * them.
   */
  private static boolean receivesLogTimes(Node node, int port, Node source) {
    BiPredicate<Node, Input> passesLogTime =
        (consumer, input) ->
            consumer.operation() instanceof Operation.IntervalJoin
                || (input.port() == 0 && !(consumer.operation() instanceof Operation.Combining));
    return UpstreamSources.listOperators(node, port, passesLogTime).stream()
        .anyMatch(producer -> producer.name().equals(source.name()));
  }

  /** Returns the reason why a checkpoint cannot store {@code recordType}, or null. */
  static @Nullable String findTypeError(Class<?> recordType) {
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
