package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.function.Predicate;

/** Deletes objects during a scan, and so holds only one batch of names. */
final class ObjectSweeper {
  private static final int DELETION_BATCH_SIZE = 1000;

  private ObjectSweeper() {}

  static void deleteMatching(ObjectStore store, String prefix, Predicate<String> isGarbage)
      throws IOException {
    var garbage = new ArrayList<String>();
    store.scanObjects(
        prefix,
        object -> {
          if (isGarbage.test(object.name())) {
            garbage.add(object.name());
          }
          if (garbage.size() == DELETION_BATCH_SIZE) {
            store.deleteObjects(garbage);
            garbage.clear();
          }
        });
    store.deleteObjects(garbage);
  }
}
