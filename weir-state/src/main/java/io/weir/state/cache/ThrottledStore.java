package io.weir.state.cache;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A view of a store whose range reads, which are all reads of state, are counted and obey a {@link
 * ReadLimit}.
 */
public final class ThrottledStore implements ObjectStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThrottledStore.class);

  private final ObjectStore store;
  private final ReadLimiter limiter = new ReadLimiter();
  private final LongAdder readBytes = new LongAdder();

  public ThrottledStore(ObjectStore store) {
    this.store = store;
  }

  public long getReadBytes() {
    return readBytes.sum();
  }

  public void setLimit(ReadLimit limit) {
    limiter.setLimit(limit);
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    readRange(name, offset, target, () -> true);
  }

  /** Yields to other reads while {@code demanded} returns false. */
  public void readRange(String name, long offset, ByteBuffer target, BooleanSupplier demanded)
      throws IOException {
    int start = target.position();
    do {
      int length = Math.min(target.remaining(), limiter.getMaxReadBytes());
      readPart(name, offset + target.position() - start, target.slice().limit(length), demanded);
      target.position(target.position() + length);
    } while (target.hasRemaining());
  }

  private void readPart(String name, long offset, ByteBuffer target, BooleanSupplier demanded)
      throws IOException {
    limiter.admitRead(target.remaining(), demanded);
    readBytes.add(target.remaining());
    if (LOGGER.isDebugEnabled()) {
      LOGGER.debug(
          "reading byteCount={} of {} at epochMillis={}",
          target.remaining(),
          name,
          System.currentTimeMillis());
    }
    store.readRange(name, offset, target);
  }

  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    store.putObject(name, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return store.putIfAbsent(name, content);
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    return store.readObject(name);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
    return store.listObjects(prefix, startAfter);
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    store.deleteObjects(names);
  }

  /** Leaves the underlying store open. */
  @Override
  public void close() {}
}
