package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.testing.ExpectedFailure;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CsvTitleTest {
  record Shop(String city, String status) {}

  @TempDir Path directory;

  @Test
  @ExpectedFailure("csv-rows-above-header-dropped")
  void rejectsRecordsOfOnlyTextAboveTheHeader() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input"), "Oslo,open\nBergen,closed\ncity,status\nTurku,open\n");

    RecordingOutput<Shop> output = TestFiles.readFiles(file, FileFormat.ofCsv(Shop.class));

    assertThat(output.listValues()).containsExactly(new Shop("Turku", "open"));
    assertThat(output.errors).hasSize(2).allMatch(error -> error.contains("above the header"));
  }
}
