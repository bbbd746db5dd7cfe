package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source reads what the sink has written, or names the declaration that it needs. */
final class CsvRoundTripTest {
  record Report(String status, Instant time, double amount) {}

  private static final CsvFormat<Report> FORMAT = FileFormat.ofCsv(Report.class);
  private static final List<Report> REPORTS =
      IntStream.range(0, 3000).mapToObj(CsvRoundTripTest::createReport).toList();

  @TempDir Path directory;

  @Test
  void readsEachRecordIfTheEscapingIsDeclared() throws IOException {
    assertThat(TestFiles.readFiles(writeFile(FORMAT), FORMAT.withFormulaEscaping()).listValues())
        .isEqualTo(REPORTS);

    CsvFormat<Report> verbatim = FORMAT.withoutFormulaEscaping();
    assertThat(TestFiles.readFiles(writeFile(verbatim), verbatim).listValues()).isEqualTo(REPORTS);
  }

  @Test
  void rejectsOnlyTheEscapedRowsByDefault() throws IOException {
    RecordingOutput<Report> output = TestFiles.readFiles(writeFile(FORMAT), FORMAT);

    assertThat(output.listValues())
        .isEqualTo(
            REPORTS.stream()
                .filter(report -> !report.status().matches("(?s)'*[-=+@\t\r].*"))
                .toList());
    assertThat(output.errors)
        .hasSize(REPORTS.size() - output.entries.size())
        .allMatch(error -> error.contains("withFormulaEscaping()"));
  }

  private Path writeFile(CsvFormat<Report> format) throws IOException {
    var bytes = new ByteWriter();
    byte[] header = format.createHeader();
    bytes.writeBytes(header, 0, header.length);
    REPORTS.forEach(report -> format.createEncoder().encodeValue(report, bytes));
    return Files.write(directory.resolve("reports"), bytes.toByteArray());
  }

  private static Report createReport(int seed) {
    var random = new Random(seed * 7919L);
    String alphabet = "'''-=+@\t\r\n\", ;aä5";
    return new Report(
        random
            .ints(random.nextInt(5), 0, alphabet.length())
            .mapToObj(index -> alphabet.substring(index, index + 1))
            .collect(Collectors.joining()),
        Instant.ofEpochSecond(
            random.nextLong() >> random.nextInt(10, 40), random.nextInt(3) * 123_456_789L),
        random.nextInt(-5000, 5000) / 1000.0 * Math.pow(10, random.nextInt(-12, 12)));
  }
}
