package io.weir.runtime.operator.join;

import io.weir.api.io.ByteReader;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The keys with a deletion among their versions, in one namespace per hour of log time. */
final class DeletedKeys {
  private static final long NAMESPACE_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final byte[] VALUE = new byte[1];

  private final StateTable table;
  private final StateKey polledKey = new StateKey();
  private final ByteReader polledValue = new ByteReader();
  private long firstNamespace;

  DeletedKeys(KeyedStore store) {
    table = store.getTable("deleted-keys", KeyedStore.NO_LIST);
    firstNamespace = table.findNamespace(Long.MIN_VALUE);
  }

  /** Adds {@code key}, which is due at the end of the hour that contains {@code logTime}. */
  void addKey(StateKey key, long logTime) {
    long namespace = (Math.max(0, logTime) / NAMESPACE_MILLIS + 1) * NAMESPACE_MILLIS;
    table.putValue(namespace, key, VALUE, 0, VALUE.length);
    firstNamespace = Math.min(firstNamespace, namespace);
  }

  boolean hasDueKeys(long minLookupTime) {
    return firstNamespace < minLookupTime;
  }

  /** Removes a key of the earliest hour, or returns null at that hour's end. */
  @Nullable StateKey pollKey() {
    if (!table.pollEntry(firstNamespace, polledKey, polledValue)) {
      firstNamespace = table.findNamespace(firstNamespace);
      return null;
    }
    return polledKey;
  }
}
