package io.weir.state.cache;

import java.util.LinkedHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A heap cache with a capacity in bytes. Its evictions are deterministic, as the simulator needs.
 * Thread-safe.
 */
public final class LruCache<K, V> {
  private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final long capacityBytes;
  private final ToLongFunction<V> sizeFunction;
  private long usedBytes;

  public LruCache(long capacityBytes, ToLongFunction<V> sizeFunction) {
    this.capacityBytes = capacityBytes;
    this.sizeFunction = sizeFunction;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized @Nullable V getValue(K key) {
    return values.get(key);
  }

  public synchronized void putValue(K key, V value) {
    if (values.putIfAbsent(key, value) == null) {
      usedBytes += sizeFunction.applyAsLong(value);
    }
    while (usedBytes > capacityBytes) {
      usedBytes -= sizeFunction.applyAsLong(values.pollFirstEntry().getValue());
    }
  }
}
