package io.weir.store;

import static java.util.Objects.requireNonNull;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.api.store.ScanningStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each object as a file. It is written under a temporary name, synced, and then linked into
 * a directory that is synced too. Only its owner can read it.
 */
public final class DirectoryStore implements ScanningStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryStore.class);
  private static final String TEMPORARY_PREFIX = ".writing-";
  private static final Duration ABANDONED_FILE_AGE = Duration.ofMinutes(10);

  private static final int MAX_CREATE_ATTEMPT_COUNT = 100;

  private final Path root;

  public DirectoryStore(Path root) throws IOException {
    this.root = root.toAbsolutePath().normalize();
    createDirectory(this.root);
  }

  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    writeFile(name, content, true);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return writeFile(name, ObjectContent.wrapBytes(content), false);
  }

  /** Objects are immutable, so a hard link serves as a copy where the file system allows one. */
  @Override
  public void copyObject(ObjectStore source, ObjectInfo object, String name) throws IOException {
    if (source.unwrapStore() instanceof DirectoryStore other) {
      Path file = resolveName(name);
      Path directory = requireNonNull(file.getParent());
      createDirectory(directory);
      try {
        Files.createLink(file, other.resolveName(object.name()));
        PrivateFiles.restrictTree(file);
        syncDirectory(directory);
        return;
      } catch (FileSystemException _) {
        // The files are on different devices, or the copy below fails too and reports the cause.
      }
    }
    ScanningStore.super.copyObject(source, object, name);
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    try {
      return Files.readAllBytes(resolveName(name));
    } catch (NoSuchFileException absent) {
      checkRootExists();
      throw absent;
    }
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    try (var channel = FileChannel.open(resolveName(name))) {
      for (long position = offset; target.hasRemaining(); ) {
        int byteCount = channel.read(target, position);
        if (byteCount < 0) {
          throw new EOFException("object " + name + " ends at offset=" + position);
        }
        position += byteCount;
      }
    } catch (NoSuchFileException absent) {
      checkRootExists();
      throw absent;
    }
  }

  @Override
  public void scanObjects(String prefix, String startAfter, ObjectVisitor visitor)
      throws IOException {
    checkRootExists();
    resolveName(prefix + "_");
    listDirectory(
        prefix.substring(0, prefix.lastIndexOf('/') + 1),
        name -> name.startsWith(prefix),
        startAfter,
        visitor);
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    try {
      return Files.readAttributes(resolveName(name), BasicFileAttributes.class).isRegularFile();
    } catch (NoSuchFileException _) {
      checkRootExists();
      return false;
    }
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    var directories = new HashSet<Path>();
    for (String name : names) {
      Path file = resolveName(name);
      Files.deleteIfExists(file);
      directories.add(file.getParent());
    }
    for (Path directory : directories) {
      try {
        // The deletion of a symbolic link would succeed whatever its target holds.
        for (Path empty = directory;
            !empty.equals(root) && !Files.isSymbolicLink(empty);
            empty = requireNonNull(empty.getParent())) {
          Files.deleteIfExists(empty);
        }
      } catch (DirectoryNotEmptyException _) {
        // It still holds objects.
      }
    }
  }

  @Override
  public void close() {}

  /**
   * Returns the inode numbers of an object and its directory. A remount keeps them, unlike a copy.
   */
  List<Object> readInodes(String name) throws IOException {
    Path file = resolveName(name);
    return List.of(
        Files.getAttribute(file, "unix:ino"),
        Files.getAttribute(requireNonNull(file.getParent()), "unix:ino"));
  }

  private boolean writeFile(String name, ObjectContent content, boolean replace)
      throws IOException {
    Path file = resolveName(name);
    Path directory = requireNonNull(file.getParent());
    Path temporary = directory.resolve(TEMPORARY_PREFIX + UUID.randomUUID());
    boolean created = true;
    try (var channel = createFile(temporary)) {
      DirectFileWriter.writeContent(content, temporary, channel);
      channel.force(false);
      if (replace) {
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.createLink(file, temporary);
      }
    } catch (FileAlreadyExistsException _) {
      created = false;
    } finally {
      deleteTemporaryFile(temporary);
    }
    syncDirectory(directory);
    return created;
  }

  /** Repeats if a concurrent deletion removes the file's directory while it is still empty. */
  private FileChannel createFile(Path file) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        createDirectory(requireNonNull(file.getParent()));
        return FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PrivateFiles.FILE_MODE);
      } catch (NoSuchFileException | FileAlreadyExistsException exception) {
        if (attemptCount == MAX_CREATE_ATTEMPT_COUNT) {
          throw new IOException("cannot create file=" + file, exception);
        }
      }
    }
  }

  /**
   * Also syncs the directory, because a writer may have linked a file without having synced it yet.
   */
  private void listDirectory(
      String directoryName,
      Predicate<String> matchesPrefix,
      String startAfter,
      ObjectVisitor visitor)
      throws IOException {
    Path directory = root.resolve(directoryName);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = directoryName + entry.getFileName();
        try {
          if (entry.getFileName().toString().startsWith(TEMPORARY_PREFIX)) {
            deleteIfAbandoned(entry);
          } else if (matchesPrefix.test(name) && Files.isDirectory(entry)) {
            listDirectory(name + "/", matchesPrefix, startAfter, visitor);
          } else if (matchesPrefix.test(name) && name.compareTo(startAfter) > 0) {
            visitor.visitObject(new ObjectInfo(name, Files.size(entry)));
          }
        } catch (NoSuchFileException _) {
          // Deleted during the listing.
        }
      }
      syncDirectory(directory);
    } catch (NoSuchFileException | NotDirectoryException _) {
      // No object has this prefix.
    }
  }

  private static void deleteIfAbandoned(Path temporary) throws IOException {
    // This node's clock may be ahead of the file system's, which has dated the directory.
    Instant expiry = Files.getLastModifiedTime(temporary).toInstant().plus(ABANDONED_FILE_AGE);
    if (expiry.isBefore(Instant.now())
        && expiry.isBefore(
            Files.getLastModifiedTime(requireNonNull(temporary.getParent())).toInstant())) {
      deleteTemporaryFile(temporary);
    }
  }

  /** A file that remains is no object, so it must not fail a write or a listing. */
  private static void deleteTemporaryFile(Path temporary) {
    try {
      Files.deleteIfExists(temporary);
    } catch (IOException exception) {
      LOGGER.warn("cannot delete file={}: {}", temporary, exception.toString());
    }
  }

  private Path resolveName(String name) {
    Path file = root.resolve(name).normalize();
    if (!file.startsWith(root) || file.equals(root)) {
      throw new IllegalArgumentException("object name=" + name + " is outside the store");
    }
    return file;
  }

  /** Never recreates the root, so that an unmounted store is an outage and not an empty store. */
  private void createDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    if (directory.equals(root)) {
      checkRootExists();
      return;
    }
    Path parent = requireNonNull(directory.getParent());
    createDirectory(parent);
    Files.createDirectories(directory, PrivateFiles.DIRECTORY_MODE);
    syncDirectory(parent);
  }

  /** Not a NoSuchFileException, which callers take as proof that an object is absent. */
  private void checkRootExists() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("the store's directory=" + root + " is missing");
    }
  }

  private void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    } catch (NoSuchFileException _) {
      // Its objects have been deleted since, unless the whole store is gone.
      checkRootExists();
    }
  }
}
