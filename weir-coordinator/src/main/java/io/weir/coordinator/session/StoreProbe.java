package io.weir.coordinator.session;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import java.io.IOException;

/** The write by which a node shows that it can use the store. */
public final class StoreProbe {
  private static final String PREFIX = "coordinator/probes/";

  /** Exceeds a jumbo frame, since a path that drops full packets still carries an empty object. */
  private static final int SIZE_BYTES = 16 * 1024;

  private StoreProbe() {}

  /**
   * Returns the object's name. Each node has its own, since a store may serialize the writes of one
   * name.
   */
  public static String writeProbe(ObjectStore store, String nodeId) throws IOException {
    String name = PREFIX + Integer.toHexString(nodeId.hashCode());
    store.putObject(name, ObjectContent.wrapBytes(new byte[SIZE_BYTES]));
    return name;
  }
}
