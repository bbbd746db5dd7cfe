package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvQuotingTest {
  record Reading(String meter, long watts) {}

  private static final String HEADER = "meter,watts\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"\"m2", "m2,\"2", "\"m\"2,2", "m2,\"2\"0", "\"m \"2\"\",2", "\""})
  void rejectsOnlyTheLineWithInvalidQuotes(String line) throws IOException {
    for (String lastRow : List.of("\"m4\",4\n", "m4,4")) {
      RecordingOutput<Reading> output = readText(HEADER + "m1,1\n" + line + "\nm3,3\n" + lastRow);
      assertThat(output.listValues())
          .containsExactly(new Reading("m1", 1), new Reading("m3", 3), new Reading("m4", 4));
      assertThat(output.errors).singleElement().asString().contains("line=3", "quote");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void readsEveryIntactRowAmongTruncatedOnesAcrossBlocks(String lineBreak) throws IOException {
    var random = new Random(lineBreak.hashCode());
    List<String> pieces = List.of("a", "Å", ",", "\"", " ", "\n", "\r\n", "\r");
    var text = new StringBuilder(HEADER);
    var expected = new ArrayList<Reading>();
    int rowCount = 30_000;
    for (int index = 0; index < rowCount; index++) {
      var meter = new StringBuilder("m");
      random
          .ints(random.nextInt(12), 0, pieces.size())
          .mapToObj(pieces::get)
          .forEach(meter::append);
      if (random.nextInt(100) == 0) {
        text.append("\"truncated");
      } else {
        text.append('"').append(meter.toString().replace("\"", "\"\"")).append("\",").append(index);
        expected.add(new Reading(meter.toString(), index));
      }
      text.repeat(lineBreak, 1 + random.nextInt(2));
    }
    RecordingOutput<Reading> output = readText(text.toString());
    assertThat(output.listValues()).isEqualTo(expected);
    assertThat(output.errors).hasSize(rowCount - expected.size());
  }

  @Test
  void refusesAFileWhoseQuotesWouldTakeQuadraticTime() {
    assertThatThrownBy(() -> readText(HEADER + "a\",\"b\n".repeat(100_000)))
        .hasMessageContainingAll("readings", "many rows have an unclosed quote");
  }

  private RecordingOutput<Reading> readText(String text) throws IOException {
    return TestFiles.readFiles(
        Files.writeString(directory.resolve("readings"), text), FileFormat.ofCsv(Reading.class));
  }
}
