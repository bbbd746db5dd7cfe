package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SourceReader;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first number with a decimal separator fixes it for the rows after it. */
final class CsvNumberTest {
  record Sale(long count, double amount) {}

  private static final CsvFormat<Sale> FORMAT = FileFormat.ofCsv(Sale.class);

  @TempDir Path directory;

  /** The cell {@code amount} stands for a repeated header. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      value = {
        "; / 1.234 12.500 950 / 950 / 2",
        "| / 1.234 2,5 1.234 1,234 / 2.5 1234 1.234 / 1",
        "; / 2.5 1.234 1,234 2,5 / 2.5 1.234 1234 / 1",
        "; / 1.234.567 1.234 2.5 / 1234567 1234 / 1",
        "; / 1. 1.234, 1.234 / 1 1234 / 1",
        "; / 1.234E3 1.234 / 1234 1.234 / 0",
        "; / 2.5 amount 1.234 2,5 1.234 / 2.5 2.5 1234 / 1",
        ", / 1,234 1.234 2.5 1,234 2,5 / 1.234 2.5 1234 / 2",
        ", / 2,5 1.234 amount 1.234 / 2.5 1234 / 1"
      })
  void readsNumbersByTheFirstSeparator(
      char delimiter, String cells, String expectedAmounts, int rejectCount) throws IOException {
    var text = new StringBuilder();
    for (String cell : ("amount " + cells).split(" ", -1)) {
      text.append("%s%s\"%s\"\n".formatted(cell.equals("amount") ? "count" : "1", delimiter, cell));
    }
    RecordingOutput<Sale> output = readText(text.toString(), FORMAT);

    assertThat(output.listValues().stream().map(Sale::amount))
        .isEqualTo(Stream.of(expectedAmounts.split(" ", -1)).map(Double::valueOf).toList());
    assertThat(output.errors)
        .hasSize(rejectCount)
        .allMatch(error -> error.contains("withDecimalSeparator"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,\"2,5\"", "1,\"1,234\"", "1,1.234.567", "1.000,1"})
  void stopsAtANumberThatPutsTheAssumedPointInDoubt(String row) throws IOException {
    String text = "count,amount\n1,1.234\n" + "1,950\n".repeat(250) + row;
    assertThatThrownBy(() -> readText(text, FORMAT))
        .hasMessageContainingAll("line=253", "withDecimalSeparator");

    assertThat(readText(text, FORMAT.withDecimalSeparator(',')).listValues())
        .hasSize(252)
        .startsWith(new Sale(1, 1234));
  }

  @Test
  @ExpectedFailure(value = "grouped-number-read-as-fraction", message = "a grouped 1234")
  void readsNoGroupedNumberAsAFraction() throws IOException {
    assertThat(readText("count,amount\n1,950\n2,1.234\n", FORMAT).listValues())
        .as("a grouped 1234")
        .doesNotContain(new Sale(2, 1.234));
  }

  @Test
  void takesEvidenceFromTheWholeRowButNotFromAMalformedOne() throws IOException {
    assertThat(readText("count;amount\nx;2.5\n1.000;2,5\n", FORMAT).listValues())
        .containsExactly(new Sale(1000, 2.5));
    assertThat(readText("count,amount\nx,\"2,5\"\n1,1.234\n", FORMAT).errors).hasSize(2);
  }

  @Test
  void assumesNoPointForAnIntegerOrAFileOfOneColumn() throws IOException {
    record Amount(double amount) {}

    assertThat(readText("count,amount\n1.000,1\n", FORMAT).errors)
        .singleElement()
        .asString()
        .contains("is ambiguous");
    assertThat(readText("amount\n1.234\n", FileFormat.ofCsv(Amount.class)).errors)
        .singleElement()
        .asString()
        .contains("is ambiguous");
  }

  /** A repair leaves no identity, and may have skipped any text. */
  @Test
  void derivesTheSeparatorFromAPrefixWithUnreadableRows() throws IOException {
    String prefix =
        "count;amount\n\"open\nprice;count\n"
            + "x".repeat(FileSource.MAX_RECORD_BYTES + 1)
            + "\n"
            + "1;1\n".repeat(50_000)
            + "1;2,5";
    Path file = Files.writeString(directory.resolve("input"), prefix + "\n1;1.234\n");
    SourceReader<Sale> reader =
        FileSource.followFiles(file, FORMAT).createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, prefix.length());

    assertThat(readAvailableRows(reader)).containsExactly(new Sale(1, 1234));
    assertThat(reader.getLogIdentity(0)).endsWith(" COMMA");
  }

  @Test
  void prefersTheDeclarationAndThenTheStoredSeparatorToThePrefix() throws IOException {
    String prefix = "count;amount\n1;1\n";
    Path file = Files.writeString(directory.resolve("input"), prefix + "1;1.234\n");
    var readPrefix = new ReadPrefix();
    readPrefix.appendBytes(Files.readAllBytes(file), 0, prefix.length());
    String identity = readPrefix.getFingerprint().formatText() + " 0 COMMA";
    for (CsvFormat<Sale> format : List.of(FORMAT, FORMAT.withDecimalSeparator('.'))) {
      SourceReader<Sale> reader =
          FileSource.followFiles(file, format).createReader(TestFiles.CONTEXT, () -> {});
      reader.restorePartition(0, prefix.length(), identity);

      assertThat(readAvailableRows(reader))
          .containsExactly(new Sale(1, format.equals(FORMAT) ? 1234 : 1.234));
    }
  }

  /** Release 0.3.0, {@code skip-record} or {@code set-position} has passed the stop. */
  @Test
  void assumesNoPointBelowARowThatHasContradictedIt() throws IOException {
    String prefix = "count,amount\n1,1.234\n2,\"2,5\"";
    Path file =
        Files.writeString(directory.resolve("input"), prefix + "\n3,1.234\n4,\"3,5\"\n5,1.234\n");
    SourceReader<Sale> reader =
        FileSource.followFiles(file, FORMAT).createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, prefix.length());

    assertThat(readAvailableRows(reader)).containsExactly(new Sale(4, 3.5), new Sale(5, 1234));
  }

  @Test
  void ignoresTheSeparatorThatWasStoredForADeclaredTitle() throws IOException {
    record Amount(double amount) {}

    String title = "Amount,\n";
    Path file = Files.writeString(directory.resolve("input"), title + "day;amount\n1;1.234\n2;7\n");
    SourceReader<Amount> reader =
        FileSource.followFiles(file, FileFormat.ofCsv(Amount.class).withTitleRowCount(1))
            .createReader(TestFiles.CONTEXT, () -> {});
    reader.restorePartition(0, title.length(), "0 0 0 0 EXPECTED_POINT");

    assertThat(readAvailableRows(reader)).containsExactly(new Amount(7));
  }

  private static <T> List<T> readAvailableRows(SourceReader<T> reader) throws IOException {
    var output = new RecordingOutput<T>();
    for (boolean progressed = true; progressed; ) {
      progressed = reader.pollRecords(output);
    }
    return output.listValues();
  }

  private <T extends Record> RecordingOutput<T> readText(String text, CsvFormat<T> format)
      throws IOException {
    return TestFiles.readFiles(Files.writeString(directory.resolve("input"), text), format);
  }
}
