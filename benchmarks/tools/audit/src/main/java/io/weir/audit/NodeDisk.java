package io.weir.audit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages a node's data directory. */
record NodeDisk(Path directory) {
  /** Keeps a copy for {@link #restoreCopy}. The node must be down. */
  void saveCopy() throws IOException {
    deleteTree(getCopyDirectory());
    copyTree(directory, getCopyDirectory());
  }

  /** Leaves the directory empty if there is no copy. The node must be down. */
  void restoreCopy() throws IOException {
    deleteFiles();
    copyTree(getCopyDirectory(), directory);
  }

  void deleteFiles() throws IOException {
    deleteTree(directory);
  }

  /** Overwrites 8 bytes of every file, mostly near its start, since logs are preallocated. */
  void corruptFiles(RandomGenerator random) throws IOException {
    for (Path path : listPaths(directory)) {
      if (Files.isRegularFile(path)) {
        try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
          channel.write(
              ByteBuffer.allocate(Long.BYTES).putLong(0, random.nextLong()),
              (long) (channel.size() * Math.pow(random.nextDouble(), 4)));
        } catch (NoSuchFileException _) {
          // The node has deleted it.
        }
      }
    }
  }

  private Path getCopyDirectory() {
    return directory.resolveSibling(directory.getFileName() + ".copy");
  }

  static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listPaths(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  static void deleteTree(Path root) throws IOException {
    for (Path path : listPaths(root).reversed()) {
      Files.delete(path);
    }
  }

  private static List<Path> listPaths(Path root) throws IOException {
    try (Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.of()) {
      return paths.toList();
    }
  }
}
