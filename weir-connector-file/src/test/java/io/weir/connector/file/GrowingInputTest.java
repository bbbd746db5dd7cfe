package io.weir.connector.file;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.SourceReader;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.ReadPrefix.Fingerprint;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A followed directory and its files change while they are read. */
@Timeout(60)
class GrowingInputTest {
  record Row(int id) {}

  private static final String ROW = "{\"id\":1}" + " ".repeat(1015) + "\n";

  @TempDir Path directory;
  private final RecordingOutput<Row> output = new RecordingOutput<>();

  @Test
  void numbersFilesWithoutAGapIfADirectoryReadOmitsOne() throws IOException {
    var reads =
        new ArrayDeque<>(List.of(createListing("a", "c"), createListing("a", "b", "c", "e")));

    assertThat(InputListing.listFiles(reads::remove, List.of()))
        .isEqualTo(createListing("a", "b", "c"));
  }

  @Test
  void refusesASnapshotAfterAnEarlierNameWasAdded() throws IOException {
    Files.writeString(getFile(), ROW);
    SourceReader<Row> reader = openReader();
    readToEnd(reader);
    Files.writeString(directory.resolve("earlier"), ROW);

    assertThatThrownBy(() -> reader.getLogIdentity(0)).hasMessageContaining("must sort last");
  }

  @Test
  void namesAFileInASubdirectory() throws IOException {
    Files.writeString(getFile(), ROW);
    Files.createFile(Files.createDirectories(directory.resolve("_archive")).resolve("old"));
    Files.createFile(Files.createDirectories(directory.resolve("2027/.cache")).resolve("old"));
    assertThat(createSource().fetchPartitionCount()).isOne();
    Path nested =
        Files.createFile(Files.createDirectories(directory.resolve("2027/01")).resolve("new"));

    assertThatThrownBy(createSource()::fetchPartitionCount).hasMessageContaining(nested.toString());
    SourceReader<Row> reader = openReader();
    readToEnd(reader);
    assertThat(reader.getStallCause()).contains(nested.toString());
    assertThat(output.entries).hasSize(1);
  }

  @Test
  void findsARewrittenByteFarBeforeTheEndOfAGrownFile() throws IOException {
    Files.writeString(getFile(), ROW.repeat(2000));
    SourceReader<Row> reader = openReader();
    readToEnd(reader);
    Files.writeString(getFile(), "{\"id\":2}", WRITE);
    Files.writeString(getFile(), ROW, APPEND);

    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 2000; count++) {
                readToEnd(reader);
                Thread.sleep(10);
              }
            })
        .isInstanceOf(InvalidPositionException.class);
  }

  @Test
  void countsNoIncompleteLineAsAnUnreadRecord() throws IOException {
    Files.writeString(getFile(), ROW.repeat(200) + "{");
    SourceReader<Row> reader = openReader();
    reader.pollRecords(output);
    assertThat(reader.hasUnreadRecords(0)).isTrue();

    readToEnd(reader);

    assertThat(reader.hasUnreadRecords(0)).isFalse();
    assertThat(reader.getPartitionLags()).containsEntry(0, 0L);
  }

  /** An append sets the modification time before the size. */
  @Test
  void readsOnOnceAFileGrowsAfterItsTimeHasChanged() throws IOException {
    Files.writeString(getFile(), ROW.repeat(2000));
    long offset = Files.size(getFile());
    var validator = new ContentValidator(0, new TextFile(getFile(), true), Fingerprint.EMPTY);
    do {
      validator.checkTail();
    } while (!validator.validateTo(offset));

    Files.setLastModifiedTime(getFile(), FileTime.fromMillis(0));
    validator.checkTail();
    assertThat(validator.validateTo(offset)).isFalse();
    Files.writeString(getFile(), ROW, APPEND);
    validator.checkTail();

    assertThat(validator.validateTo(offset)).isTrue();
  }

  private static InputListing createListing(String... names) {
    return new InputListing(Stream.of(names).map(Path::of).toList(), List.of());
  }

  private void readToEnd(SourceReader<Row> reader) throws IOException {
    while (reader.pollRecords(output)) {
      assertThat(output.errors).isEmpty();
    }
  }

  private SourceReader<Row> openReader() {
    SourceReader<Row> reader = createSource().createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    return reader;
  }

  private FileSource<Row> createSource() {
    return FileSource.followFiles(
        directory, FileFormat.ofJsonLines(Row.class, JsonNaming.SNAKE_CASE));
  }

  private Path getFile() {
    return directory.resolve("rows.jsonl");
  }
}
