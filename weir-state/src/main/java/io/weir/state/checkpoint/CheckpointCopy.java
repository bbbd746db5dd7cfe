package io.weir.state.checkpoint;

import io.weir.api.store.ObjectInfo;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a checkpoint's objects, with 16 bytes of heap for each. Its steps are {@link
 * #findObjects}, {@link #checkFound}, {@link #copyObjects} and {@link #checkCopied}. The calls of
 * one step may be concurrent.
 */
public final class CheckpointCopy {
  private static final int MAX_NAMES_OF_ONE_LISTING = 10_000;
  private static final int MAX_LISTING_COUNT = 64;

  /** Receives an object with its name after the job's prefix. */
  public interface Visitor {
    void visitObject(ObjectInfo object, String relativeName) throws IOException;
  }

  private final CheckpointReferences source;
  private final String jobPrefix;
  private final @Nullable SavepointLink sourceLink;
  private final @Nullable SavepointLink targetLink;
  private final ObjectNameSet required = new ObjectNameSet();

  /** The names that the current step has found or copied. */
  private final ObjectNameSet visited = new ObjectNameSet();

  private final NamePrefixes requiredPrefixes = new NamePrefixes(MAX_LISTING_COUNT);
  private final NamePrefixes copiedPrefixes = new NamePrefixes(1);
  private int copyCount;

  /** Reads the manifests. The copy omits the files that are read through {@code targetLink}. */
  public CheckpointCopy(CheckpointReferences source, @Nullable SavepointLink targetLink)
      throws IOException {
    this.source = source;
    this.targetLink = targetLink;
    jobPrefix = StoreLayout.getJobPrefix(source.jobId());
    sourceLink = SavepointLink.readFrom(source.store(), source.jobId());
    visitRequiredNames(this::addRequiredName);
  }

  /** Returns the arguments of {@link #findObjects}. The pages of one listing are sequential. */
  public List<String> listPrefixes() {
    return required.getHashCount() <= MAX_NAMES_OF_ONE_LISTING
        ? List.of("")
        : requiredPrefixes.listPrefixes();
  }

  public void findObjects(String prefix) throws IOException {
    scanRequired(prefix, (_, name) -> visited.addName(name));
  }

  /** Throws a NoSuchFileException for a required object that was not found. */
  public void checkFound() throws IOException {
    if (visited.getHashCount() < required.getHashCount()) {
      var missingName = new AtomicReference<String>();
      visitRequiredNames(
          name -> {
            if (!visited.containsName(name)) {
              missingName.compareAndSet(null, name);
            }
          });
      throw new NoSuchFileException(jobPrefix + missingName.get());
    }
    visited.clearNames();
  }

  /** Passes one of {@code shardCount} disjoint shards of the objects to {@code copier}. */
  public void copyObjects(int shardIndex, int shardCount, Visitor copier) throws IOException {
    for (String prefix : copiedPrefixes.listPrefixes()) {
      scanRequired(
          prefix,
          (object, name) -> {
            if (Math.floorMod(name.hashCode(), shardCount) == shardIndex
                && !isLinked(targetLink, name)) {
              copier.visitObject(object, name);
              visited.addName(name);
            }
          });
    }
  }

  public void checkCopied() throws IOException {
    if (visited.getHashCount() < copyCount) {
      throw new IOException(
          "objectCount=%d of checkpoint=%d were deleted during the copy"
              .formatted(copyCount - visited.getHashCount(), source.checkpointId()));
    }
  }

  private void visitRequiredNames(Consumer<String> visitor) throws IOException {
    source.visitNames(name -> visitor.accept(name.substring(jobPrefix.length())), _ -> {});
  }

  private void addRequiredName(String name) {
    boolean added = required.addName(name);
    requiredPrefixes.addName(name);
    if (!isLinked(targetLink, name)) {
      copiedPrefixes.addName(name);
      copyCount += added ? 1 : 0;
    }
  }

  private void scanRequired(String prefix, Visitor visitor) throws IOException {
    scanLocation(jobPrefix, false, prefix, visitor);
    if (sourceLink != null) {
      scanLocation(sourceLink.getJobPrefix(), true, prefix, visitor);
    }
  }

  private void scanLocation(String location, boolean linked, String prefix, Visitor visitor)
      throws IOException {
    source
        .store()
        .scanObjects(
            location + prefix,
            object -> {
              String name = object.name().substring(location.length());
              if (required.containsName(name) && isLinked(sourceLink, name) == linked) {
                visitor.visitObject(object, name);
              }
            });
  }

  private static boolean isLinked(@Nullable SavepointLink link, String name) {
    return link != null && link.containsFile(name);
  }
}
