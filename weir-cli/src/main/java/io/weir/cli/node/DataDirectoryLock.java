package io.weir.cli.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps a second worker out of a data directory, whose files it would delete and overwrite. */
final class DataDirectoryLock {
  private DataDirectoryLock() {}

  /** The lock lasts until the result is closed or collected, or the process ends. */
  static FileChannel lockDirectory(Path directory) throws IOException {
    var channel =
        FileChannel.open(
            Files.createDirectories(directory).resolve("worker.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException(
          "another worker uses --data-directory=" + directory + ": give each worker its own");
    }
    return channel;
  }
}
