package io.weir.protocol.job;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The entries among a vertex's {@link JobPlan.StateSchema}s that describe how to interpret what it
 * retains. Plans of earlier releases lack them, so they do not distinguish one plan's tasks from
 * another's.
 */
public final class Retention {
  /** Every source has it: the schema of the records that it can hold at a time jump, or nothing. */
  public static final String HELD_RECORDS = "held-records";

  /** The headers that a sink's chunks have had, oldest first, in Base64. */
  public static final String CHUNK_HEADERS = "chunk-headers";

  /** Marks a vertex that holds its input to sort it by log time. */
  public static final String SORTED_INPUT = "sorted-input";

  /** Marks a vertex with a reorder buffer. */
  public static final String REORDERED_INPUT = "reordered-input";

  /** Marks a vertex that receives stamps, and may have the value {@link #MERGED_PATHS}. */
  public static final String STAMPS = "stamps";

  /** Marks a temporal join that receives the results of a stateful function without stamps. */
  public static final String UNSTAMPED_RESULTS = "unstamped-results";

  /**
   * In a region with a temporal join, a partition's records reach one operator on several paths.
   * Only their stamps then order the records in the join and those in the reorder buffers.
   */
  public static final String MERGED_PATHS = "merged-paths";

  /** The rules of the time zone of a vertex with calendar windows, in Base64. */
  public static final String ZONE_RULES = "zone-rules";

  /** Precedes the name of a state: the declared defaults that its stored values depend on. */
  public static final String DEFAULTS_PREFIX = "defaults/";

  /** Precedes the id of a keyed operator or sink: the producer, output and port of each input. */
  public static final String INPUTS_PREFIX = "inputs:";

  /** Precedes the id of an operator in which records can wait while all channels are empty. */
  public static final String WAITING_RECORDS_PREFIX = "waiting-records:";

  /** Precedes the name of a keyed operator's input: the fingerprint of its key function. */
  public static final String KEY_FUNCTION_PREFIX = "key-function:";

  /** Marks a function with event-time timers. */
  public static final String EVENT_TIME_TIMERS = "event-time-timers";

  private static final String LAYOUT = "retention";

  private Retention() {}

  public static JobPlan.StateSchema createEntry(String name, List<String> values) {
    return new JobPlan.StateSchema(name, LAYOUT, values);
  }

  public static boolean isEntry(JobPlan.StateSchema schema) {
    return schema.layout().equals(LAYOUT);
  }

  /** Returns the values of the entry {@code name}, or null. */
  public static @Nullable List<String> findValues(JobPlan.Vertex vertex, String name) {
    return vertex.states().stream()
        .filter(schema -> isEntry(schema) && schema.name().equals(name))
        .map(JobPlan.StateSchema::valueSchemas)
        .findFirst()
        .orElse(null);
  }

  /** Returns the values of an entry of the vertex {@code vertexId}, or none if either is absent. */
  public static List<String> listValues(JobPlan plan, String vertexId, String name) {
    int index = plan.findVertex(vertexId);
    List<String> values = index < 0 ? null : findValues(plan.vertices().get(index), name);
    return values == null ? List.of() : values;
  }

  /** Returns false for a plan of an earlier release. */
  public static boolean hasEntries(JobPlan plan) {
    return plan.vertices().stream().anyMatch(vertex -> findValues(vertex, HELD_RECORDS) != null);
  }

  /** Returns true if {@code plan} has keyed operators, and a release up to 0.4.0 has made it. */
  public static boolean lacksFunctionEntries(JobPlan plan) {
    return plan.operators().stream().anyMatch(OperatorDescription.Keyed.class::isInstance)
        && plan.equals(removeFunctionEntries(plan));
  }

  /** Returns {@code plan} without the entries that describe key functions and timers. */
  static JobPlan removeFunctionEntries(JobPlan plan) {
    return plan.withVertices(
        plan.vertices().stream()
            .map(
                vertex ->
                    vertex.withStates(
                        vertex.states().stream()
                            .filter(schema -> !describesFunction(schema))
                            .toList()))
            .toList());
  }

  private static boolean describesFunction(JobPlan.StateSchema schema) {
    return isEntry(schema)
        && (schema.name().startsWith(KEY_FUNCTION_PREFIX)
            || schema.name().equals(EVENT_TIME_TIMERS));
  }

  /** Returns the operators with state in the vertices that receive stamps. */
  public static Set<String> listStampedIds(JobPlan plan) {
    return plan.vertices().stream()
        .filter(vertex -> findValues(vertex, STAMPS) != null)
        .flatMap(vertex -> vertex.listOperatorIds().stream())
        .collect(Collectors.toSet());
  }

  public static boolean hasMergedPaths(JobPlan plan) {
    return plan.vertices().stream()
        .anyMatch(vertex -> List.of(MERGED_PATHS).equals(findValues(vertex, STAMPS)));
  }

  /**
   * Returns false if {@code plan} would put encoded records of {@code earlier} under a new header.
   */
  static boolean keepsChunkHeaders(JobPlan plan, JobPlan earlier) {
    return earlier.vertices().stream()
        .allMatch(
            vertex -> {
              List<String> headers = findValues(vertex, CHUNK_HEADERS);
              List<String> next = listValues(plan, vertex.id(), CHUNK_HEADERS);
              return headers == null || next.isEmpty() || headers.equals(next);
            });
  }

  /** Returns {@code vertex} as an earlier release stores it. */
  public static JobPlan.Vertex removeEntries(JobPlan.Vertex vertex) {
    return vertex.withStates(vertex.states().stream().filter(schema -> !isEntry(schema)).toList());
  }
}
