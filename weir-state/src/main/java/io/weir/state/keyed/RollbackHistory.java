package io.weir.state.keyed;

import io.weir.state.KeyedSnapshot;
import io.weir.state.memory.MemoryTable;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store's latest rollback points, oldest first. */
final class RollbackHistory {
  private final ArrayDeque<RollbackPoint> points = new ArrayDeque<>();

  /** Returns the point that records the current changes, or null before the first snapshot. */
  @Nullable RollbackPoint getLatest() {
    return points.peekLast();
  }

  /** Adds a point, and keeps the latest {@code maxCount}. */
  void addPoint(RollbackPoint point, int maxCount) {
    points.add(point);
    releasePoints(maxCount);
  }

  /** Removes the latest point, whose changes have been undone. */
  void removeLatest() {
    points.removeLast();
  }

  void releasePoints(int maxCount) {
    while (points.size() > maxCount) {
      points.removeFirst().releaseChanges();
    }
  }

  /** Releases the points before the latest one that a committed checkpoint covers. */
  void releasePointsBefore(long checkpointId) {
    releasePoints(
        1 + (int) points.stream().filter(point -> point.checkpointId > checkpointId).count());
  }

  @SuppressWarnings("ReferenceEquality")
  boolean containsSnapshot(KeyedSnapshot snapshot) {
    return points.stream().anyMatch(point -> point.snapshot == snapshot);
  }

  /** Returns true while a rollback may have to change the frozen tables. */
  boolean canUndoFreeze() {
    return points.stream().skip(1).anyMatch(point -> point.frozeTables);
  }

  Stream<Namespace> streamDroppedNamespaces() {
    return streamChanges().filter(undo -> undo.dropped).map(undo -> undo.namespace);
  }

  /** Prepares the before-images of each namespace for its move onto its table in {@code bases}. */
  void rebaseChanges(Map<Namespace, MemoryTable> bases) {
    for (RollbackPoint.NamespaceUndo undo : streamChanges().toList()) {
      MemoryTable base = bases.get(undo.namespace);
      if (base != null) {
        undo.log = undo.log.rebaseOnto(base);
      }
    }
  }

  private Stream<RollbackPoint.NamespaceUndo> streamChanges() {
    return points.stream().flatMap(point -> point.changes.stream());
  }
}
