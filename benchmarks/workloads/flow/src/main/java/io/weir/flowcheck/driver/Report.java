package io.weir.flowcheck.driver;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The outcome of a scenario.
 *
 * @param failures the violated conditions that hold on any machine
 * @param missedTargets the violated conditions that depend on the machine's speed
 */
public record Report(
    String scenario,
    Map<String, Object> figures,
    List<String> failures,
    List<String> missedTargets) {
  Report(String scenario) {
    this(scenario, new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
  }

  void addFigure(String name, Object value) {
    figures.put(name, value);
  }

  void checkCondition(boolean satisfied, String failure) {
    if (!satisfied) {
      failures.add(failure);
    }
  }

  void checkTarget(boolean met, String missedTarget) {
    if (!met) {
      missedTargets.add(missedTarget);
    }
  }
}
