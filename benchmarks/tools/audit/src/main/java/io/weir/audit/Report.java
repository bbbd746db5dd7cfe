package io.weir.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** How often each rule was checked and violated, with the first violations. */
public final class Report {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private static final class Rule {
    long checkCount;
    long violationCount;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<String, Rule> rules = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();

  /** Counts an event that shows what the audit has covered. */
  void addCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  void checkRule(String name, boolean satisfied, Supplier<String> description) {
    Rule rule = rules.computeIfAbsent(name, _ -> new Rule());
    rule.checkCount++;
    if (!satisfied && ++rule.violationCount <= MAX_EXAMPLE_COUNT) {
      rule.examples.add(description.get());
    }
  }

  public List<String> listViolatedRules() {
    return rules.entrySet().stream()
        .filter(rule -> rule.getValue().violationCount > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  public List<String> listCheckedRules() {
    return List.copyOf(rules.keySet());
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    rules.forEach(
        (name, rule) -> {
          text.append(
              "%-68s checkCount=%d violationCount=%d%n"
                  .formatted(name, rule.checkCount, rule.violationCount));
          rule.examples.forEach(example -> text.append("    ").append(example).append('\n'));
        });
    counts.forEach((name, count) -> text.append("%-68s count=%d%n".formatted(name, count)));
    return text.toString();
  }
}
