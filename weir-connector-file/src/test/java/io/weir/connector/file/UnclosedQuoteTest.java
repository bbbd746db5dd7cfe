package io.weir.connector.file;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SourceReader;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class UnclosedQuoteTest {
  record Reading(String meter, long watts) {}

  private static final String START = "meter,watts\n\"m,1\n";
  private static final String ROW = "m".repeat(1021) + ",2\n";
  private static final int ROWS_PER_RECORD_LIMIT = FileSource.MAX_RECORD_BYTES / ROW.length();
  private static final CsvFormat<Reading> FORMAT = FileFormat.ofCsv(Reading.class);

  @TempDir Path directory;
  private final RecordingOutput<Reading> output = new RecordingOutput<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsOneLineAndHoldsOneBlockAtATime(boolean following) throws IOException {
    int rowCount = ROWS_PER_RECORD_LIMIT + 1;
    Files.writeString(getFile(), START + ROW.repeat(rowCount));
    SourceReader<Reading> reader = openReader(following);

    for (int count = 0; reader.pollRecords(output); count = output.entries.size()) {
      assertThat(output.entries.size() - count).isLessThanOrEqualTo(128);
    }

    assertThat(output.entries).hasSize(rowCount);
    assertThat(output.errors).singleElement().asString().contains("line=2", "quote");
  }

  @Test
  void stillRefusesAClosedValueAboveTheLimit() throws IOException {
    Files.writeString(getFile(), START + ROW.repeat(ROWS_PER_RECORD_LIMIT) + "\",3\n");

    assertThatThrownBy(() -> TestFiles.readFiles(getFile(), FORMAT))
        .hasMessageContainingAll("line=2", "exceeds 16777216 bytes");
  }

  @Test
  void reportsTheWaitForAQuoteUntilItIsDecided() throws Exception {
    Files.writeString(getFile(), START + ROW);
    SourceReader<Reading> reader = openReader(true);
    while (reader.getStallCause().isEmpty()) {
      assertThat(reader.pollRecords(output)).isFalse();
      Thread.sleep(50);
    }
    assertThat(reader.getStallCause()).contains("line=2", "quote", "--partition 0 --offset 17");

    Files.writeString(getFile(), "\"n\",3\n", APPEND);
    readToEnd(reader);

    assertThat(output.entries).hasSize(2);
    assertThat(output.errors).hasSize(1);
    assertThat(reader.getStallCause()).isEmpty();
  }

  @Test
  void followsAValueThatSpansBlocks() throws IOException {
    Files.writeString(getFile(), START + ROW.repeat(200));
    SourceReader<Reading> reader = openReader(true);
    readToEnd(reader);
    Files.writeString(getFile(), "\"\"\" , 3\r\nn,4\r\n", APPEND);
    readToEnd(reader);

    assertThat(output.listValues())
        .containsExactly(new Reading("m,1\n" + ROW.repeat(200) + "\"", 3), new Reading("n", 4));
  }

  @ParameterizedTest
  @ValueSource(chars = {',', '\t'})
  void searchesByTheRulesOfTheParser(char delimiter) throws IOException {
    var random = new Random(delimiter);
    String alphabet = "\"\"\"a,\t \r\n";
    for (int round = 0; round < 800; round++) {
      var text = new StringBuilder();
      random
          .ints(1 + random.nextInt(9), 0, alphabet.length())
          .forEach(index -> text.append(alphabet.charAt(index)));
      byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
      var search = new QuoteSearch(delimiter, 0);
      search.searchStep(new TextFile(Files.write(getFile(), bytes), false), bytes.length);

      CsvRows.Row row =
          CsvRows.splitBlock(new Block(bytes, bytes.length, true), 0, delimiter, 1)
              .getRows()
              .getFirst();

      assertThat(search.isWellFormed()).as("text=%s", text).isEqualTo(row.error() == null);
      if (search.isWellFormed()) {
        assertThat(text.substring((int) search.getLength(), row.end())).isIn("", "\n");
      }
    }
  }

  private void readToEnd(SourceReader<Reading> reader) throws IOException {
    for (boolean more = true; more; ) {
      more = reader.pollRecords(output);
    }
  }

  private SourceReader<Reading> openReader(boolean following) {
    SourceReader<Reading> reader =
        (following
                ? FileSource.followFiles(getFile(), FORMAT)
                : FileSource.readOnce(getFile(), FORMAT))
            .createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    return reader;
  }

  private Path getFile() {
    return directory.resolve("readings");
  }
}
