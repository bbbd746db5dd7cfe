package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer with little memory sends requests of 16 KiB, and commits only whole chunks. */
@Tag("process")
final class LargeChunkTest extends TableTest {
  private int rowCount;

  @BeforeEach
  void createTable() throws SQLException {
    server.executeSql(
        """
        CREATE TABLE target (id serial, meter text, time bigint CHECK (time >= 0), energy float8,
          sent timestamptz DEFAULT statement_timestamp())""");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void insertsAllRowsInOrderWithSmallRequests(int seed) throws IOException, SQLException {
    var random = new Random(seed);
    var chunks = new ArrayList<byte[]>();
    for (int index = 0; index < 20; index++) {
      chunks.add(createChunk(createRows(1 + random.nextInt(random.nextBoolean() ? 100 : 3000))));
    }

    openWriter(createAppendSink(Reading.class)).publishChunks(chunks, chunks.size());

    assertThat(
            server.executeSql(
                "SELECT count(*) FROM target WHERE time + 1 = id AND meter = 'Łódź \"}'"))
        .containsExactly(Integer.toString(rowCount));
    assertThat(server.executeSql("SELECT count(*) FROM target GROUP BY sent"))
        .allMatch(count -> Integer.parseInt(count) < 500);
    assertThat(openWriter(createAppendSink(Reading.class)).getPublishedSequence()).isEqualTo(20);
  }

  @Test
  void rollsBackAChunkWhoseLastRequestFails() throws IOException, SQLException {
    Record[] rows = createRows(3000);
    rows[rows.length - 1] = new Reading("", -1, 0);
    SinkWriter writer = openWriter(createAppendSink(Reading.class));

    assertThatThrownBy(() -> writer.publishChunks(List.of(createChunk(rows)), 1))
        .isInstanceOf(RecordRefusedException.class);

    assertThat(readRows()).isEmpty();
    assertThat(openWriter(createAppendSink(Reading.class)).getPublishedSequence()).isZero();
  }

  private Record[] createRows(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> new Reading("Łódź \"}", rowCount++, 1))
        .toArray(Record[]::new);
  }
}
