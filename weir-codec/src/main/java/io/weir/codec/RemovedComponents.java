package io.weir.codec;

import java.util.ArrayList;
import java.util.List;

/**
 * The record components that a stored schema has and a later one lacks, at any depth.
 *
 * @param paths such as {@code samples[].powerW}; those that were already marked are omitted
 * @param markedSchema the stored schema with these components under names that no type can have, so
 *     that a later component of the same name does not read their outdated values
 */
public record RemovedComponents(List<String> paths, String markedSchema) {
  private static final String MARK = "removed-";

  public static RemovedComponents findRemoved(String storedSchema, String laterSchema) {
    var paths = new ArrayList<String>();
    Shape marked =
        markRemoved(Shape.parseSchema(storedSchema), Shape.parseSchema(laterSchema), "", paths);
    return new RemovedComponents(paths, marked.toSchema());
  }

  private static Shape markRemoved(Shape stored, Shape later, String path, List<String> paths) {
    if (!stored.kind().equals(later.kind())) {
      return stored;
    }
    var names = new ArrayList<>(stored.names());
    var children = new ArrayList<>(stored.children());
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      Shape laterChild = later.findChild(name, index);
      String childPath = Shape.extendPath(path, name);
      if (laterChild != null) {
        children.set(index, markRemoved(children.get(index), laterChild, childPath, paths));
      } else if (stored.kind().equals("record") && !name.startsWith(MARK)) {
        paths.add(childPath);
        names.set(index, MARK + name);
      }
    }
    return new Shape(stored.kind(), null, names, children);
  }
}
