package io.weir.state.checkpoint;

import java.util.List;
import java.util.TreeSet;

/** A bounded number of prefixes, of which exactly one matches each added name. */
final class NamePrefixes {
  private final int maxCount;
  private final TreeSet<String> prefixes = new TreeSet<>();
  private int maxLength = Integer.MAX_VALUE;

  NamePrefixes(int maxCount) {
    this.maxCount = maxCount;
  }

  void addName(String name) {
    addPrefix(name);
    while (prefixes.size() > maxCount) {
      List<String> longer = listPrefixes();
      maxLength = longer.stream().mapToInt(String::length).max().orElseThrow() - 1;
      prefixes.clear();
      longer.forEach(this::addPrefix);
    }
  }

  List<String> listPrefixes() {
    return List.copyOf(prefixes);
  }

  private void addPrefix(String name) {
    String prefix = name.substring(0, Math.min(name.length(), maxLength));
    String previous = prefixes.floor(prefix);
    if (previous == null || !prefix.startsWith(previous)) {
      prefixes.removeIf(longer -> longer.startsWith(prefix));
      prefixes.add(prefix);
    }
  }
}
