package io.weir.runtime.session;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.control.StoreProbe;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records a worker's writes that exceed the default {@link StoreProbe}, and fail or are overdue.
 */
final class MonitoredStore implements ObjectStore {
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long FAILURE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** {@code timeNanos} is that of its start, or of its failure. */
  private record Write(long sizeBytes, long timeNanos) {}

  private final ObjectStore store;
  private final LongSupplier nanoClock;
  private final List<Write> pendingWrites = new ArrayList<>();

  /** The last failed write, unless one of at least its size has succeeded since. */
  private @Nullable Write failedWrite;

  MonitoredStore(ObjectStore store, LongSupplier nanoClock) {
    this.store = store;
    this.nanoClock = nanoClock;
  }

  /** Returns the smallest size among the failed and overdue writes, or 0. */
  synchronized long getStalledWriteBytes() {
    long nowNanos = nanoClock.getAsLong();
    return Stream.concat(
            pendingWrites.stream().filter(write -> nowNanos - write.timeNanos() > OVERDUE_NANOS),
            Stream.ofNullable(failedWrite)
                .filter(write -> nowNanos - write.timeNanos() < FAILURE_LIFETIME_NANOS))
        .mapToLong(Write::sizeBytes)
        .min()
        .orElse(0);
  }

  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    long sizeBytes = content.getSizeBytes();
    if (sizeBytes <= StoreProbe.SIZE_BYTES) {
      store.putObject(name, content);
      return;
    }
    Write write = startWrite(sizeBytes);
    boolean stored = false;
    try {
      store.putObject(name, content);
      stored = true;
    } finally {
      finishWrite(write, stored);
    }
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return store.putIfAbsent(name, content);
  }

  @Override
  public void copyObject(ObjectStore source, ObjectInfo object, String name) throws IOException {
    store.copyObject(source, object, name);
  }

  @Override
  public ObjectStore unwrapStore() {
    return store.unwrapStore();
  }

  @Override
  public int getStripeBytes() {
    return store.getStripeBytes();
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
    return store.listObjects(prefix, startAfter);
  }

  @Override
  public void scanObjects(String prefix, ObjectVisitor visitor) throws IOException {
    store.scanObjects(prefix, visitor);
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    return store.hasObject(name);
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    store.deleteObjects(names);
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  private synchronized Write startWrite(long sizeBytes) {
    var write = new Write(sizeBytes, nanoClock.getAsLong());
    pendingWrites.add(write);
    return write;
  }

  private synchronized void finishWrite(Write write, boolean stored) {
    pendingWrites.remove(write);
    if (!stored) {
      failedWrite = new Write(write.sizeBytes(), nanoClock.getAsLong());
    } else if (failedWrite != null && failedWrite.sizeBytes() <= write.sizeBytes()) {
      failedWrite = null;
    }
  }
}
