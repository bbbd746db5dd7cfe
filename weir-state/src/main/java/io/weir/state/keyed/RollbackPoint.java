package io.weir.state.keyed;

import io.weir.state.KeyedSnapshot;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.UndoLog;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that a store can return to, with the before-images of the interval that follows it.
 */
final class RollbackPoint {
  /** One namespace's changes in the interval. */
  static final class NamespaceUndo {
    final Namespace namespace;
    final boolean created;
    final @Nullable StoredKey drainedThrough;
    UndoLog log;

    /** A dropped namespace keeps its tables as long as this object. */
    boolean dropped;

    NamespaceUndo(Namespace namespace, boolean created, UndoLog log) {
      this.namespace = namespace;
      this.created = created;
      this.drainedThrough = namespace.layers.drain.copyPosition();
      this.log = log;
    }
  }

  /** 0 for the snapshot that the store was opened from. */
  final long checkpointId;

  final KeyedSnapshot snapshot;

  /** In the order of their first change. */
  final SequencedSet<NamespaceUndo> changes = new LinkedHashSet<>();

  /** True if the snapshot froze the tables for a flush. */
  final boolean frozeTables;

  /** The interval of the delta log that follows the snapshot. */
  final long logInterval;

  RollbackPoint(long checkpointId, KeyedSnapshot snapshot, long logInterval, boolean frozeTables) {
    this.checkpointId = checkpointId;
    this.logInterval = logInterval;
    this.snapshot = snapshot;
    this.frozeTables = frozeTables;
  }

  /** Frees the before-images and the dropped namespaces. */
  void releaseChanges() {
    for (NamespaceUndo undo : changes) {
      undo.log.freePages();
      if (undo.dropped) {
        undo.namespace.layers.releaseTables();
      }
    }
    changes.clear();
  }
}
