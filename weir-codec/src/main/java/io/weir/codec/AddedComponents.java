package io.weir.codec;

import io.weir.api.io.ByteWriter;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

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

    /** Returns true if {@code later} is known to give this component another value. */
    public boolean conflictsWith(Default later) {
      return path.equals(later.path)
          && (!later.isDeclared()
              || (schema.equals(later.schema) && !valueDigest.equals(later.valueDigest)));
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
    var defaults = new ArrayList<Default>();
    collectDefaults(Shape.parseSchema(storedSchema), Shape.describeType(type), "", defaults);
    return defaults;
  }

  private static void collectDefaults(
      Shape stored, Shape target, String path, List<Default> defaults) {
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
        defaults.add(
            new Default(
                childPath, child.toSchema(), field == null ? "" : digestValue(field, child)));
      }
    }
  }

  /** The bytes of a set or map depend on its iteration order, which differs between processes. */
  private static String digestValue(Field field, Shape shape) {
    var bytes = new ByteWriter();
    try {
      field.setAccessible(true);
      Object value = field.get(null);
      if (value != null && !shape.containsSetOrMap()) {
        var _ = CodecBuilder.compileWriter(shape).apply(value, bytes);
      }
    } catch (IllegalAccessException exception) {
      throw new IllegalArgumentException("cannot access field=" + field, exception);
    }
    return UUID.nameUUIDFromBytes(bytes.toByteArray()).toString();
  }
}
