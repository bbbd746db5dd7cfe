package io.weir.connector.file;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Reads a file, or the files of a directory, that all workers see under the same absolute path.
 * Each file is a partition, numbered in name order, and offsets are byte offsets. Names that start
 * with a dot or an underscore are ignored, and files in other subdirectories are refused. A change
 * other than appending fails the job.
 *
 * <p>Files have no log time, so a job with windows needs {@code EventTime.withBoundedDisorder}.
 */
public final class FileSource<T extends Record> implements Source<T> {
  /** The longest record, with its line break. A longer one fails the job. */
  public static final int MAX_RECORD_BYTES = 16 * 1024 * 1024;

  /** The limit on a source's partitions. */
  static final int MAX_FILE_COUNT = 65_536;

  final FileFormat<T> format;
  final boolean following;
  private final Path path;

  private FileSource(Path path, FileFormat<T> format, boolean following) {
    this.path = path;
    this.format = format;
    this.following = following;
  }

  /** Returns a source that ends at the end of its files. */
  public static <T extends Record> FileSource<T> readOnce(Path path, FileFormat<T> format) {
    return new FileSource<>(path, format, false);
  }

  /**
   * Returns a source that never ends. It reads appended lines once they have a line break, and new
   * files if their names sort after those of the present ones.
   */
  public static <T extends Record> FileSource<T> followFiles(Path path, FileFormat<T> format) {
    return new FileSource<>(path, format, true);
  }

  @Override
  public Class<T> getRecordType() {
    return format.type;
  }

  @Override
  public boolean isBounded() {
    return !following;
  }

  @Override
  public boolean hasTimestamps() {
    return false;
  }

  @Override
  public boolean hasSequentialPartitions() {
    return following && Files.isDirectory(path);
  }

  /** Also checks the start of each file, so that a wrong header is refused at submission. */
  @Override
  public int fetchPartitionCount() throws IOException {
    InputListing listing = listInput(List.of());
    String nestedFile = listing.describeNestedFile();
    if (!nestedFile.isEmpty()) {
      throw new IOException(nestedFile);
    }
    List<Path> files = listing.files();
    for (Path file : files) {
      createUnreadPartition(file).checkHeader();
    }
    return files.size();
  }

  @Override
  public List<String> fetchPartitionNames() throws IOException {
    return listFiles().stream().map(file -> file.getFileName().toString()).toList();
  }

  @Override
  public Optional<OffsetRange> fetchOffsetRange(int partition) throws IOException {
    var file = new TextFile(selectFile(listFiles(), partition), following);
    return Optional.of(new OffsetRange(0, file.findEndOffset()));
  }

  @Override
  public void checkPosition(
      ConnectorContext context, int partition, long nextOffset, String logIdentity)
      throws IOException {
    var file = new TextFile(selectFile(listFiles(), partition), following);
    var validator = ContentValidator.restoreIdentity(partition, file, logIdentity);
    while (!validator.validateTo(nextOffset)) {}
  }

  /** A quoted value can span lines, so the last line break can lie inside an incomplete row. */
  @Override
  public long findRecordBoundary(int partition, long nextOffset, String logIdentity, long endOffset)
      throws IOException {
    if (!following) {
      return endOffset;
    }
    var file = new TextFile(selectFile(listFiles(), partition), true);
    try {
      int textStart = file.findTextStart();
      BlockParser<T> parser =
          format.createParser(file.readBlock(textStart, BlockReader.BLOCK_BYTES));
      // A quote that is open only because the scan starts inside a row exceeds the record limit.
      long startOffset =
          Math.max((long) textStart + parser.getHeaderLength(), endOffset - 2L * MAX_RECORD_BYTES);
      if (nextOffset <= endOffset
          && ContentValidator.restoreIdentity(partition, file, logIdentity).hasReadTail()) {
        // A repair may have skipped an open quote before the position.
        startOffset = Math.max(startOffset, nextOffset);
      }
      return new BlockReader(file, BlockReader.BLOCK_BYTES)
          .skipRows(parser, Math.min(startOffset, endOffset), endOffset);
    } catch (FileSystemException exception) {
      throw exception;
    } catch (IOException _) {
      // The repair must be able to skip content that fails the job.
      return endOffset;
    }
  }

  @Override
  public SequencedMap<String, String> fetchInitialIdentities() throws IOException {
    var identities = new LinkedHashMap<String, String>();
    for (Path file : listFiles()) {
      // A URI escapes the bytes that the locale cannot decode, so different names stay different.
      identities.put(
          file.normalize().toUri().getRawPath(), createUnreadPartition(file).getLogIdentity());
    }
    return identities;
  }

  @Override
  public void scanFirstRecords(List<Long> startOffsets, Predicate<? super T> visitor)
      throws IOException {
    var rows = new FirstRows<T>(visitor);
    for (Path file : listFiles()) {
      if (!rows.scanFile(createUnreadPartition(file))) {
        return;
      }
    }
  }

  @Override
  public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
    return new FileReader<>(this, context, FollowedFileBudget.PROCESS, wakeUp);
  }

  /** Lists the input. The result {@code knownFiles} of an earlier call can spare a second read. */
  InputListing listInput(List<Path> knownFiles) throws IOException {
    checkAbsolute(path);
    if (Files.isRegularFile(path)) {
      return new InputListing(List.of(path), List.of());
    }
    if (!Files.isDirectory(path)) {
      throw new IOException("input path=" + path + " is not a file or a directory");
    }
    int maxFileCount =
        following
            ? Math.min(MAX_FILE_COUNT, FollowedFileBudget.PROCESS.computeMaxFileCount(path))
            : MAX_FILE_COUNT;
    InputListing listing =
        InputListing.listFiles(() -> InputListing.readDirectory(path, maxFileCount), knownFiles);
    if (listing.files().isEmpty()) {
      throw new IOException(
          "input directory=%s has no files. %s"
              .formatted(path, listing.describeNestedFile())
              .strip());
    }
    return listing;
  }

  FileTime fetchModifiedTime() throws IOException {
    return Files.getLastModifiedTime(path);
  }

  private FilePartition<T> createUnreadPartition(Path file) {
    return new FilePartition<>(
        0, new TextFile(file, following), format, 0, "", BlockReader.BLOCK_BYTES);
  }

  private List<Path> listFiles() throws IOException {
    return listInput(List.of()).files();
  }

  static Path selectFile(List<Path> files, int partition) throws IOException {
    if (partition >= files.size()) {
      throw new IOException(
          "partition=%d has no file, since only fileCount=%d remain in %s: restore the removed file, or create an empty one of its name"
              .formatted(partition, files.size(), files.getFirst().getParent()));
    }
    return files.get(partition);
  }

  static void checkAbsolute(Path path) {
    if (!path.isAbsolute()) {
      throw new IllegalArgumentException(
          "path=" + path + " must be absolute, since each worker has its own working directory");
    }
  }
}
