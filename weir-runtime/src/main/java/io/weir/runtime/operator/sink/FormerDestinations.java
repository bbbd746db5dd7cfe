package io.weir.runtime.operator.sink;

import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.RestoredState.Section;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the jobs whose savepoints a shard descends from have published. Each may have continued
 * there after its savepoint. Part of the stored format.
 *
 * @param entries the last job of each destination and progress name, oldest first
 */
record FormerDestinations(List<Entry> entries) {
  static final FormerDestinations EMPTY = new FormerDestinations(List.of());
  private static final String SECTION = "former-destinations";

  /** {@code destination} is empty if the savepoint names none. */
  record Entry(String destination, String progressName, long jobSequence) {}

  static FormerDestinations readFrom(OperatorContext context) {
    return context.restored().readSections(SECTION, FormerDestinations.class).stream()
        .map(Section::value)
        .findFirst()
        .orElse(EMPTY);
  }

  void writeTo(SnapshotWriter snapshot) {
    if (!entries.isEmpty()) {
      snapshot.putSection(SECTION, FormerDestinations.class, this);
    }
  }

  FormerDestinations addEntry(String destination, String progressName, long jobSequence) {
    var result = new ArrayList<>(entries);
    result.removeIf(
        entry -> entry.destination.equals(destination) && entry.progressName.equals(progressName));
    result.add(new Entry(destination, progressName, jobSequence));
    return new FormerDestinations(result);
  }

  /** Returns true if the last savepoint names another destination than {@code destination}. */
  boolean isNewDestination(String destination) {
    return !entries.isEmpty()
        && !entries.getLast().destination.isEmpty()
        && !entries.getLast().destination.equals(destination);
  }
}
