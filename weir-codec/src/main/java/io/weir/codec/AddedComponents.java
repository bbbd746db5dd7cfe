package io.weir.codec;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the record components that a type has and a stored schema lacks, at any depth. */
public final class AddedComponents {
  /**
   * The value of an added component in the records that were stored without it.
   *
   * @param path such as {@code samples[].powerW}
   * @param schema that of the component
   * @param valueDigest empty without {@link DefaultFor}
   */
  public record Default(String path, String schema, String valueDigest) {
    public static Default parseText(String text) {
      String[] parts = text.split(" ", -1);
      return new Default(parts[0], parts[1], parts[2]);
    }

    public String formatText() {
      return path + " " + schema + " " + valueDigest;
    }

    public boolean isDeclared() {
      return !valueDigest.isEmpty();
    }

    /**
     * Returns true if {@code type} gives this component another value, or declares none, in the
     * records of one of {@code storedSchemas}.
     */
    public boolean conflictsWith(List<String> storedSchemas, Class<?> type) {
      List<String> digests =
          storedSchemas.stream()
              .flatMap(storedSchema -> listComponents(storedSchema, type).stream())
              .filter(component -> component.path().equals(path))
              .map(component -> component.digestValue(Shape.parseSchema(schema)))
              .toList();
      // The components of a map's keys and values can share a path.
      return !digests.isEmpty() && !digests.contains(valueDigest);
    }
  }

  private record Component(String path, Shape shape, @Nullable Field defaultField) {
    String digestValue(Shape stored) {
      if (defaultField == null) {
        return "";
      }
      try {
        defaultField.setAccessible(true);
        return ValueDigests.digestValue(defaultField.get(null), shape, stored);
      } catch (ReflectiveOperationException exception) {
        throw new IllegalArgumentException("cannot access field=" + defaultField, exception);
      }
    }
  }

  private AddedComponents() {}

  /** Returns the paths of those without {@link DefaultFor}, such as {@code samples[].powerW}. */
  public static List<String> findWithoutDefault(String storedSchema, Class<?> type) {
    return listAdded(storedSchema, type).stream()
        .filter(added -> !added.isDeclared())
        .map(Default::path)
        .toList();
  }

  public static List<Default> listAdded(String storedSchema, Class<?> type) {
    return listComponents(storedSchema, type).stream()
        .map(
            added ->
                new Default(
                    added.path(), added.shape().toSchema(), added.digestValue(added.shape())))
        .toList();
  }

  private static List<Component> listComponents(String storedSchema, Class<?> type) {
    var defaults = new ArrayList<Component>();
    collectDefaults(Shape.parseSchema(storedSchema), Shape.describeType(type), "", defaults);
    return defaults;
  }

  private static void collectDefaults(
      Shape stored, Shape target, String path, List<Component> defaults) {
    if (!stored.kind().equals(target.kind())) {
      return;
    }
    for (int index = 0; index < target.names().size(); index++) {
      String name = target.names().get(index);
      Shape child = target.children().get(index);
      Shape storedChild = stored.findChild(name, index);
      String childPath = Shape.extendPath(path, name);
      if (storedChild != null) {
        collectDefaults(storedChild, child, childPath, defaults);
      } else if (target.kind().equals("record")) {
        Field field = RecordType.of(target.getType()).findDefaultField(name);
        defaults.add(new Component(childPath, child, field));
      }
    }
  }
}
