package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobPlan.StateSchema;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Retention;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import java.util.ArrayList;
import java.util.List;

/** Checks that operators keep the key functions and timer handlers of the state that they keep. */
public record FunctionRules(JobPlan previous, UpdateRefusals refusals) {
  /** {@code vertex} has the entries of its functions. */
  public void checkVertex(JobPlan.Vertex vertex) {
    for (StateSchema entry : vertex.states()) {
      if (entry.name().startsWith(Retention.KEY_FUNCTION_PREFIX)) {
        checkKeyFunction(vertex, entry);
      }
    }
    int index = previous.findVertex(vertex.id());
    if (index >= 0
        && hadEventTimeTimers(previous.vertices().get(index))
        && !hasEntry(vertex, Retention.EVENT_TIME_TIMERS)) {
      refusals.addFailure(
          UpdateCheck.DROPPED_STATE,
          vertex.id(),
          "the job would lose the pending event-time timers of operator %s: keep its handleTimer"
              .formatted(vertex.id()));
    }
  }

  /**
   * Returns true if the keyed input {@code inputName} of {@code vertex} keeps its state, and its
   * previous key function can take its present records.
   */
  public boolean isComparableOnRecords(JobPlan.Vertex vertex, String inputName) {
    List<String> values = Retention.findValues(vertex, Retention.KEY_FUNCTION_PREFIX + inputName);
    return values != null
        && listStoredFingerprints(vertex, inputName).stream()
            .anyMatch(stored -> stored.acceptsRecordsOf(KeyFingerprint.parseValues(values)));
  }

  private void checkKeyFunction(JobPlan.Vertex vertex, StateSchema entry) {
    String inputName = entry.name().substring(Retention.KEY_FUNCTION_PREFIX.length());
    KeyFingerprint current = KeyFingerprint.parseValues(entry.valueSchemas());
    for (KeyFingerprint stored : listStoredFingerprints(vertex, inputName)) {
      if (stored.contradicts(current)) {
        refusals.addFailure(
            UpdateCheck.CHANGED_KEY,
            getOperatorId(inputName),
            "the key function of %s gives a record another key than before, so a key would take over the state of another (it read the components %s, and now reads %s): keep that function, or start empty under a new id"
                .formatted(inputName, stored.listReadPaths(), current.listReadPaths()));
      }
    }
  }

  /** The state of a temporal join can come from another vertex. */
  private List<KeyFingerprint> listStoredFingerprints(JobPlan.Vertex vertex, String inputName) {
    var fingerprints = new ArrayList<KeyFingerprint>();
    for (JobPlan.Vertex old : previous.vertices()) {
      List<String> values = Retention.findValues(old, Retention.KEY_FUNCTION_PREFIX + inputName);
      if (values != null && keepsKeyedState(getOperatorId(inputName), old, vertex)) {
        fingerprints.add(KeyFingerprint.parseValues(values));
      }
    }
    return fingerprints;
  }

  private static String getOperatorId(String inputName) {
    return inputName.substring(0, inputName.lastIndexOf('/'));
  }

  private boolean keepsKeyedState(String id, JobPlan.Vertex old, JobPlan.Vertex vertex) {
    return !isProcess(id)
        || vertex.states().stream()
            .filter(
                schema ->
                    schema.isDeclaredState()
                        || schema.name().equals(StateSchema.WALL_CLOCK_TIMERS)
                        || schema.name().equals(Retention.EVENT_TIME_TIMERS))
            .anyMatch(schema -> StateRules.findSchema(old.states(), schema.name()) != null);
  }

  /** A plan up to release 0.4.0 shows them if records can wait for no other reason. */
  private boolean hadEventTimeTimers(JobPlan.Vertex old) {
    StateSchema input = StateRules.findSchema(old.states(), old.id() + "/input-0");
    return hasEntry(old, Retention.EVENT_TIME_TIMERS)
        || (input != null
            && input.layout().startsWith("process ")
            && hasEntry(old, Retention.WAITING_RECORDS_PREFIX + old.id())
            && !hasEntry(old, Retention.SORTED_INPUT)
            && !hasEntry(old, Retention.REORDERED_INPUT)
            && StateRules.findSchema(old.states(), StateSchema.WALL_CLOCK_TIMERS) == null);
  }

  private boolean isProcess(String id) {
    return previous.findOperator(id) instanceof OperatorDescription.Keyed keyed
        && keyed.kind() == OperatorDescription.Kind.PROCESS;
  }

  private static boolean hasEntry(JobPlan.Vertex vertex, String name) {
    return Retention.findValues(vertex, name) != null;
  }
}
