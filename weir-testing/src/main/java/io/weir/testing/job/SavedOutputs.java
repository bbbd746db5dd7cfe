package io.weir.testing.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.StoredFormat;
import io.weir.runtime.record.TypedValue;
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
record SavedOutputs(boolean ordersAllSinks, Map<String, List<TypedValue>> valuesBySinkId) {
  private static final String OBJECT_NAME = "test-outputs";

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
