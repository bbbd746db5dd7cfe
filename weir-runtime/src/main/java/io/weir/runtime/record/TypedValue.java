package io.weir.runtime.record;

import io.weir.codec.Codecs;

/**
 * A numbered value with its class and schema, for output whose type no plan names. A stored form.
 */
@SuppressWarnings("ArrayRecordComponent")
public record TypedValue(int id, String className, String schema, byte[] bytes) {
  public static TypedValue encodeValue(int id, Object value) {
    Class<?> type =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    return new TypedValue(id, type.getName(), Codecs.getSchema(type), encodeAs(type, value));
  }

  private static <T> byte[] encodeAs(Class<T> type, Object value) {
    return Codecs.forType(type).toBytes(type.cast(value));
  }

  public Object decodeValue(ClassLoader loader) {
    try {
      return Codecs.forStoredSchema(Class.forName(className, false, loader), schema)
          .fromBytes(bytes);
    } catch (ClassNotFoundException exception) {
      throw new IllegalArgumentException(
          "the savepoint has unpublished output of the missing className=" + className, exception);
    }
  }
}
