package io.weir.protocol.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The state files that a savepoint refers to instead of holding copies. This list is an object of
 * the savepoint. An empty <i>reference</i> in the cluster's store leads from each job to it, and
 * the job's files are spared for as long as the list exists.
 */
public record PinnedFiles(List<PinnedFile> files) {
  public static final String OBJECT_NAME = "pinned-files";
  private static final String REFERENCE_PREFIX = "savepoint-references/";

  /** Follows the prefix of a cancelled job whose pinned files remain. */
  private static final String TOMBSTONE_NAME = "cancelled";

  /**
   * One file.
   *
   * @param name in the savepoint
   * @param storedName in the cluster's store
   */
  public record PinnedFile(String name, String storedName, long sizeBytes) {}

  /** Returns an empty list if the savepoint at {@code prefix} pins no files or has been deleted. */
  public static PinnedFiles readFrom(ObjectStore store, String prefix) throws IOException {
    try {
      return StoredFormat.decodeValue(PinnedFiles.class, store.readObject(prefix + OBJECT_NAME));
    } catch (NoSuchFileException _) {
      return new PinnedFiles(List.of());
    } catch (IllegalStateException exception) {
      throw new IOException(
          "cannot read " + prefix + OBJECT_NAME + ": " + exception.getMessage(), exception);
    }
  }

  public void writeTo(ObjectStore savepoint) throws IOException {
    savepoint.putObject(
        OBJECT_NAME, ObjectContent.wrapBytes(StoredFormat.encodeValue(PinnedFiles.class, this)));
  }

  /** The name is unique, so a delayed collection cannot delete that of a later savepoint. */
  public static void putReference(ObjectStore store, String jobPrefix, String savepointPrefix)
      throws IOException {
    store.putObject(
        REFERENCE_PREFIX
            + jobPrefix
            + URLEncoder.encode(savepointPrefix, UTF_8)
            + "."
            + UUID.randomUUID(),
        ObjectContent.wrapBytes(new byte[0]));
  }

  /**
   * Reports at least the pinned files under {@code jobPrefix}. It must follow the listing or the
   * deletion of the job's checkpoint pins, which protect the files until the reference exists.
   */
  public static void visitNames(ObjectStore store, String jobPrefix, Consumer<String> visitor)
      throws IOException {
    for (ObjectInfo reference : store.listObjects(REFERENCE_PREFIX + jobPrefix, "")) {
      readFrom(store, parseSavepointPrefix(reference.name()))
          .files()
          .forEach(file -> visitor.accept(file.storedName()));
    }
  }

  /** Deletes the objects of a cancelled job, except its pinned files. */
  public static void deleteUnpinned(ObjectStore store, String jobPrefix) throws IOException {
    var names = new LinkedHashSet<String>();
    store.listObjects(jobPrefix, "").forEach(object -> names.add(object.name()));
    String tombstone = jobPrefix + TOMBSTONE_NAME;
    boolean hasTombstone = names.remove(tombstone);
    int objectCount = names.size();
    visitNames(store, jobPrefix, names::remove);
    boolean hasPinnedFiles = names.size() < objectCount;
    if (hasPinnedFiles && !hasTombstone) {
      store.putObject(tombstone, ObjectContent.wrapBytes(new byte[0]));
    }
    store.deleteObjects(names);
    if (hasTombstone && !hasPinnedFiles) {
      store.deleteObjects(List.of(tombstone));
    }
  }

  /** Deletes the references of deleted savepoints, and what they kept of cancelled jobs. */
  public static void collectGarbage(ObjectStore store) throws IOException {
    for (ObjectInfo reference : store.listObjects(REFERENCE_PREFIX, "")) {
      String name = reference.name();
      if (store.listObjects(parseSavepointPrefix(name) + OBJECT_NAME, "").isEmpty()) {
        String jobPrefix = name.substring(REFERENCE_PREFIX.length(), name.lastIndexOf('/') + 1);
        // A listing is not atomic, so one without checkpoints does not prove a cancellation.
        if (!store.listObjects(jobPrefix + TOMBSTONE_NAME, "").isEmpty()) {
          deleteUnpinned(store, jobPrefix);
        }
        store.deleteObjects(List.of(name));
      }
    }
  }

  private static String parseSavepointPrefix(String reference) {
    return URLDecoder.decode(
        reference.substring(reference.lastIndexOf('/') + 1, reference.lastIndexOf('.')), UTF_8);
  }
}
