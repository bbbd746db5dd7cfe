package io.weir.format.registry;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Limits the heap of one decoder's compiled schemas, as estimated from their text. Thread-safe. */
final class SchemaBudget {
  private static final int SCHEMA_BYTES = 4096;
  private static final int BYTES_PER_CHARACTER = 8;

  private record Entry(int id, long sizeBytes) {}

  private final long maxBytes;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long byteCount;

  SchemaBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Counts {@code schema}, and returns the oldest ids, which must be evicted for it. */
  synchronized List<Integer> addSchema(int id, RegistrySchema schema) {
    long sizeBytes = estimateBytes(schema, Collections.newSetFromMap(new IdentityHashMap<>()));
    var evictedIds = new ArrayList<Integer>();
    while (!entries.isEmpty() && byteCount + sizeBytes > maxBytes) {
      byteCount -= entries.getFirst().sizeBytes();
      evictedIds.add(entries.removeFirst().id());
    }
    entries.add(new Entry(id, sizeBytes));
    byteCount += sizeBytes;
    return evictedIds;
  }

  private static long estimateBytes(RegistrySchema schema, Set<RegistrySchema> visited) {
    if (!visited.add(schema)) {
      return 0;
    }
    long sizeBytes = SCHEMA_BYTES + (long) BYTES_PER_CHARACTER * schema.text().length();
    for (RegistrySchema.Reference reference : schema.references()) {
      sizeBytes += estimateBytes(reference.schema(), visited);
    }
    return sizeBytes;
  }
}
