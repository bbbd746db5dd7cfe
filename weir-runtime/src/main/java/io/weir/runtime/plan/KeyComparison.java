package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.upgrade.FunctionRules;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Compares the key functions of an update with those of the running code on {@link InputSamples}.
 * Only the new code reads the records, and the former maps and filters take only those with another
 * key, since the update may replace code that a record ends. An instance refers to no class of
 * either JAR.
 */
public final class KeyComparison {
  private final Map<String, String> parameters;
  private final Map<String, InputSamples> samplesByInputName = new HashMap<>();

  /** Samples the inputs of {@code graph} that keep state of {@code previousPlan}. Blocks. */
  public KeyComparison(PhysicalGraph graph, JobSpec job, JobPlan plan, JobPlan previousPlan)
      throws IOException {
    parameters = job.parameters();
    var rules = new FunctionRules(previousPlan, new UpdateRefusals(parameters));
    for (int index = 0; index < plan.vertices().size(); index++) {
      for (Node node : graph.getVertices().get(index).nodes()) {
        for (int port = 0; port < countPorts(node); port++) {
          String inputName = StateCatalog.getInputName(node, port);
          if (!UpdateCheck.CHANGED_KEY.isDisabled(parameters, node.name())
              && rules.isComparableOnRecords(plan.vertices().get(index), inputName)) {
            samplesByInputName.put(inputName, InputSamples.readSamples(node, port, previousPlan));
          }
        }
      }
    }
  }

  public boolean hasSamples() {
    return !samplesByInputName.values().stream().allMatch(InputSamples::isEmpty);
  }

  /** Returns why the update must not continue the state of {@code previousGraph}, or "". */
  public String findRefusal(PhysicalGraph previousGraph) {
    var refusals = new UpdateRefusals(parameters);
    for (Node node : previousGraph.getLogicalGraph().nodes()) {
      for (int port = 0; port < countPorts(node); port++) {
        String inputName = StateCatalog.getInputName(node, port);
        if (samplesByInputName.get(inputName) instanceof InputSamples samples
            && samples.contradictsKey(node, port)) {
          refusals.addFailure(
              UpdateCheck.CHANGED_KEY,
              node.name(),
              "the key function of %s gives one of the first records of its input another key than before, so a key would take over the state of another or lose its own: keep that function, or start empty under a new id"
                  .formatted(inputName));
        }
      }
    }
    return Objects.requireNonNullElse(refusals.findMessage(), "");
  }

  private static int countPorts(Node node) {
    return node.inputs().isEmpty() ? 0 : PhysicalGraph.countPorts(node);
  }
}
