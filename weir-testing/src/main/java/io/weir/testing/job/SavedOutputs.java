package io.weir.testing.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.codec.Codecs;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * The part of a driver's savepoint that belongs to its replacement sinks.
 *
 * @param ordersAllSinks true if the job started in a driver of 0.1.0 or 0.2.0, which planned each
 *     sink as keyed, so that its state includes their reorder buffers
 * @param valuesBySinkId the records that are encoded and not yet published
 */
record SavedOutputs(boolean ordersAllSinks, Map<String, List<Value>> valuesBySinkId) {
  private static final String OBJECT_NAME = "test-outputs";

  @SuppressWarnings("ArrayRecordComponent")
  record Value(int id, String className, String schema, byte[] bytes) {
    static Value encodeValue(int id, Object value) {
      Class<?> type =
          value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
      return new Value(id, type.getName(), Codecs.getSchema(type), encodeAs(type, value));
    }

    private static <T> byte[] encodeAs(Class<T> type, Object value) {
      return Codecs.forType(type).toBytes(type.cast(value));
    }

    Object decodeValue(ClassLoader loader) {
      try {
        return Codecs.forStoredSchema(Class.forName(className, false, loader), schema)
            .fromBytes(bytes);
      } catch (ClassNotFoundException exception) {
        throw new IllegalArgumentException(
            "the savepoint has unpublished output of the missing className=" + className,
            exception);
      }
    }
  }

  static SavedOutputs readFrom(ObjectStore store) throws IOException {
    if (!store.listObjects(OBJECT_NAME, "").isEmpty()) {
      return StoredFormat.decodeValue(SavedOutputs.class, store.readObject(OBJECT_NAME));
    }
    // Only a driver writes a savepoint with epochMillis=0.
    return new SavedOutputs(
        Savepoint.existsIn(store) && Savepoint.readFrom(store).epochMillis() == 0, Map.of());
  }

  void writeTo(ObjectStore store) throws IOException {
    store.putObject(
        OBJECT_NAME, ObjectContent.wrapBytes(StoredFormat.encodeValue(SavedOutputs.class, this)));
  }
}
