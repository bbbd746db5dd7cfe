package io.weir.store;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A store whose operations fail unless its identity object has the expected content. An unmounted
 * or replaced store is thereby an outage: it receives no object, loses none, and does not pass for
 * empty.
 */
public final class VerifiedStore implements ObjectStore {
  /** When a write reads the identity. Deletions, listings and absent objects always do. */
  public enum WriteCheck {
    /** Before and after, for a directory, which may be unmounted on one node at any time. */
    ALWAYS,
    /** Only while the last verification has failed, for a server, where it costs a round trip. */
    AFTER_FAILURE
  }

  /** The identity object exists with other content. */
  public static final class ForeignStoreException extends IOException {
    private static final long serialVersionUID = 1;

    ForeignStoreException(String identityName) {
      super("the store belongs to another cluster now: object=" + identityName + " has changed");
    }
  }

  private final ObjectStore store;
  private final String identityName;
  private final byte[] identity;
  private final WriteCheck writeCheck;
  private final AtomicReference<List<Object>> originalInodes = new AtomicReference<>(List.of());
  private volatile boolean verified = true;

  public VerifiedStore(
      ObjectStore store, String identityName, byte[] identity, WriteCheck writeCheck) {
    this.store = store;
    this.identityName = identityName;
    this.identity = identity.clone();
    this.writeCheck = writeCheck;
  }

  /** Never throws a NoSuchFileException, which callers take as proof that an object is absent. */
  public void verifyIdentity() throws IOException {
    try {
      boolean matches = Arrays.equals(store.readObject(identityName), identity);
      boolean original = matches && hasOriginalInodes();
      verified = original;
      if (!matches) {
        throw new ForeignStoreException(identityName);
      }
      if (!original) {
        throw new IOException(
            "the store is a copy, since object="
                + identityName
                + " has another inode: mount the original, or restart all nodes on the copy");
      }
    } catch (NoSuchFileException _) {
      verified = false;
      throw new IOException(
          "the store lacks object="
              + identityName
              + ", so it is not the cluster's store: mount or restore it");
    }
  }

  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    verifyIfRequired();
    store.putObject(name, content);
    verifyIfRequired();
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    verifyIfRequired();
    boolean created = store.putIfAbsent(name, content);
    verifyIfRequired();
    return created;
  }

  @Override
  public void copyObject(ObjectStore source, ObjectInfo object, String name) throws IOException {
    verifyIfRequired();
    store.copyObject(source, object, name);
    verifyIfRequired();
  }

  @Override
  public ObjectStore unwrapStore() {
    return store.unwrapStore();
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    try {
      return store.readObject(name);
    } catch (NoSuchFileException absent) {
      verifyIdentity();
      throw absent;
    }
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    try {
      store.readRange(name, offset, target);
    } catch (NoSuchFileException absent) {
      verifyIdentity();
      throw absent;
    }
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
    verifyIfRequired();
    List<ObjectInfo> objects = store.listObjects(prefix, startAfter);
    verifyIdentity();
    return objects;
  }

  @Override
  public void scanObjects(String prefix, ObjectVisitor visitor) throws IOException {
    verifyIfRequired();
    store.scanObjects(prefix, visitor);
    verifyIdentity();
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    verifyIfRequired();
    boolean found = store.hasObject(name);
    if (!found) {
      verifyIdentity();
    }
    return found;
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    if (!names.isEmpty()) {
      verifyIdentity();
      store.deleteObjects(names);
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  /** The first verification defines the original of a directory. */
  private boolean hasOriginalInodes() throws IOException {
    if (!(store.unwrapStore() instanceof DirectoryStore directory)) {
      return true;
    }
    List<Object> inodes = directory.readInodes(identityName);
    return inodes.equals(originalInodes.updateAndGet(known -> known.isEmpty() ? inodes : known));
  }

  private void verifyIfRequired() throws IOException {
    if (writeCheck == WriteCheck.ALWAYS || !verified) {
      verifyIdentity();
    }
  }
}
