package io.weir.connector.file;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.SourceReader;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copies of a followed file agree about each row, whenever they read it. */
final class SharedCsvTest {
  private static final List<String> ROW_SUFFIXES =
      List.of("\t1.234\ta\n", "\t2,5\ta\r\n", "\t2.5\ta\t\n", "\t7\t\"a\nb\"\t\n\n");

  record Sale(int id, double amount, @Nullable String note) {}

  record Customer(String name, String city, @Nullable String note) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 5})
  void rejectsTheSameRowsInALaggingCopy(long seed, @TempDir Path directory) throws IOException {
    var random = new Random(seed);
    Path file = Files.writeString(directory.resolve("sales.csv"), "\ufeffid\tamount\tnote\n");
    var prompt = new RecordingOutput<Sale>();
    var lagging = new RecordingOutput<Sale>();
    try (SourceReader<Sale> promptReader = openCopy(file, Sale.class);
        SourceReader<Sale> laggingReader = openCopy(file, Sale.class)) {
      for (int id = 0; id < 250; id++) {
        Files.writeString(file, id + ROW_SUFFIXES.get(random.nextInt(ROW_SUFFIXES.size())), APPEND);
        readToEnd(promptReader, prompt, Files.size(file));
        if (random.nextInt(80) == 0) {
          readToEnd(laggingReader, lagging, Files.size(file));
        }
      }
      readToEnd(laggingReader, lagging, Files.size(file));
    }

    assertThat(prompt.entries).hasSize(250 - prompt.errors.size()).isEqualTo(lagging.entries);
    assertThat(prompt.errors).isNotEmpty().isEqualTo(lagging.errors);
  }

  @Test
  void rejectsAFirstRowWithAnUnquotedDelimiter(@TempDir Path directory) throws IOException {
    assertThat(readNames(directory, "Smith,John,Berlin,\nLee,Oslo,\n")).containsExactly("Lee");
  }

  @Test
  @ExpectedFailure("csv-regions-disagree-on-row")
  void readsAFirstRowOfTextThatEndsInADelimiter(@TempDir Path directory) throws IOException {
    assertThat(readNames(directory, "Smith,Berlin,new,\nLee,Oslo,new,\n"))
        .containsExactly("Smith", "Lee");
  }

  private static List<String> readNames(Path directory, String rows) throws IOException {
    Path file = Files.writeString(directory.resolve("customers.csv"), "name,city,note\n" + rows);
    var output = new RecordingOutput<Customer>();
    try (SourceReader<Customer> reader = openCopy(file, Customer.class)) {
      readToEnd(reader, output, Files.size(file));
    }
    return output.listValues().stream().map(Customer::name).toList();
  }

  private static <T extends Record> SourceReader<T> openCopy(Path file, Class<T> type) {
    SourceReader<T> reader =
        FileSource.followFiles(file, FileFormat.ofCsv(type))
            .createReader(TestFiles.CONTEXT, () -> {});
    reader.requireRepeatableDecoding();
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    return reader;
  }

  private static <T> void readToEnd(
      SourceReader<T> reader, RecordingOutput<T> output, long endOffset) throws IOException {
    while (output.nextOffsets.getOrDefault(0, 0L) < endOffset) {
      reader.pollRecords(output);
    }
  }
}
