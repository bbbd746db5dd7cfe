package io.weir.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps other users out of files that hold state or job parameters, which include passwords. */
public final class PrivateFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrivateFiles.class);
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  static final FileAttribute<?> FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  static final FileAttribute<?> DIRECTORY_MODE =
      PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS);

  private PrivateFiles() {}

  /** Creates {@code directory} if it is absent, applies {@link #restrictTree}, and returns it. */
  public static Path createDirectory(Path directory) throws IOException {
    restrictTree(Files.createDirectories(directory));
    return directory;
  }

  /**
   * Removes the permissions of the group and of others from {@code path} and all below it. A
   * directory changes after its entries, so one that is private already is skipped. A failure is
   * only logged, since some file systems have fixed modes.
   */
  public static void restrictTree(Path path) {
    try {
      restrictPath(path.toRealPath());
    } catch (NoSuchFileException _) {
      // There is nothing to restrict.
    } catch (IOException exception) {
      LOGGER.warn("other users may be able to read path={}: {}", path, exception.toString());
    }
  }

  private static void restrictPath(Path path) throws IOException {
    try {
      Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
      if (Files.isSymbolicLink(path) || !permissions.retainAll(OWNER_PERMISSIONS)) {
        return;
      }
      if (Files.isDirectory(path)) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
          for (Path entry : entries) {
            restrictPath(entry);
          }
        }
      }
      Files.setPosixFilePermissions(path, permissions);
    } catch (NoSuchFileException _) {
      // Another node has deleted it.
    }
  }
}
