package io.weir.codec;

import java.util.ArrayList;
import java.util.List;

/** Finds the record components that a type has and a stored schema lacks, at any depth. */
public final class AddedComponents {
  private AddedComponents() {}

  /** Returns the paths of those without {@link DefaultFor}, such as {@code samples[].powerW}. */
  public static List<String> findWithoutDefault(String storedSchema, Class<?> type) {
    var paths = new ArrayList<String>();
    collectPaths(Shape.parseSchema(storedSchema), Shape.describeType(type), "", paths);
    return paths;
  }

  private static void collectPaths(Shape stored, Shape target, String path, List<String> paths) {
    if (!stored.kind().equals(target.kind())) {
      return;
    }
    for (int index = 0; index < target.names().size(); index++) {
      String name = target.names().get(index);
      Shape storedChild = stored.findChild(name, index);
      String childPath = Shape.extendPath(path, name);
      if (storedChild != null) {
        collectPaths(storedChild, target.children().get(index), childPath, paths);
      } else if (target.kind().equals("record")
          && RecordType.of(target.getType()).findDefaultField(name) == null) {
        paths.add(childPath);
      }
    }
  }
}
