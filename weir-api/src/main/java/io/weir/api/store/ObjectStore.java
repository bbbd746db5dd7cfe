package io.weir.api.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/**
 * Durable, immutable objects with slash-separated names. Thread-safe and blocking. An object is
 * visible whole or not at all, and whatever a listing returns is durable. Reading an absent object
 * throws {@link java.nio.file.NoSuchFileException}.
 */
public interface ObjectStore extends Closeable {
  /** Receives the objects of a scan. */
  interface ObjectVisitor {
    void visitObject(ObjectInfo object) throws IOException;
  }

  /** Stores an object durably. Repeating the call with the same content is allowed. */
  void putObject(String name, ObjectContent content) throws IOException;

  /**
   * Stores an object durably unless it exists.
   *
   * @return false if it existed, which a retry inside this call may have caused
   */
  boolean putIfAbsent(String name, byte[] content) throws IOException;

  /** Stores a copy of an object of {@code source} durably, under {@code name}. */
  default void copyObject(ObjectStore source, ObjectInfo object, String name) throws IOException {
    putObject(name, ObjectContent.wrapObject(source, object));
  }

  /** Returns the store that this one decorates, or else itself, so that a copy can bypass it. */
  default ObjectStore unwrapStore() {
    return this;
  }

  /**
   * Returns the size above which several smaller objects, written concurrently, are durable sooner
   * than one. A large checkpoint is divided accordingly.
   */
  default int getStripeBytes() {
    return 1 << 30;
  }

  byte[] readObject(String name) throws IOException;

  /** Fills the remaining space of {@code target} with the object's bytes from {@code offset}. */
  void readRange(String name, long offset, ByteBuffer target) throws IOException;

  /**
   * Lists, sorted by name, the objects that start with {@code prefix} and sort after {@code
   * startAfter}.
   */
  List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException;

  /**
   * Passes the objects that start with {@code prefix} to {@code visitor}, in any order. The visitor
   * may delete those that it has received. A store overrides this to avoid holding them in memory.
   */
  default void scanObjects(String prefix, ObjectVisitor visitor) throws IOException {
    for (ObjectInfo object : listObjects(prefix, "")) {
      visitor.visitObject(object);
    }
  }

  /**
   * Returns true if the object exists. Unlike a listing, that does not prove it durable. A store
   * overrides this if it has a cheaper request.
   */
  default boolean hasObject(String name) throws IOException {
    return listObjects(name, "").stream().anyMatch(object -> object.name().equals(name));
  }

  /** Deletes objects, ignoring absent ones. */
  void deleteObjects(Collection<String> names) throws IOException;
}
