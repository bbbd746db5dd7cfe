package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A record above the header is never taken for a title. */
class CsvTitleTest {
  record Reading(Instant time, String meter, double energy, boolean estimated) {}

  record Sale(String shop, double amount) {}

  @Test
  void skipsATitleThatHasCellsOnlyAtAnotherDelimiter() throws IOException {
    List<String> delimiters = List.of(",", ";", "\t", "|");
    for (String delimiter : delimiters) {
      for (String other : delimiters.stream().filter(each -> !each.equals(delimiter)).toList()) {
        for (String title : List.of("Monday, January 4, 2027", "Oslo, Bergen, Turku, Umea")) {
          String text =
              title.replace(",", other) + "\ntime,meter,energy,estimated\n".replace(",", delimiter);
          byte[] bytes = text.getBytes(StandardCharsets.UTF_8);

          assertThat(
                  FileFormat.ofCsv(Reading.class)
                      .createParser(new Block(bytes, bytes.length, true))
                      .getHeaderLength())
              .isEqualTo(bytes.length);
        }
      }
    }
  }

  @Test
  void refusesARecordWithOneBadCellAboveTheHeader() {
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      String delimiter = List.of(",", ";", "\t", "|").get(random.nextInt(4));
      var names = new ArrayList<>(List.of("time", "meter", "energy", "estimated"));
      var cells = new ArrayList<>(List.of("2024-03-01T10:00:00Z", "m1", "1.5", "no"));
      long orderSeed = random.nextLong();
      Collections.shuffle(names, new Random(orderSeed));
      Collections.shuffle(cells, new Random(orderSeed));
      cells.set(random.nextInt(4), List.of("n/a", "", "-", "#VALUE!").get(random.nextInt(4)));
      cells.subList(4 - random.nextInt(3) / 2, 4).clear();
      String text = String.join(delimiter, cells) + "\n" + String.join(delimiter, names) + "\n";
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);

      assertThatThrownBy(
              () ->
                  FileFormat.ofCsv(Reading.class)
                      .createParser(new Block(bytes, bytes.length, true)),
              text)
          .hasMessageContainingAll("above the header", "withTitleRowCount(1)");
    }
  }

  @Test
  @ExpectedFailure(value = "csv-footer-or-title-misread", message = "the records")
  void readsNoFooterAsARecord(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "shop,amount\nOslo,1.5\nTotal,1.5\n");

    assertThat(TestFiles.readFiles(file, FileFormat.ofCsv(Sale.class)).listValues())
        .as("the records")
        .containsExactly(new Sale("Oslo", 1.5));
  }

  @Test
  @ExpectedFailure(value = "csv-footer-or-title-misread", message = "the rejects")
  void reportsAMalformedRowOfStringsAboveTheHeader(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "Oslo,n/a\nshop,amount\nUmea,1.5\n");

    assertThat(TestFiles.readFiles(file, FileFormat.ofCsv(Sale.class)).errors)
        .as("the rejects")
        .hasSize(1);
  }
}
