package io.weir.coordinator.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Sorted object names that one listing of {@code prefix} covers. A listing's pages are sequential.
 */
record NameGroup(String prefix, List<String> names) {
  /**
   * Returns groups with disjoint prefixes. One that has its own prefix as a name may exceed {@code
   * maxNameCount}.
   */
  List<NameGroup> divideGroup(int maxNameCount) {
    if (names.size() <= maxNameCount || names.getFirst().equals(prefix)) {
      return List.of(this);
    }
    var groups = new ArrayList<NameGroup>();
    for (int start = 0; start < names.size(); ) {
      String childPrefix =
          prefix + Character.toString(names.get(start).codePointAt(prefix.length()));
      // The search never matches, and so returns the index after the last name with childPrefix.
      int end =
          ~Collections.binarySearch(
              names, childPrefix, (name, key) -> name.startsWith(key) ? -1 : name.compareTo(key));
      groups.addAll(
          new NameGroup(childPrefix, names.subList(start, end)).divideGroup(maxNameCount));
      start = end;
    }
    return groups;
  }
}
