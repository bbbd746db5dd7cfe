package io.weir.runtime.upgrade;

import io.weir.codec.AddedComponents;
import io.weir.codec.Codecs;
import io.weir.codec.RemovedComponents;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobPlan.StateSchema;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.RuntimeParameters;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks a graph against the {@link Retention} entries of the earlier plan, and continues them. */
public final class RetentionRules {
  private final JobPlan previous;
  private final Map<String, String> parameters;
  private final StateRules stateRules;

  public RetentionRules(@Nullable JobPlan previous, Map<String, String> parameters) {
    this.previous = previous == null ? new JobPlan(List.of(), List.of(), 0) : previous;
    this.parameters = parameters;
    stateRules = new StateRules(previous, parameters);
  }

  /**
   * Returns why held records of {@code storedSchema} cannot become values of {@code recordType}
   * under the job's {@code parameters}, or null.
   */
  public static @Nullable String findHeldRecordLoss(
      String storedSchema, Class<?> recordType, Map<String, String> parameters) {
    String incompatibility = Codecs.findIncompatibility(storedSchema, recordType);
    if (incompatibility != null) {
      return "cannot be read, since " + incompatibility + ". Undo that change";
    }
    List<String> removed =
        RemovedComponents.findRemoved(storedSchema, Codecs.getSchema(recordType)).paths();
    if (!removed.isEmpty()
        && !StateRules.isAllowed(parameters, RuntimeParameters.ALLOW_DROPPED_STATE)) {
      return "would lose the components %s. Pass --allow-dropped-state".formatted(removed);
    }
    List<String> added = AddedComponents.findWithoutDefault(storedSchema, recordType);
    if (!added.isEmpty()
        && !StateRules.isAllowed(parameters, RuntimeParameters.ALLOW_PARTIAL_RESULTS)) {
      return "lack the components %s, so results would take them as zero, null or empty. Declare their value with @DefaultFor, pass --allow-partial-results"
          .formatted(added);
    }
    return null;
  }

  /** {@code holdsRecords} is true if the source will hold its records at a time jump. */
  public StateSchema continueHeldRecords(
      String sourceId, Class<?> recordType, boolean holdsRecords) {
    for (String stored : Retention.listValues(previous, sourceId, Retention.HELD_RECORDS)) {
      String loss = findHeldRecordLoss(stored, recordType, parameters);
      if (loss != null) {
        throw new IllegalArgumentException(
            "the records that source %s may hold at a time jump %s, or first release them by an update to EventTime.withoutJumpConfirmation()"
                .formatted(sourceId, loss));
      }
    }
    return Retention.createEntry(
        Retention.HELD_RECORDS, holdsRecords ? List.of(Codecs.getSchema(recordType)) : List.of());
  }

  public StateSchema continueChunkHeaders(String sinkId, byte[] header) {
    var headers = new ArrayList<>(Retention.listValues(previous, sinkId, Retention.CHUNK_HEADERS));
    String text = Base64.getEncoder().encodeToString(header);
    if (headers.isEmpty() || !headers.getLast().equals(text)) {
      headers.add(text);
    }
    return Retention.createEntry(Retention.CHUNK_HEADERS, headers);
  }

  /**
   * Returns the declared defaults that the values of {@code schema} depend on. A stored value takes
   * them at each read until it is written again, so they must not change.
   */
  public List<String> continueDefaults(
      String vertexId, StateDeclaration declaration, StateSchema schema) {
    var defaults = new LinkedHashSet<AddedComponents.Default>();
    schema
        .valueSchemas()
        .forEach(stored -> defaults.addAll(AddedComponents.listAdded(stored, declaration.type())));
    // The state of a temporal join can come from another vertex.
    List<String> changedPaths =
        previous.vertices().stream()
            .filter(vertex -> vertex.id().equals(vertexId) || schema.findJoinId() != null)
            .filter(vertex -> stateRules.hasStoredValues(vertex.id(), declaration))
            .flatMap(
                vertex ->
                    Retention.listValues(
                        previous, vertex.id(), Retention.DEFAULTS_PREFIX + declaration.name())
                        .stream())
            .map(AddedComponents.Default::parseText)
            .filter(stored -> stored.conflictsWith(schema.valueSchemas(), declaration.type()))
            .map(AddedComponents.Default::path)
            .distinct()
            .toList();
    if (!changedPaths.isEmpty()
        && !StateRules.isAllowed(parameters, RuntimeParameters.ALLOW_PARTIAL_RESULTS)) {
      throw new IllegalArgumentException(
          "stored values of %s of operator %s may still lack the components %s, whose @DefaultFor has changed or is missing: keep it, or pass --allow-partial-results"
              .formatted(declaration.name(), vertexId, changedPaths));
    }
    return defaults.stream()
        .filter(AddedComponents.Default::isDeclared)
        .map(AddedComponents.Default::formatText)
        .toList();
  }
}
