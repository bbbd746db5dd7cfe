package io.weir.runtime.upgrade;

import static io.weir.runtime.upgrade.StateDeclaration.ANY_OPERATOR;
import static io.weir.runtime.upgrade.StateDeclaration.DROPPED_LAYOUT;
import static io.weir.runtime.upgrade.StateDeclaration.SETTING_PREFIX;
import static io.weir.runtime.upgrade.StateDeclaration.STATE_PREFIX;

import io.weir.codec.AddedComponents;
import io.weir.codec.Codecs;
import io.weir.codec.RemovedComponents;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobPlan.StateSchema;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Retention;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.record.VersionedCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the layouts and types of stored values, and extends their schema histories. */
public final class StateRules {
  private final List<JobPlan.Vertex> previousVertices;
  private final List<JobPlan.Edge> previousEdges;

  private final UpdateRefusals refusals;

  public StateRules(@Nullable JobPlan previous, UpdateRefusals refusals) {
    previousVertices = previous == null ? List.of() : previous.vertices();
    previousEdges = previous == null ? List.of() : previous.edges();

    this.refusals = refusals;
  }

  /** Returns the schemas of the vertex {@code vertexId}, with the histories of the earlier plan. */
  public List<StateSchema> continueSchemas(String vertexId, List<StateDeclaration> declarations) {
    List<StateSchema> previous = listSchemas(previousVertices, vertexId);
    var schemas = new ArrayList<StateSchema>();
    for (StateDeclaration declaration : declarations) {
      // A temporal join's state follows it between its own vertex and that of a source.
      StateSchema stored =
          findSchema(
              Stream.concat(previous.stream(), streamJoinSchemas()).toList(), declaration.name());
      schemas.add(continueSchema(vertexId, declaration, stored));
    }
    for (StateSchema old : previous) {
      if (old.name().startsWith(STATE_PREFIX) && findSchema(schemas, old.name()) == null) {
        schemas.add(new StateSchema(old.name(), DROPPED_LAYOUT, old.valueSchemas()));
      } else if (old.name().startsWith(SETTING_PREFIX) && findSchema(schemas, old.name()) == null) {
        schemas.add(old);
      }
    }
    return schemas;
  }

  /**
   * Refuses {@code vertices} that lack state of the earlier plan.
   *
   * @param jobOperators those of all regions, which may hold that state instead
   */
  public void checkNothingDropped(
      List<JobPlan.Vertex> vertices, List<OperatorDescription> jobOperators) {
    Set<String> jobIds =
        jobOperators.stream().map(OperatorDescription::id).collect(Collectors.toSet());
    // The records behind a join that becomes a broadcast join are in order without a buffer.
    boolean fusesJoin =
        jobOperators.stream()
            .anyMatch(
                operator ->
                    operator instanceof OperatorDescription.Keyed keyed
                        && !keyed.id().equals(keyed.vertexId())
                        && !listSchemas(previousVertices, keyed.id()).isEmpty());
    for (JobPlan.Vertex old : previousVertices) {
      List<StateSchema> current = listSchemas(vertices, old.id());
      for (StateSchema schema : old.states()) {
        StateSchema kept = findSchema(current, schema.name());
        boolean moved =
            jobIds.contains(
                current.isEmpty() && schema.findJoinId() == null ? old.id() : schema.findJoinId());
        boolean unneeded = fusesJoin && schema.name().equals(StateDeclaration.REORDER_BUFFER);
        if (!moved
            && !unneeded
            && !isDropped(schema)
            && !Retention.isEntry(schema)
            && (kept == null || isDropped(kept))) {
          String ownerId = schema.getOwnerId(old.id());
          refusals.addFailure(
              UpdateCheck.DROPPED_STATE,
              ownerId,
              "the job would lose %s of operator %s: keep the id"
                  .formatted(schema.name(), ownerId));
        }
      }
    }
  }

  public static @Nullable StateSchema findSchema(List<StateSchema> schemas, String name) {
    return schemas.stream().filter(schema -> schema.name().equals(name)).findFirst().orElse(null);
  }

  private Stream<StateSchema> streamJoinSchemas() {
    return previousVertices.stream()
        .flatMap(vertex -> vertex.states().stream())
        .filter(schema -> schema.findJoinId() != null);
  }

  private StateSchema continueSchema(
      String vertexId, StateDeclaration declaration, @Nullable StateSchema previous) {
    String ownerId = previous == null ? vertexId : previous.getOwnerId(vertexId);
    var history = new ArrayList<String>();
    if (previous != null) {
      checkRestorable(ownerId, previous, declaration);
      history.addAll(previous.valueSchemas());
    }
    String schema = Codecs.getSchema(declaration.type());
    if (history.isEmpty()) {
      history.add(schema);
    } else if (!history.getLast().equals(schema)) {
      String lastSchema = history.getLast();
      if (hasStoredValues(vertexId, declaration)) {
        String subject = declaration.name() + " of operator " + ownerId;
        checkRemovedComponents(ownerId, subject, lastSchema, declaration.type());
        if (declaration.isDerivedFromInput()) {
          checkAddedComponents(ownerId, subject, lastSchema, declaration.type());
        }
      }
      // A history of format version 1 has no marks for the components that it has lost.
      history.replaceAll(old -> RemovedComponents.findRemoved(old, lastSchema).markedSchema());
      history.replaceAll(old -> RemovedComponents.findRemoved(old, schema).markedSchema());
      history.add(schema);
    }
    if (history.size() > VersionedCodec.MAX_SCHEMA_COUNT) {
      throw createRefusal(
          ownerId,
          declaration,
          "its type has changed more than " + (VersionedCodec.MAX_SCHEMA_COUNT - 1) + " times");
    }
    return new StateSchema(declaration.name(), declaration.layout(), history);
  }

  void checkRemovedComponents(String ownerId, String subject, String storedSchema, Class<?> type) {
    List<String> removed =
        RemovedComponents.findRemoved(storedSchema, Codecs.getSchema(type)).paths();
    if (!removed.isEmpty()) {
      refusals.addFailure(
          UpdateCheck.DROPPED_COMPONENTS,
          ownerId,
          "the job would lose the components %s of %s: keep their names"
              .formatted(removed, subject));
    }
  }

  void checkAddedComponents(String ownerId, String subject, String storedSchema, Class<?> type) {
    List<String> added = AddedComponents.findWithoutDefault(storedSchema, type);
    if (!added.isEmpty()) {
      refusals.addFailure(
          UpdateCheck.ADDED_COMPONENTS,
          ownerId,
          "the stored values of %s lack the components %s, so results would take them as zero, null or empty: declare their value with @DefaultFor"
              .formatted(subject, added));
    }
  }

  /** A change of type starts from a checkpoint with empty channels. */
  boolean hasStoredValues(String vertexId, StateDeclaration declaration) {
    return declaration.retained()
        || followsKeyedOperator(vertexId)
        || findSchema(listSchemas(previousVertices, vertexId), Retention.SORTED_INPUT) != null
        || findSchema(listSchemas(previousVertices, vertexId), StateDeclaration.REORDER_BUFFER)
            != null;
  }

  /** Such an operator may hold its input to restore the order of each key's updates. */
  private boolean followsKeyedOperator(String vertexId) {
    return previousEdges.stream()
        .anyMatch(
            edge ->
                previousVertices.get(edge.targetVertex()).id().equals(vertexId)
                    && previousVertices.get(edge.sourceVertex()).kind()
                        == JobPlan.VertexKind.KEYED);
  }

  private static void checkRestorable(
      String ownerId, StateSchema previous, StateDeclaration declaration) {
    if (isDropped(previous)) {
      throw new IllegalArgumentException(
          "cannot restore %s of operator %s: an earlier update dropped it, so choose another name"
              .formatted(declaration.name(), ownerId));
    }
    if (!matchesLayout(previous.layout(), declaration.layout())) {
      throw createRefusal(
          ownerId,
          declaration,
          "it changed from " + previous.layout() + " to " + declaration.layout());
    }
    for (String storedSchema : previous.valueSchemas()) {
      String incompatibility = Codecs.findIncompatibility(storedSchema, declaration.type());
      if (incompatibility != null) {
        throw createRefusal(ownerId, declaration, incompatibility);
      }
    }
  }

  private static IllegalArgumentException createRefusal(
      String ownerId, StateDeclaration declaration, String cause) {
    return new IllegalArgumentException(
        "cannot restore %s of operator %s: %s. Undo that change, or start empty under a new operator id or state name with %s"
            .formatted(
                declaration.name(),
                ownerId,
                cause,
                UpdateCheck.DROPPED_STATE.formatOption(ownerId)));
  }

  private static List<StateSchema> listSchemas(List<JobPlan.Vertex> vertices, String vertexId) {
    return vertices.stream()
        .filter(vertex -> vertex.id().equals(vertexId))
        .flatMap(vertex -> vertex.states().stream())
        .toList();
  }

  private static boolean isDropped(StateSchema schema) {
    return schema.layout().equals(DROPPED_LAYOUT);
  }

  private static boolean matchesLayout(String stored, String current) {
    return stored.startsWith(ANY_OPERATOR)
        ? current.endsWith(stored.substring(ANY_OPERATOR.length()))
        : current.equals(stored);
  }
}
