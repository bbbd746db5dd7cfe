package io.weir.runtime.upgrade;

import io.weir.api.connector.Sink;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobPlan.StateSchema;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.SinkEncoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a sink's {@link SinkEncoding} entries, and checks them against the earlier plan. */
public final class SinkRules {
  private SinkRules() {}

  /**
   * Returns the entries that have values. May block.
   *
   * @param holdsRecords true if encoded records can wait in a shard for an unbounded time
   */
  public static List<StateSchema> createEntries(
      JobPlan.Vertex vertex, Sink<?> sink, boolean holdsRecords, @Nullable JobPlan previous) {
    List<String> hash = describeHash(vertex, sink);
    if (previous != null && holdsRecords && SinkEncoding.changesHash(hash, previous, vertex.id())) {
      throw new IllegalArgumentException(
          "the key of sink %s changes from %s to %s, so new records could overtake those that its shards hold behind a join: keep the order and the types of its components, or give the sink a new id"
              .formatted(
                  vertex.id(),
                  Retention.listValues(previous, vertex.id(), SinkEncoding.HASH),
                  hash));
    }

    return Stream.of(
            Retention.createEntry(SinkEncoding.HASH, hash),
            Retention.createEntry(SinkEncoding.FIELDS, sink.listFields()),
            Retention.createEntry(SinkEncoding.FIELD_TYPES, sink.listFieldTypes()),
            Retention.createEntry(SinkEncoding.CONSTRAINTS, sink.listConstraints()),
            Retention.createEntry(
                SinkEncoding.UNTAGGED_TYPES, continueUntaggedTypes(vertex.id(), sink, previous)),
            Retention.createEntry(
                SinkEncoding.MISSING_FIELDS, fetchMissingFields(vertex.id(), sink, previous)))
        .filter(entry -> !entry.valueSchemas().isEmpty())
        .toList();
  }

  /**
   * Returns true if {@code sink} has the destination, key, constraints and fields of {@code vertex}
   * in {@code previous}, so that the destination's earlier answers apply to it.
   */
  public static boolean keepsSink(JobPlan.Vertex vertex, Sink<?> sink, JobPlan previous) {
    String id = vertex.id();
    List<String> fieldTypes = Retention.listValues(previous, id, SinkEncoding.FIELD_TYPES);
    return new OperatorDescription.Sink(id, sink.getDestination(), sink.isKeyed())
            .equals(previous.findOperator(id))
        && describeHash(vertex, sink).equals(Retention.listValues(previous, id, SinkEncoding.HASH))
        && (fieldTypes.isEmpty()
            || Set.copyOf(fieldTypes).equals(Set.copyOf(sink.listFieldTypes())))
        && sink.listConstraints()
            .equals(Retention.listValues(previous, id, SinkEncoding.CONSTRAINTS))
        && Set.copyOf(sink.listFields())
            .equals(Set.copyOf(Retention.listValues(previous, id, SinkEncoding.FIELDS)));
  }

  /** Adds {@link SinkEncoding#UNTAGGED_TYPES} to the described vertex of an earlier release. */
  public static JobPlan.Vertex markUntaggedTypes(JobPlan.Vertex vertex) {
    List<String> types = Retention.findValues(vertex, SinkEncoding.FIELD_TYPES);
    return types == null
        ? vertex
        : vertex.withStates(
            Stream.concat(
                    vertex.states().stream(),
                    Stream.of(Retention.createEntry(SinkEncoding.UNTAGGED_TYPES, types)))
                .toList());
  }

  private static List<String> continueUntaggedTypes(
      String sinkId, Sink<?> sink, @Nullable JobPlan previous) {
    if (previous == null || previous.findVertex(sinkId) < 0) {
      return List.of();
    }
    // Only unchanged code continues a plan without descriptions.
    List<String> types =
        previous.needsPreviousCode()
            ? sink.listFieldTypes()
            : Retention.listValues(previous, sinkId, SinkEncoding.UNTAGGED_TYPES);
    return sink.listFieldTypes().containsAll(types) ? types : List.of();
  }

  private static List<String> describeHash(JobPlan.Vertex vertex, Sink<?> sink) {
    return vertex.parallelism() == 1 || sink.describeHash().isEmpty()
        ? List.of()
        : List.of(sink.describeHash());
  }

  private static List<String> fetchMissingFields(
      String sinkId, Sink<?> sink, @Nullable JobPlan previous) {
    if (previous == null) {
      return List.of();
    }
    List<String> removed =
        Retention.listValues(previous, sinkId, SinkEncoding.FIELDS).stream()
            .filter(name -> !sink.listFields().contains(name))
            .toList();
    try {
      return removed.isEmpty() ? removed : sink.fetchMissingFields(removed);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }
}
