package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.SourceReader;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSource;
import io.weir.state.StoredPositions;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The position at which a cut stops the copy of a shared source is valid only in its own log. */
@ParameterizedClass(name = "following={0}")
@ValueSource(booleans = {false, true})
final class LimitedReaderTest implements LimitedReader.Limits {
  record Sale(long count, double amount) {}

  private static final ConnectorContext CONTEXT =
      new ConnectorContext("job", "job-1", 1, 1, "input", 0);
  private static final String ROWS = "count;amount\n1;1\n2;2\n3;3\n4;2,5";

  private final boolean following;
  private final RecordingOutput<Object> output = new RecordingOutput<>();
  private final SourcePartition partition =
      new SourcePartition(
          0,
          new PartitionStart(
              new StoredPositions.Position(0, SourceReader.EARLIEST_OFFSET, 0, false),
              "",
              OffsetAdjustment.NONE),
          new JumpSettings(null, 0, 0, 0, 0, 0, false, null),
          0);
  private long limit;

  @TempDir Path directory;

  LimitedReaderTest(boolean following) {
    this.following = following;
  }

  @Override
  public boolean hasLimits() {
    return limit < Long.MAX_VALUE;
  }

  @Override
  public long getLimit(int index) {
    return limit;
  }

  @Override
  public Map<Integer, Long> getEndOffsets() {
    return Map.of();
  }

  @Test
  void identifiesTheLogAtTheEndOfItsLastRow() throws IOException {
    assertRefusesReplacedRow(ROWS, "\n");
  }

  @Test
  void identifiesTheLogAtItsEnd() throws IOException {
    assertRefusesReplacedRow(ROWS + "\n", "");
  }

  @Test
  void identifiesTheLogBetweenTwoRows() throws IOException {
    assertRefusesReplacedRow(ROWS + "\n", "5;5\n");
  }

  @Test
  void refusesAReplacedLogWhenTheLimitIsLifted() throws IOException {
    try (LimitedReader reader = readToLimit(ROWS + "\n", "5;5\n")) {
      writeLog(ROWS.replace("4;", "9;") + "\n5;5\n");
      limit = Long.MAX_VALUE;

      assertThatThrownBy(() -> pollRecords(reader)).isInstanceOf(InvalidPositionException.class);
    }
  }

  /** The identity precedes the row that has fixed the decimal separator. */
  @Test
  void continuesFromALimitInALongRangeWithoutRecords() throws IOException {
    String prefix = ROWS + "\n".repeat(100);
    String identity = readIdentity(prefix, "\n5;1.234\n");

    continueAtLimit(identity);
    assertThat(output.listValues()).hasSize(5).endsWith(new Sale(5, 1234));

    writeLog(prefix.replace("1;", "9;") + "\n5;1.234\n");
    assertThatThrownBy(() -> continueAtLimit(identity))
        .isInstanceOf(InvalidPositionException.class);
  }

  private void assertRefusesReplacedRow(String prefix, String suffix) throws IOException {
    String identity = readIdentity(prefix, suffix);
    continueAtLimit(identity);

    writeLog(prefix.replace("4;", "9;") + suffix);

    assertThatThrownBy(() -> continueAtLimit(identity))
        .isInstanceOf(InvalidPositionException.class);
  }

  private String readIdentity(String prefix, String suffix) throws IOException {
    try (LimitedReader reader = readToLimit(prefix, suffix)) {
      return reader.getLogIdentity(0);
    }
  }

  private LimitedReader readToLimit(String prefix, String suffix) throws IOException {
    writeLog(prefix + suffix);
    limit = prefix.length();
    var reader = new LimitedReader(this::createReader, List.of(partition), this);
    reader.addPartition(0, partition.nextOffset);
    pollRecords(reader);
    assertThat(partition.nextOffset).isEqualTo(limit);
    assertThat(output.listValues()).hasSize(4);
    return reader;
  }

  private void continueAtLimit(String identity) throws IOException {
    try (SourceReader<Object> reader = createReader()) {
      reader.restorePartition(0, limit, identity);
      pollRecords(reader);
    }
  }

  private void pollRecords(SourceReader<Object> reader) throws IOException {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = reader.pollRecords(output);
      partition.nextOffset = output.nextOffsets.getOrDefault(0, partition.nextOffset);
    }
  }

  private void writeLog(String text) throws IOException {
    Files.writeString(directory.resolve("input.csv"), text);
  }

  @SuppressWarnings("unchecked")
  private SourceReader<Object> createReader() {
    FileFormat<Sale> format = FileFormat.ofCsv(Sale.class);
    FileSource<?> source =
        following
            ? FileSource.followFiles(directory, format)
            : FileSource.readOnce(directory, format);
    return (SourceReader<Object>) source.createReader(CONTEXT, () -> {});
  }
}
