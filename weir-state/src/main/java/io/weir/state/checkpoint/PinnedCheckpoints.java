package io.weir.state.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import io.weir.state.file.ChecksumMismatchException;
import java.io.EOFException;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that a savepoint refers to instead of holding copies. This list is an object of
 * the savepoint. An empty <i>reference</i> in the cluster's store leads from each job to it, and
 * what the checkpoints depend on is spared for as long as the list exists.
 */
public record PinnedCheckpoints(List<PinnedCheckpoint> checkpoints) {
  public static final String OBJECT_NAME = "pinned-checkpoints";
  private static final String REFERENCE_PREFIX = "savepoint-references/";

  /** Follows the prefix of a cancelled job whose pinned files remain. */
  private static final String TOMBSTONE_NAME = "cancelled";

  /** The files of a pinned checkpoint are unknown. None has an id above {@code checkpointId}. */
  static final class DamagedCheckpointException extends IOException {
    private static final long serialVersionUID = 1;

    final long checkpointId;

    DamagedCheckpointException(long checkpointId, String message, IOException cause) {
      super(message, cause);
      this.checkpointId = checkpointId;
    }
  }

  /**
   * The checkpoint of one region.
   *
   * @param regionId in the savepoint
   * @param jobId in the cluster's store
   */
  public record PinnedCheckpoint(
      String regionId,
      String jobId,
      long checkpointId,
      int objectCount,
      @Nullable SavepointLink link) {
    /** Returns the prefixes, in the cluster's store, under which it has objects. */
    List<String> listStoredPrefixes() {
      String jobPrefix = StoreLayout.getJobPrefix(jobId);
      return link == null ? List.of(jobPrefix) : List.of(jobPrefix, link.getJobPrefix());
    }

    /**
     * Returns the name in the cluster's store, or null if {@code name} is not of this checkpoint's
     * region.
     */
    @Nullable String findStoredName(String name) {
      String regionPrefix = StoreLayout.getJobPrefix(regionId);
      if (!name.startsWith(regionPrefix) || !StoreLayout.hasCheckpointId(name)) {
        return null;
      }
      String relativeName = name.substring(regionPrefix.length());
      return (link != null && link.containsFile(relativeName)
              ? link.getJobPrefix()
              : StoreLayout.getJobPrefix(jobId))
          + relativeName;
    }

    private void visitNames(ObjectStore store, String savepointPrefix, Consumer<String> visitor)
        throws IOException {
      try {
        new CheckpointReferences(store, jobId, checkpointId, objectCount)
            .visitNames(visitor, _ -> {});
      } catch (ChecksumMismatchException | EOFException exception) {
        throw new DamagedCheckpointException(
            checkpointId,
            "the pinned savepoint at prefix=%s is damaged, since %s: restore the object or delete the savepoint"
                .formatted(savepointPrefix, exception.getMessage()),
            exception);
      } catch (NoSuchFileException exception) {
        // Only an unfinished savepoint's checkpoint can be released before its reference exists.
        String description = savepointPrefix + Savepoint.JOB_ID;
        if (store.listObjects(description, "").stream()
            .anyMatch(object -> object.name().equals(description))) {
          throw new DamagedCheckpointException(
              checkpointId,
              "the pinned savepoint at prefix=%s lacks object=%s: restore the object or delete the savepoint"
                  .formatted(savepointPrefix, exception.getFile()),
              exception);
        }
      }
    }
  }

  /** Returns an empty list if the savepoint at {@code prefix} pins nothing or has been deleted. */
  public static PinnedCheckpoints readFrom(ObjectStore store, String prefix) throws IOException {
    try {
      return StoredFormat.decodeValue(
          PinnedCheckpoints.class, store.readObject(prefix + OBJECT_NAME));
    } catch (NoSuchFileException _) {
      return new PinnedCheckpoints(List.of());
    } catch (IllegalStateException exception) {
      throw new IOException(
          "cannot read " + prefix + OBJECT_NAME + ": " + exception.getMessage(), exception);
    }
  }

  public void writeTo(ObjectStore savepoint) throws IOException {
    savepoint.putObject(
        OBJECT_NAME,
        ObjectContent.wrapBytes(StoredFormat.encodeValue(PinnedCheckpoints.class, this)));
  }

  /** The name is unique, so a delayed collection cannot delete that of a later savepoint. */
  public static void putReference(
      ObjectStore store, String jobPrefix, String savepointPrefix, long checkpointId)
      throws IOException {
    store.putObject(
        REFERENCE_PREFIX
            + jobPrefix
            + URLEncoder.encode(savepointPrefix, UTF_8)
            + "."
            + UUID.randomUUID()
            + "_"
            + checkpointId,
        ObjectContent.wrapBytes(new byte[0]));
  }

  /**
   * Reports at least the pinned files under {@code jobPrefix}. It must follow the listing or the
   * deletion of the job's checkpoint pins, which protect the files until the reference exists.
   *
   * @throws DamagedCheckpointException for the newest damaged checkpoint, after the files of all
   *     intact ones
   */
  public static void visitNames(ObjectStore store, String jobPrefix, Consumer<String> visitor)
      throws IOException {
    DamagedCheckpointException damage = null;
    for (String reference : listReferences(store, jobPrefix)) {
      String savepointPrefix = parseSavepointPrefix(reference);
      try {
        // A savepoint has at most one checkpoint under a job prefix.
        for (PinnedCheckpoint checkpoint :
            readReferencedList(store, jobPrefix, reference).checkpoints()) {
          if (StoreLayout.getJobPrefix(checkpoint.jobId()).equals(jobPrefix)) {
            checkpoint.visitNames(store, savepointPrefix, visitor);
          }
        }
      } catch (DamagedCheckpointException exception) {
        damage =
            damage == null || exception.checkpointId > damage.checkpointId ? exception : damage;
      }
    }
    if (damage != null) {
      throw damage;
    }
  }

  /** Deletes the objects of a cancelled job, except its pinned files. */
  public static void deleteUnpinned(ObjectStore store, String jobPrefix) throws IOException {
    var pinned = new ObjectNameSet();
    visitNames(store, jobPrefix, pinned::addName);
    String tombstone = jobPrefix + TOMBSTONE_NAME;
    if (pinned.getHashCount() > 0) {
      store.putObject(tombstone, ObjectContent.wrapBytes(new byte[0]));
    }
    var hasPinnedObject = new AtomicBoolean();
    ObjectSweeper.deleteMatching(
        store,
        jobPrefix,
        name -> {
          if (pinned.containsName(name)) {
            hasPinnedObject.set(true);
            return false;
          }
          return !name.equals(tombstone);
        });
    if (!hasPinnedObject.get()) {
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

  /** Omits a reference without a checkpoint id if it has a copy with one. */
  private static List<String> listReferences(ObjectStore store, String jobPrefix)
      throws IOException {
    var names = new ArrayList<String>();
    for (ObjectInfo reference : store.listObjects(REFERENCE_PREFIX + jobPrefix, "")) {
      if (!names.isEmpty() && reference.name().startsWith(names.getLast() + "_")) {
        names.removeLast();
      }
      names.add(reference.name());
    }
    return names;
  }

  private static PinnedCheckpoints readReferencedList(
      ObjectStore store, String jobPrefix, String reference) throws IOException {
    try {
      return readFrom(store, parseSavepointPrefix(reference));
    } catch (IOException exception) {
      int separatorIndex = reference.indexOf('_', reference.lastIndexOf('.'));
      throw new DamagedCheckpointException(
          separatorIndex < 0
              ? putBoundedReference(store, jobPrefix, reference)
              : Long.parseLong(reference.substring(separatorIndex + 1)),
          String.valueOf(exception.getMessage()),
          exception);
    }
  }

  /**
   * Copies a reference of release 0.2.0, which has no checkpoint id, to a name with the job's
   * highest one, and returns that. The pinned objects precede their reference, so none has a higher
   * id. The original remains, since a concurrent listing could otherwise miss both.
   */
  private static long putBoundedReference(ObjectStore store, String jobPrefix, String reference)
      throws IOException {
    var maxId = new AtomicLong();
    store.scanObjects(
        jobPrefix,
        object -> {
          if (StoreLayout.hasCheckpointId(object.name())) {
            maxId.accumulateAndGet(StoreLayout.parseCheckpointId(object.name()), Math::max);
          }
        });
    store.putObject(reference + "_" + maxId.get(), ObjectContent.wrapBytes(new byte[0]));
    return maxId.get();
  }

  private static String parseSavepointPrefix(String reference) {
    return URLDecoder.decode(
        reference.substring(reference.lastIndexOf('/') + 1, reference.lastIndexOf('.')), UTF_8);
  }
}
