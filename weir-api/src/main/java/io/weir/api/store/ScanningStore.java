package io.weir.api.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A store that derives its listings from one scan. */
public interface ScanningStore extends ObjectStore {
  /** Like {@link #scanObjects(String, ObjectVisitor)}, for the names after {@code startAfter}. */
  void scanObjects(String prefix, String startAfter, ObjectVisitor visitor) throws IOException;

  @Override
  default void scanObjects(String prefix, ObjectVisitor visitor) throws IOException {
    scanObjects(prefix, "", visitor);
  }

  @Override
  default List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
    var objects = new ArrayList<ObjectInfo>();
    scanObjects(prefix, startAfter, objects::add);
    objects.sort(Comparator.comparing(ObjectInfo::name));
    return objects;
  }
}
