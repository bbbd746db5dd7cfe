package io.weir.connector.file;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.SourceReader;
import io.weir.codec.json.JsonNaming;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangedFileTest {
  /** About 600 kB, which takes several blocks and validation steps. */
  private static final int ROW_COUNT = 50_000;

  record Row(int id) {}

  record NoteRow(int id, String note) {}

  @TempDir Path directory;
  private RecordingOutput<Row> output = new RecordingOutput<>();

  @Test
  void restoresAnyPositionUnlessAByteBeforeItChanged() throws IOException {
    var random = new Random(1);
    String text = formatRows(0, ROW_COUNT);
    for (int round = 0; round < 20; round++) {
      Files.writeString(getFile(), text);
      output = new RecordingOutput<>();
      output.accepting = false;
      SourceReader<Row> reader = openReader();
      for (int rowCount = 1 + random.nextInt(ROW_COUNT); output.entries.size() < rowCount; ) {
        reader.pollRecords(output);
      }
      long offset = output.entries.getLast().nextOffset();
      String identity = reader.getLogIdentity(0);
      output.accepting = true;

      var changed = new StringBuilder(text);
      changed.setCharAt(random.nextInt((int) offset), ' ');
      Files.writeString(getFile(), changed);
      assertThatThrownBy(() -> readToEnd(restoreReader(offset, identity)))
          .isInstanceOf(InvalidPositionException.class)
          .hasMessageContaining("rows.jsonl was replaced or rewritten");

      Files.writeString(getFile(), text);
      readToEnd(restoreReader(offset, identity));
      assertRowCount(ROW_COUNT);
    }
  }

  @Test
  void followsAReplacementOnlyIfItExtendsTheFile() throws IOException {
    Files.writeString(getFile(), formatRows(0, ROW_COUNT));
    SourceReader<Row> reader = openReader();
    readToEnd(reader);
    replaceFile(formatRows(0, ROW_COUNT + 1));
    readToEnd(reader);
    replaceFile(formatRows(0, ROW_COUNT + 2).replace(":20000}", ":20001}"));

    assertThatThrownBy(() -> readToEnd(reader)).isInstanceOf(InvalidPositionException.class);
    assertRowCount(ROW_COUNT + 1);
  }

  @Test
  void refusesASnapshotAfterARotation() throws IOException {
    Files.writeString(getFile(), formatRows(10, 20));
    SourceReader<Row> reader = openReader();
    readToEnd(reader);
    replaceFile(formatRows(20, 40));

    assertThatThrownBy(() -> reader.getLogIdentity(0)).isInstanceOf(InvalidPositionException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsEachAttemptAfterATruncationAboveTheReadOffset(boolean following) throws IOException {
    Files.writeString(getFile(), formatRows(0, ROW_COUNT));
    FileSource<Row> source =
        following ? createSource() : FileSource.readOnce(directory, createSource().format);
    SourceReader<Row> reader = source.createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    String unreadIdentity = reader.getLogIdentity(0);
    reader.pollRecords(output);
    String identity = reader.getLogIdentity(0);
    long offset = output.entries.getLast().nextOffset();
    Files.writeString(getFile(), formatRows(0, ROW_COUNT - 1));

    assertThatThrownBy(() -> readToEnd(reader))
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContaining("was truncated");
    assertThatThrownBy(() -> readToEnd(restoreReader(offset, identity)))
        .hasMessageContaining("was truncated");
    assertThatThrownBy(() -> readToEnd(restoreReader(0, unreadIdentity)))
        .hasMessageContaining("was truncated");

    // An identity of release 0.2.0 has no size.
    readToEnd(restoreReader(offset, identity.substring(0, identity.lastIndexOf(' '))));
    assertRowCount(ROW_COUNT - 1);
  }

  @Test
  void followsAFileWhoseIncompleteLineIsRemoved() throws IOException {
    Files.writeString(getFile(), formatRows(0, 2) + "{" + " ".repeat(100));
    SourceReader<Row> reader = openReader();
    readToEnd(reader);
    String identity = reader.getLogIdentity(0);
    Files.writeString(getFile(), formatRows(0, 2));
    readToEnd(reader);
    Files.writeString(getFile(), formatRows(2, 3), APPEND);
    readToEnd(restoreReader(18, identity));

    assertRowCount(3);
  }

  @ParameterizedTest
  @CsvSource({"10,false", "0,false", "10,true"})
  void refusesARotatedFileOfAnotherTask(int listedRowCount, boolean copied) throws IOException {
    Files.createFile(directory.resolve("earlier.jsonl"));
    Files.writeString(getFile(), formatRows(0, listedRowCount));
    SourceReader<Row> reader = openReader();
    Files.writeString(getFile(), formatRows(listedRowCount, 20), APPEND);
    if (copied) {
      Files.copy(getFile(), directory.resolve("rows.jsonl.1"));
    } else {
      Files.move(getFile(), directory.resolve("rows.jsonl.1"));
    }
    Files.writeString(getFile(), "");

    assertThatThrownBy(() -> reader.pollRecords(output))
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContainingAll("rows.jsonl was replaced", "rows.jsonl.1");
  }

  @Test
  void acceptsANewFileWithTheContentOfAnExtendedOne() throws IOException {
    Files.createFile(directory.resolve("earlier.jsonl"));
    Files.writeString(getFile(), formatRows(0, 10));
    SourceReader<Row> reader = openReader();
    Files.copy(getFile(), directory.resolve("rows.jsonl.1"));
    replaceFile(formatRows(0, 20));
    var partitionCount = reader.fetchPartitionCount();
    reader.pollRecords(output);

    assertThat(partitionCount).isCompletedWithValue(3);
  }

  @Test
  void acceptsANewFileWithTheInodeAndHeaderOfAnExtendedOne() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "id\n");
    var detector = new RotationDetector();
    detector.checkFiles(List.of(file));
    // The hard link makes the reuse of the inode independent of the file system's allocator.
    Path link = Files.createLink(directory.resolve(".b"), file);
    Files.move(Files.writeString(directory.resolve(".a"), "id\n0\n"), file, REPLACE_EXISTING);
    Path addedFile = Files.move(Files.writeString(link, "id\n1\n"), directory.resolve("b.csv"));

    assertThatCode(() -> detector.checkFiles(List.of(file, addedFile))).doesNotThrowAnyException();
  }

  @Test
  void requiresAcceptLogAfterAFurtherCsvHeaderWasMoved() throws IOException {
    String firstPart = "id,note\n0,a\n";
    String secondPart = "note,id\nb,1\n";
    Path file = Files.writeString(directory.resolve("a.csv"), firstPart + secondPart);
    FileSource<NoteRow> source = FileSource.followFiles(directory, FileFormat.ofCsv(NoteRow.class));
    SourceReader<NoteRow> reader = source.createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    var csvOutput = new RecordingOutput<NoteRow>();
    csvOutput.accepting = false;
    reader.pollRecords(csvOutput);
    String identity = reader.getLogIdentity(0);
    csvOutput.accepting = true;
    assertThatThrownBy(() -> reader.pollRecords(csvOutput))
        .hasMessageContainingAll("a file of their own", "accept-log");
    Files.writeString(file, firstPart);
    Files.writeString(directory.resolve("b.csv"), secondPart);
    SourceReader<NoteRow> restoredReader = source.createReader(TestFiles.CONTEXT, () -> {});

    restoredReader.restorePartition(0, firstPart.length(), identity);
    assertThatThrownBy(() -> restoredReader.pollRecords(csvOutput))
        .hasMessageContaining("accept-log");

    // accept-log restores the offset without the identity.
    SourceReader<NoteRow> repairedReader = source.createReader(TestFiles.CONTEXT, () -> {});
    repairedReader.addPartition(0, firstPart.length());
    repairedReader.addPartition(1, SourceReader.EARLIEST_OFFSET);
    repairedReader.pollRecords(csvOutput);
    assertThat(csvOutput.listValues()).containsExactly(new NoteRow(0, "a"), new NoteRow(1, "b"));
  }

  @Test
  void resolvesTheLatestOffsetOfAReplacedFileWithoutThePosition() throws IOException {
    String text = "id,note\n0,abc\n";
    Path file = Files.writeString(directory.resolve("a.csv"), text);
    FileSource<NoteRow> source = FileSource.followFiles(directory, FileFormat.ofCsv(NoteRow.class));
    SourceReader<NoteRow> reader = source.createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    reader.pollRecords(new RecordingOutput<>());
    String identity = reader.getLogIdentity(0);
    Files.writeString(file, "id,note\n1,\"an open value\n");

    assertThat(source.findRecordBoundary(0, text.length(), identity, Files.size(file)))
        .isEqualTo("id,note\n".length());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40_000})
  void resolvesTheLatestOffsetToTheStartOfAnIncompleteRow(int rowCount) throws IOException {
    String backlog = "id,note\n" + ("0,\"" + "x".repeat(1000) + "\n\"\n").repeat(rowCount);
    Path file = Files.writeString(directory.resolve("a.csv"), backlog + "1,\"a\n");
    FileSource<NoteRow> source = FileSource.followFiles(directory, FileFormat.ofCsv(NoteRow.class));
    assertThat(source.findRecordBoundary(0, 0, "", Files.size(file))).isEqualTo(backlog.length());

    Files.writeString(file, "2,b\"\n", APPEND);
    assertThat(source.findRecordBoundary(0, 0, "", Files.size(file))).isEqualTo(Files.size(file));
  }

  @Test
  void treatsAnIncompleteLineAsUncommitted() throws IOException {
    Files.writeString(getFile(), formatRows(0, 2));
    Files.writeString(getFile(), "{", APPEND);
    SourceReader<Row> reader = openReader();
    readToEnd(reader);

    assertThat(output.nextOffsets).containsEntry(0, 18L);
    assertThat(reader.fetchEndOffset(0)).isCompletedWithValue(19L);
    assertThat(createSource().fetchOffsetRange(0)).contains(new OffsetRange(0, 18));
  }

  private static String formatRows(int startId, int endId) {
    return IntStream.range(startId, endId)
        .mapToObj(id -> "{\"id\":" + id + "}\n")
        .collect(Collectors.joining());
  }

  private void assertRowCount(int rowCount) {
    assertThat(output.errors).isEmpty();
    assertThat(output.listValues())
        .isEqualTo(IntStream.range(0, rowCount).mapToObj(Row::new).toList());
  }

  private void replaceFile(String text) throws IOException {
    Files.move(Files.writeString(directory.resolve(".next"), text), getFile(), REPLACE_EXISTING);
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

  private SourceReader<Row> restoreReader(long offset, String identity) throws IOException {
    SourceReader<Row> reader = createSource().createReader(TestFiles.CONTEXT, () -> {});
    reader.restorePartition(0, offset, identity);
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
