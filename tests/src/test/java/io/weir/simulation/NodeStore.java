package io.weir.simulation;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/** One node's access to the store, which can fail while the other nodes' works. */
record NodeStore(ObjectStore store, SimulatedNode node) implements ObjectStore {
  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    if (content.getSizeBytes() > node.maxObjectBytes) {
      throw new IOException("injected timeout above maxObjectBytes=" + node.maxObjectBytes);
    }
    reachStore().putObject(name, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return reachStore().putIfAbsent(name, content);
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    return reachStore().readObject(name);
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    reachStore().readRange(name, offset, target);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
    return reachStore().listObjects(prefix, startAfter);
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    reachStore().deleteObjects(names);
  }

  @Override
  public int getStripeBytes() {
    return store.getStripeBytes();
  }

  @Override
  public void close() {}

  private ObjectStore reachStore() throws IOException {
    if (node.storeOutageUntilNanos > node.getNanoTime()) {
      throw new IOException("injected outage of " + node.getLocalAddress().id());
    }
    return store;
  }
}
