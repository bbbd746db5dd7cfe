package io.weir.runtime.upgrade;

import io.weir.codec.AddedComponents;
import io.weir.codec.Codecs;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobPlan.StateSchema;
import io.weir.protocol.job.Retention;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a graph against the {@link Retention} entries of the earlier plan, and continues them. */
public final class RetentionRules {
  private final JobPlan previous;
  private final UpdateRefusals refusals;
  private final StateRules stateRules;

  public RetentionRules(@Nullable JobPlan previous, UpdateRefusals refusals) {
    this.previous = previous == null ? new JobPlan(List.of(), List.of(), 0) : previous;
    this.refusals = refusals;
    stateRules = new StateRules(previous, refusals);
  }

  /** Checks that held records of {@code storedSchema} can become values of {@code recordType}. */
  public void checkHeldRecords(String sourceId, String storedSchema, Class<?> recordType) {
    String subject = "the records that source " + sourceId + " may hold at a time jump";
    String incompatibility = Codecs.findIncompatibility(storedSchema, recordType);
    if (incompatibility != null) {
      throw new IllegalArgumentException(
          "%s cannot be read, since %s. Undo that change, or first release them by an update to EventTime.withoutJumpConfirmation()"
              .formatted(subject, incompatibility));
    }
    stateRules.checkRemovedComponents(sourceId, subject, storedSchema, recordType);
    stateRules.checkAddedComponents(sourceId, subject, storedSchema, recordType);
  }

  /** {@code holdsRecords} is true if the source will hold its records at a time jump. */
  public StateSchema continueHeldRecords(
      String sourceId, Class<?> recordType, boolean holdsRecords) {
    for (String stored : Retention.listValues(previous, sourceId, Retention.HELD_RECORDS)) {
      checkHeldRecords(sourceId, stored, recordType);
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
    if (!changedPaths.isEmpty()) {
      String ownerId = schema.getOwnerId(vertexId);
      refusals.addFailure(
          UpdateCheck.CHANGED_DEFAULTS,
          ownerId,
          "stored values of %s of operator %s may still lack the components %s, whose @DefaultFor has changed or is missing: keep it"
              .formatted(declaration.name(), ownerId, changedPaths));
    }
    return defaults.stream()
        .filter(AddedComponents.Default::isDeclared)
        .map(AddedComponents.Default::formatText)
        .toList();
  }
}
