package io.weir.connector.file;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.SourceReader;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each row of a {@link RandomTable} is read exactly or reported, however the file is read. */
final class CsvPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("weir.csvSeedCount", 1000);
  private static final Pattern LINE_NUMBER = Pattern.compile("line=(\\d+)");

  /**
   * What a reader has reported.
   *
   * @param failure the error that has refused the file or stopped the reader, or ""
   */
  private record Result(
      List<? extends RecordingOutput.Entry<?>> entries, List<String> errors, String failure) {}

  @TempDir Path directory;

  @Test
  void readsEachRowExactlyOrReportsIt() throws IOException {
    int regularCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var table = new RandomTable(seed);
      Result result = readOnce(table, table.type);
      String description = describeTable(seed, table) + result;

      var unreadRecords = new TreeMap<>(table.recordsByOffset);
      for (RecordingOutput.Entry<?> entry : result.entries()) {
        assertThat((Object) entry.value())
            .as(description)
            .isEqualTo(unreadRecords.remove(entry.offset()));
      }
      List<Long> rejectedLines = result.errors().stream().map(CsvPropertyTest::findLine).toList();
      long failedLine = result.failure().isEmpty() ? Long.MAX_VALUE : findLine(result.failure());
      String text = new String(table.getBytes(), StandardCharsets.ISO_8859_1);
      for (long offset : unreadRecords.keySet()) {
        long line = text.substring(0, (int) offset + 1).lines().count();
        assertThat(line >= failedLine || rejectedLines.contains(line))
            .as("line=%d is reported: %s", line, description)
            .isTrue();
      }
      if (table.irregularities.isEmpty()) {
        regularCount++;
        assertThat(result.failure()).as(description).isEmpty();
        assertThat(result.errors()).as(description).isEmpty();
      } else if (!result.failure().isEmpty()) {
        assertThat(result.failure()).as(description).containsPattern("with[A-Z]");
      }
    }
    assertThat(regularCount).isGreaterThan(SEED_COUNT / 5);
  }

  @Test
  void givesOneResultForAllAppendsAndRestores() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var table = new RandomTable(seed);
      assertThat(followFile(table, table.type, new Random(seed)))
          .as(describeTable(seed, table))
          .isEqualTo(readOnce(table, table.type));
    }
  }

  private <T extends Record> Result readOnce(RandomTable table, Class<T> type) throws IOException {
    Path file = Files.write(directory.resolve("input"), table.getBytes());
    var output = new RecordingOutput<T>();
    try (SourceReader<T> reader =
        FileSource.readOnce(file, FileFormat.ofCsv(type))
            .createReader(TestFiles.CONTEXT, () -> {})) {
      reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
      while (output.finishedPartitions.isEmpty()) {
        reader.pollRecords(output);
      }
      return new Result(output.entries, output.errors, "");
    } catch (IOException | RuntimeException exception) {
      return new Result(output.entries, output.errors, String.valueOf(exception.getMessage()));
    }
  }

  /** Restores the reader at random rows: with its identity, with that of 0.3.0, or without one. */
  private <T extends Record> Result followFile(RandomTable table, Class<T> type, Random random)
      throws IOException {
    byte[] bytes = table.getBytes();
    Path file = Files.write(directory.resolve("input"), new byte[0]);
    FileSource<T> source = FileSource.followFiles(file, FileFormat.ofCsv(type));
    var output = new RecordingOutput<T>();
    SourceReader<T> reader = source.createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    try {
      for (int start = 0, end; start < bytes.length; start = end) {
        end = Math.min(bytes.length, start + 1 + random.nextInt(random.nextBoolean() ? 8 : 200));
        Files.write(file, Arrays.copyOfRange(bytes, start, end), APPEND);
        for (boolean progressed = true; progressed; ) {
          output.accepting = random.nextBoolean();
          progressed = reader.pollRecords(output);
          if (random.nextInt(8) == 0) {
            int fieldCount = List.of(0, 4, 5, 5).get(random.nextInt(4));
            String identity =
                Arrays.stream(reader.getLogIdentity(0).split(" ", -1))
                    .limit(fieldCount)
                    .collect(Collectors.joining(" "));
            reader = source.createReader(TestFiles.CONTEXT, () -> {});
            reader.restorePartition(0, output.nextOffsets.getOrDefault(0, 0L), identity);
            progressed = true;
          }
        }
      }
      return new Result(output.entries, output.errors, "");
    } catch (IOException | RuntimeException exception) {
      return new Result(output.entries, output.errors, String.valueOf(exception.getMessage()));
    }
  }

  /** Returns 0 for the refusal of a whole file. */
  private static long findLine(String message) {
    var matcher = LINE_NUMBER.matcher(message);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }

  private static String describeTable(int seed, RandomTable table) {
    return "seed=%d %s\n%s\n"
        .formatted(
            seed, table.irregularities, new String(table.getBytes(), StandardCharsets.UTF_8));
  }
}
