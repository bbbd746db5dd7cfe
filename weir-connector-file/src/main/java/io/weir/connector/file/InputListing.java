package io.weir.connector.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The files and subdirectories of a source, in name order and without the ignored names. */
record InputListing(List<Path> files, List<Path> subdirectories) {
  /** Reads a directory once. */
  interface DirectoryReader {
    InputListing readDirectory() throws IOException;
  }

  /**
   * Lists the files up to one that was present during this call, without a gap. A directory read is
   * no snapshot: it can return a file that is added meanwhile, and omit one that was added just
   * before. A second read has all files that were added before the last one of the first.
   *
   * @param knownFiles an earlier result, or none
   */
  static InputListing listFiles(DirectoryReader reader, List<Path> knownFiles) throws IOException {
    InputListing first = reader.readDirectory();
    if (first.files.isEmpty() || first.files.equals(knownFiles)) {
      return first;
    }
    InputListing second = reader.readDirectory();
    Path lastFile = first.files.getLast();
    return new InputListing(
        second.files.stream().takeWhile(file -> file.compareTo(lastFile) <= 0).toList(),
        second.subdirectories);
  }

  static InputListing readDirectory(Path directory, int maxFileCount) throws IOException {
    var listing = new InputListing(new ArrayList<>(), new ArrayList<>());
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(directory, InputListing::isVisible)) {
      for (Path entry : entries) {
        if (Files.isRegularFile(entry)) {
          listing.files.add(entry);
        } else if (Files.isDirectory(entry)) {
          listing.subdirectories.add(entry);
        }
        if (listing.files.size() > maxFileCount) {
          throw new IOException(
              "directory=%s has more than maxFileCount=%d files: %s"
                  .formatted(
                      directory,
                      maxFileCount,
                      maxFileCount < FileSource.MAX_FILE_COUNT
                          ? "raise --worker-memory"
                          : "divide them among several sources"));
        }
      }
    } catch (DirectoryIteratorException exception) {
      throw exception.getCause();
    }
    Collections.sort(listing.files);
    Collections.sort(listing.subdirectories);
    return listing;
  }

  /** Names a file in a subdirectory, which the source does not read, or returns "". */
  String describeNestedFile() {
    for (Path subdirectory : subdirectories) {
      Optional<Path> nested = findFile(subdirectory);
      if (nested.isPresent()) {
        return "file=%s is in a subdirectory, which the source does not read: move it to directory=%s, or rename the subdirectory to _%s to ignore it"
            .formatted(nested.get(), subdirectory.getParent(), subdirectory.getFileName());
      }
    }
    return "";
  }

  private static Optional<Path> findFile(Path subdirectory) {
    try (Stream<Path> entries = Files.walk(subdirectory, FileVisitOption.FOLLOW_LINKS)) {
      return entries
          .filter(Files::isRegularFile)
          .filter(
              file ->
                  Stream.iterate(file, entry -> !entry.equals(subdirectory), Path::getParent)
                      .allMatch(InputListing::isVisible))
          .findFirst();
    } catch (IOException | UncheckedIOException _) {
      // An unreadable directory, such as lost+found, is no input.
      return Optional.empty();
    }
  }

  private static boolean isVisible(Path entry) {
    return "._".indexOf(entry.getFileName().toString().charAt(0)) < 0;
  }
}
