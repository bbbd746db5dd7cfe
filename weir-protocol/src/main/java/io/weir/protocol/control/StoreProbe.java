package io.weir.protocol.control;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;

/** The write by which a node shows that it can use the store. */
public final class StoreProbe {
  private static final String PREFIX = "coordinator/probes/";

  /** A file system locks a directory for a write, and a starved worker holds that lock for long. */
  private static final String REPLICA_PREFIX = "coordinator/replica-probes/";

  /** Exceeds a jumbo frame, since a path that drops full packets still carries an empty object. */
  public static final int SIZE_BYTES = 16 * 1024;

  /** Zeros, without a buffer of that size. */
  private record ZeroContent(long sizeBytes) implements ObjectContent {
    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void writeTo(WritableByteChannel channel) throws IOException {
      var buffer = ByteBuffer.allocate(SIZE_BYTES);
      for (long remainingBytes = sizeBytes; remainingBytes > 0; ) {
        remainingBytes -=
            channel.write(buffer.clear().limit((int) Math.min(SIZE_BYTES, remainingBytes)));
      }
    }
  }

  private StoreProbe() {}

  /**
   * Returns the object's name. Each node has its own, since a store may serialize the writes of one
   * name.
   */
  public static String writeProbe(ObjectStore store, String nodeId) throws IOException {
    return writeObject(store, formatName(nodeId));
  }

  /** Like {@link #writeProbe} for a coordinator, in a directory in which no worker writes. */
  public static String writeReplicaProbe(ObjectStore store, String replicaId) throws IOException {
    return writeObject(store, REPLICA_PREFIX + Integer.toHexString(replicaId.hashCode()));
  }

  /** Writes an object of {@code sizeBytes}, and deletes it. Returns false if the write fails. */
  public static boolean tryLargeProbe(ObjectStore store, String nodeId, long sizeBytes) {
    String name = formatName(nodeId) + "-large";
    boolean stored = false;
    try {
      store.putObject(name, new ZeroContent(sizeBytes));
      stored = true;
      store.deleteObjects(List.of(name));
    } catch (IOException | UncheckedIOException _) {
      // The next probe replaces an object whose deletion has failed.
    }
    return stored;
  }

  /** Returns the names of all nodes' probes. */
  public static List<String> listProbes(ObjectStore store) throws IOException {
    return store.listObjects(PREFIX, "").stream()
        .map(ObjectInfo::name)
        .filter(name -> name.matches(PREFIX + "[0-9a-f]+(-large)?"))
        .toList();
  }

  /** Returns the name of the object that {@link #writeProbe} writes. */
  public static String formatName(String nodeId) {
    return PREFIX + Integer.toHexString(nodeId.hashCode());
  }

  private static String writeObject(ObjectStore store, String name) throws IOException {
    store.putObject(name, ObjectContent.wrapBytes(new byte[SIZE_BYTES]));
    return name;
  }
}
