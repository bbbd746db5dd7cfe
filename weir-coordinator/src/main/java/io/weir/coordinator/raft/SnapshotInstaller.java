package io.weir.coordinator.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the installation of a leader's snapshot safe against power loss. Ratis replaces the
 * replica's snapshot and purges its log without syncing the new file. A marker file covers the time
 * until the sync, and a replica that finds it at its start continues with an empty log.
 */
final class SnapshotInstaller {
  static final String MARKER_NAME = "installing-snapshot";
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotInstaller.class);

  private final Path directory;
  private final Path marker;
  private final Path groupDirectory;

  /** {@code directory} is Ratis's storage directory. */
  SnapshotInstaller(Path directory) {
    this.directory = directory;
    marker = directory.resolve(MARKER_NAME);
    groupDirectory = directory.resolve(RatisLog.GROUP_ID.getUuid().toString());
  }

  /** Must precede the start of Ratis. The {@link LogWitness} makes an empty log safe. */
  void discardInterruptedLog() throws IOException {
    if (Files.exists(marker)) {
      discardLog("the installation of a snapshot was interrupted");
    }
  }

  /** Deletes the log while Ratis is stopped. The next start completes an interrupted deletion. */
  void discardLog(String reason) throws IOException {
    LOGGER.warn("{}: deleting {}", reason, groupDirectory);
    writeMarker();
    if (Files.exists(groupDirectory)) {
      PathUtils.deleteDirectory(groupDirectory);
    }
    syncPath(directory);
    deleteMarker();
  }

  /** Returns the result of {@code installation} once its files are durable. */
  synchronized <T> T installSnapshot(CheckedSupplier<T, IOException> installation)
      throws IOException {
    writeMarker();
    T result = installation.get();
    Path snapshotDirectory = groupDirectory.resolve("sm");
    try (Stream<Path> files = Files.list(snapshotDirectory)) {
      for (Path file : files.toList()) {
        syncPath(file);
      }
    }
    syncPath(snapshotDirectory);
    syncPath(groupDirectory);
    deleteMarker();
    return result;
  }

  /** Syncs a file or a directory. */
  static void syncPath(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private void writeMarker() throws IOException {
    Files.write(marker, new byte[0]);
    syncPath(directory);
  }

  private void deleteMarker() throws IOException {
    Files.delete(marker);
    syncPath(directory);
  }
}
