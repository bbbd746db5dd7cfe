package io.weir.simulation;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/**
 * A store with the delays of S3: 30 ms at the median, 200 ms at p99, and 100 MB/s for each request.
 * It hedges no request. Reads take no time, since a restore holds a lock during them.
 */
record DelayedStore(ObjectStore store, DelayModel delays) implements ObjectStore {
  private static final long NANOS_PER_BYTE = 10;
  private static final int STRIPE_BYTES = 1_000_000;

  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    delayRequest(content.getSizeBytes());
    store.putObject(name, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    delayRequest(content.length);
    return store.putIfAbsent(name, content);
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    return store.readObject(name);
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    store.readRange(name, offset, target);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
    delayRequest(0);
    return store.listObjects(prefix, startAfter);
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    store.deleteObjects(names);
  }

  @Override
  public int getStripeBytes() {
    return STRIPE_BYTES;
  }

  @Override
  public void close() {}

  private void delayRequest(long byteCount) {
    delays.sleepNanos(
        delays.extraStoreNanos + delays.drawNanos(30, 200) + NANOS_PER_BYTE * byteCount);
  }
}
