package io.weir.connector.file;

import static io.weir.testing.connector.Sample.createSamples;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.api.io.ByteWriter;
import io.weir.codec.json.JsonNaming;
import io.weir.testing.connector.RecordingOutput;
import io.weir.testing.connector.Sample;
import io.weir.testing.connector.SourceContract;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {true, false})
class FileSourceTest extends SourceContract {
  @Parameter boolean csv;
  @TempDir Path directory;
  private final RecordingOutput<Sample> output = new RecordingOutput<>();

  @Override
  protected Source<Sample> createSource(int partitionCount) throws IOException {
    for (int partition = 0; partition < partitionCount; partition++) {
      Files.write(getFile(partition), getFormat().createHeader());
    }
    return FileSource.followFiles(directory, getFormat());
  }

  @Test
  void hasAnIdentityForEachFileWhoseNameCannotBeDecoded() throws IOException {
    for (String name : List.of("%FE", "%FF")) {
      Files.write(Path.of(URI.create(directory.toUri() + name)), getFormat().createHeader());
    }

    assertThat(FileSource.readOnce(directory, getFormat()).fetchInitialIdentities()).hasSize(2);
  }

  @Override
  protected void appendRecords(int partition, List<Sample> records) throws IOException {
    Files.write(getFile(partition), encodeRecords(records), StandardOpenOption.APPEND);
  }

  @Override
  protected void replaceLog() throws IOException {
    createSource(1);
  }

  @Override
  protected void addPartition(int partition) throws IOException {
    Files.write(getFile(partition), getFormat().createHeader());
  }

  @Test
  void scansTheFirstValidRecordsOfItsFiles() throws IOException {
    Source<Sample> following = createSource(3);
    appendRecords(0, createSamples(0, 10));
    Files.writeString(getFile(0), "malformed\n", StandardOpenOption.APPEND);
    appendRecords(2, createSamples(10, 20));

    for (var source : List.of(following, FileSource.readOnce(directory, getFormat()))) {
      var samples = new ArrayList<Sample>();
      source.scanFirstRecords(List.of(), sample -> samples.add(sample) && samples.size() < 15);
      assertThat(samples).isEqualTo(createSamples(0, 15));
    }
  }

  @Test
  void readsOtherFilesWhileOneIsPaused() throws IOException {
    Source<Sample> source = createSource(2);
    appendRecords(0, createSamples(0, 10));
    appendRecords(1, createSamples(10, 20));
    SourceReader<Sample> reader = openReader(source);
    reader.addPartition(1, SourceReader.EARLIEST_OFFSET);

    output.pausedPartitions.add(0);
    while (reader.pollRecords(output)) {}
    assertThat(output.listValues()).isEqualTo(createSamples(10, 20));

    output.entries.clear();
    output.pausedPartitions.clear();
    while (reader.pollRecords(output)) {}
    assertThat(output.listValues()).isEqualTo(createSamples(0, 10));
  }

  @Test
  void followsAFileThatGrowsByteByByte() throws IOException {
    Files.createFile(getFile(0));
    SourceReader<Sample> reader = openReader(FileSource.followFiles(directory, getFormat()));
    for (byte[] part : List.of(getFormat().createHeader(), encodeRecords(createSamples(0, 10)))) {
      for (byte value : part) {
        Files.write(getFile(0), new byte[] {value}, StandardOpenOption.APPEND);
        reader.pollRecords(output);
      }
    }
    assertThat(output.errors).isEmpty();
    assertThat(output.listValues()).isEqualTo(createSamples(0, 10));
  }

  @Test
  void findsLaterFilesAndRefusesEarlierOnes() throws IOException {
    Source<Sample> source = createSource(1);
    SourceReader<Sample> first = openReader(source);
    SourceReader<Sample> second = openReader(source);
    Files.createFile(getFile(1));
    first.pollRecords(output);
    assertThat(output.partitionCount).isEqualTo(2);
    Files.createFile(directory.resolve("earlier"));
    assertThatThrownBy(() -> second.pollRecords(output)).hasMessageContaining("must sort last");
  }

  @Test
  void failsOnATruncatedFile() throws IOException {
    SourceReader<Sample> reader = openReader(createSource(1));
    appendRecords(0, createSamples(0, 10));
    reader.pollRecords(output);
    createSource(1);
    assertThatThrownBy(() -> reader.pollRecords(output)).hasMessageContaining("truncated");
  }

  @Test
  void readsRecordsUpToTheLimit() throws IOException {
    createSource(1);
    var large = new Sample("key", 1, "x\n".repeat(FileSource.MAX_RECORD_BYTES / 8));
    appendRecords(0, List.of(large, large));
    assertThat(
            TestFiles.readFiles(directory, getFormat()).listValues().equals(List.of(large, large)))
        .isTrue();
    appendRecords(0, List.of(new Sample("key", 1, "x".repeat(FileSource.MAX_RECORD_BYTES))));
    assertThatThrownBy(() -> TestFiles.readFiles(directory, getFormat()))
        .hasMessageContainingAll("part-0", "line=", "exceeds 16777216 bytes");
  }

  /** Any exception, or a reader that does not finish, fails the test. */
  @Test
  void rejectsOnlyRecordsOfMutatedFiles() throws IOException {
    var random = new Random(1);
    String alphabet = "\"\n\r,;\\{}:0-.e \u00c3\u00ff\0";
    int errorCount = 0;
    // A mutation can leave "key" as a cell, which is a column name.
    FileFormat<Sample> format =
        csv ? FileFormat.ofCsv(Sample.class).withSingleHeader() : getFormat();
    for (int round = 0; round < 700; round++) {
      createSource(1);
      byte[] bytes = encodeRecords(createSamples(0, 6));
      for (int count = 1 + random.nextInt(8); count > 0; count--) {
        bytes[4 + random.nextInt(bytes.length - 4)] =
            (byte) alphabet.charAt(random.nextInt(alphabet.length()));
      }
      Files.write(getFile(0), bytes, StandardOpenOption.APPEND);
      RecordingOutput<Sample> result = TestFiles.readFiles(directory, format);
      assertThat(result.nextOffsets).containsEntry(0, Files.size(getFile(0)));
      assertThat(result.errors).allMatch(error -> error.contains("part-0 line="));
      errorCount += result.errors.size();
    }
    assertThat(errorCount).isGreaterThan(400);
  }

  private SourceReader<Sample> openReader(Source<Sample> source) {
    SourceReader<Sample> reader = source.createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    return reader;
  }

  private byte[] encodeRecords(List<Sample> records) {
    var bytes = new ByteWriter();
    records.forEach(record -> getFormat().createEncoder().encodeValue(record, bytes));
    return bytes.toByteArray();
  }

  private Path getFile(int partition) {
    return directory.resolve("part-" + partition);
  }

  private FileFormat<Sample> getFormat() {
    return csv
        ? FileFormat.ofCsv(Sample.class)
        : FileFormat.ofJsonLines(Sample.class, JsonNaming.SNAKE_CASE);
  }
}
