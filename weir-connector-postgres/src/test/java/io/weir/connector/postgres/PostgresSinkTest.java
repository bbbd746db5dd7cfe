package io.weir.connector.postgres;

import static io.weir.testing.connector.Sample.createSamples;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.RecordDiverter;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.testing.connector.Sample;
import io.weir.testing.connector.SinkContract;
import io.weir.testing.server.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class PostgresSinkTest extends SinkContract {
  record Typed(
      long zoned,
      long local,
      double amount,
      boolean order,
      List<Integer> counts,
      Map<String, String> tags,
      @Nullable String note) {}

  private static PostgresServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = new PostgresServer();
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void createTables() throws SQLException {
    server.executeSql(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE samples (id bigserial, key text, number bigint, text text);
        CREATE TABLE latest (key text PRIMARY KEY, number smallint, text text)""");
  }

  @Override
  protected Sink<Sample> createSink(int shardCount) {
    return PostgresSink.ofAppend(server.getUrl(), "samples", Sample.class, "key")
        .withShardCount(shardCount);
  }

  @Override
  protected List<Sample> readOutput() throws SQLException, MalformedRecordException {
    var samples = new ArrayList<Sample>();
    for (String row : server.executeSql("SELECT to_json(samples) FROM samples ORDER BY id")) {
      byte[] bytes = row.getBytes(StandardCharsets.UTF_8);
      samples.add(
          Json.createDecoder(Sample.class, JsonNaming.SNAKE_CASE)
              .decodeValue(bytes, 0, bytes.length));
    }
    return samples;
  }

  @Override
  protected void deleteProgress() throws SQLException {
    server.executeSql("DELETE FROM weir_progress");
  }

  @Test
  void checksTheConnectionWithoutTheTable() throws Exception {
    PostgresSink.ofAppend(server.getUrl(), "missing", Sample.class).checkConnection();
    var refused = PostgresSink.ofAppend(server.getUrl() + "wrong", "missing", Sample.class);
    assertThatThrownBy(refused::checkConnection).hasMessageContaining("authentication failed");
  }

  @Test
  void stopsAnOpenWriterWhoseProgressHasGoneBack() throws Exception {
    Sink<Sample> sink = createSink(1);
    SinkWriter writer = openWriter(sink, 1, 1, 0);
    writer.publishChunks(List.of(createChunk(sink, createSamples(0, 10))), 1);
    server.executeSql("UPDATE weir_progress SET sequence = 0; TRUNCATE samples");
    List<byte[]> second = List.of(createChunk(sink, createSamples(10, 20)));
    assertThatThrownBy(() -> writer.publishChunks(second, 2)).hasMessageContaining("sequence=1");
    assertThat(readOutput()).isEmpty();
  }

  @Test
  void sharesOneSessionOfATransactionPooler() throws Exception {
    server.executeSql("ALTER TABLE latest ADD CHECK (number >= 0)");
    String url = server.startPooler() + "&prepareThreshold=1";
    Sink<Sample> append = PostgresSink.ofAppend(url, "samples", Sample.class);
    SinkWriter appendWriter = openWriter(append, 1, 1, 0);
    Sink<Sample> upsert = PostgresSink.ofUpsert(url, "latest", Sample.class, "key");
    SinkWriter upsertWriter = openWriter(upsert, 1, 1, 0);
    for (int index = 0; index < 14; index++) {
      appendWriter.publishChunks(
          List.of(createChunk(append, createSamples(index, index + 1))), index + 1);
      upsertWriter.publishChunks(
          List.of(createChunk(upsert, createSamples(70 + index, 71 + index))), index + 1);
    }
    assertOutput(createSamples(0, 14));
    assertThat(server.executeSql("SELECT number FROM latest ORDER BY key"))
        .containsExactly("77", "78", "79", "80", "81", "82", "83");
  }

  @Test
  void divertsOnlyTheRefusedRowsOfAChunk() throws Exception {
    server.executeSql("ALTER TABLE latest ADD CHECK (number <> 8)");
    Sink<Sample> sink = createUpsertSink();
    byte[] chunk = createChunk(sink, createSamples(0, 10));
    assertThatThrownBy(() -> openWriter(sink, 1, 1, 0).publishChunks(List.of(chunk), 1))
        .isInstanceOf(RecordRefusedException.class);
    try (SinkWriter writer = openWriter(sink, 1, 2, 0)) {
      RecordDiverter failing =
          _ -> {
            throw new IOException("store outage");
          };
      assertThatThrownBy(() -> writer.publishAcceptedRecords(chunk, 1, failing))
          .hasMessage("store outage");
    }
    assertThat(server.executeSql("TABLE latest")).isEmpty();
    var refused = new ArrayList<RecordDiverter.RefusedRecord>();
    openWriter(sink, 1, 3, 0).publishAcceptedRecords(chunk, 1, refused::addAll);
    assertThat(refused).singleElement().asString().contains("\"number\":8", "check constraint");
    assertThat(server.executeSql("SELECT number FROM latest ORDER BY key"))
        .containsExactly("7", "1", "9", "3", "4", "5", "6");
    assertThat(openWriter(sink, 1, 4, 0).getPublishedSequence()).isEqualTo(1);
  }

  /** A table with a check constraint takes one statement for each row. */
  @ParameterizedTest
  @ValueSource(strings = {"", "ALTER TABLE latest ADD CHECK (number >= 0)"})
  void keepsTheLastRecordOfEachKey(String alteration) throws Exception {
    server.executeSql(alteration);
    Sink<Sample> sink = createUpsertSink();
    SinkWriter paused = openWriter(sink, 1, 1, 0);
    byte[] first = createChunk(sink, createSamples(0, 50));
    SinkWriter writer = openWriter(sink, 1, 2, 0);
    writer.publishChunks(List.of(first, createChunk(sink, createSamples(50, 70))), 2);
    writer.publishChunks(List.of(createChunk(sink, createSamples(70, 72))), 3);
    assertThatThrownBy(() -> paused.publishChunks(List.of(first), 1))
        .isInstanceOf(IOException.class);
    assertThat(server.executeSql("SELECT number FROM latest ORDER BY key"))
        .containsExactly("70", "71", "65", "66", "67", "68", "69");
  }

  @Test
  void quotesNamesInsideTheRowLoop() throws Exception {
    String table = "\"it's? $$ \\ %s\"";
    server.executeSql(
        "CREATE TABLE " + table + " (LIKE latest INCLUDING ALL, CHECK (number >= 0))");
    Sink<Sample> sink = PostgresSink.ofUpsert(server.getUrl(), table, Sample.class, "key");
    openWriter(sink, 1, 1, 0).publishChunks(List.of(createChunk(sink, createSamples(0, 9))), 1);
    assertThat(server.executeSql("SELECT sum(number) FROM " + table)).containsExactly("35");
  }

  @Test
  void convertsValuesToTheColumnTypes() throws Exception {
    server.executeSql(
        """
        CREATE TABLE "My; Table?" (zoned timestamptz, local timestamp(3), amount numeric(6, 2),
          "order" boolean, counts integer[], tags jsonb, note varchar(5))""");
    Sink<Typed> sink = PostgresSink.ofAppend(server.getUrl(), "\"My; Table?\"", Typed.class);
    var row =
        new Typed(1704164645678L, 1704164645678L, 1.5, true, List.of(1, 2), Map.of("a", "b"), null);
    openWriter(sink, 1, 1, 0).publishChunks(List.of(createChunk(sink, List.of(row))), 1);
    assertThat(
            server.executeSql(
                """
                SELECT concat_ws('|', zoned AT TIME ZONE 'UTC', local, amount, "order", counts, tags, note)
                FROM "My; Table?"
                """))
        .containsExactly(
            "2024-01-02 03:04:05.678|2024-01-02 03:04:05.678|1.50|t|{1,2}|{\"a\": \"b\"}");
  }

  @Test
  void keepsPublishedRowsThroughAServerCrash() throws Exception {
    Sink<Sample> sink =
        PostgresSink.ofAppend(
            server.getUrl() + "&options=-c%20synchronous_commit=off", "samples", Sample.class);
    List<byte[]> second = List.of(createChunk(sink, createSamples(10, 20)));
    SinkWriter writer = openWriter(sink, 1, 1, 0);
    writer.publishChunks(List.of(createChunk(sink, createSamples(0, 10))), 1);
    server.crashAndRestart();
    assertThatThrownBy(() -> writer.publishChunks(second, 2)).isInstanceOf(IOException.class);
    SinkWriter reopened = openWriter(sink, 1, 1, 0);
    assertThat(reopened.getPublishedSequence()).isEqualTo(1);
    reopened.publishChunks(second, 2);
    assertOutput(createSamples(0, 20));
  }

  @Test
  void publishesARefusedRowOnceTheTableAcceptsIt() throws Exception {
    Sink<Sample> sink = createUpsertSink();
    List<byte[]> chunks = List.of(createChunk(sink, createSamples(40_000, 40_001)));
    assertThatThrownBy(() -> openWriter(sink, 1, 1, 0).publishChunks(chunks, 1))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("latest", "40000");
    server.executeSql("ALTER TABLE latest ALTER number TYPE bigint");
    SinkWriter writer = openWriter(sink, 1, 2, 0);
    assertThat(writer.getPublishedSequence()).isZero();
    writer.publishChunks(chunks, 1);
    assertThat(server.executeSql("SELECT number FROM latest")).containsExactly("40000");
  }

  @Test
  void refusesAnUnsuitableDestinationAtSubmission() {
    String url = server.getUrl();
    Map.of(
            PostgresSink.ofAppend(url, "absent", Sample.class), "does not exist",
            PostgresSink.ofAppend(url, "samples; DROP TABLE latest", Sample.class), "invalid name",
            PostgresSink.ofAppend(url, "samples", Typed.class), "has no column=zoned",
            PostgresSink.ofUpsert(url, "samples", Sample.class, "key"), "no unique",
            PostgresSink.ofAppend(url + "wrong", "samples", Sample.class), "authentication failed")
        .forEach(
            (sink, expected) ->
                assertThatThrownBy(sink::fetchPartitionCount)
                    .hasMessageContaining(expected)
                    .hasMessageNotContaining("password="));
  }

  @Test
  void refusesNulAndUnpairedSurrogatesBeforeTheyAreStaged() {
    var encoder = createSink(1).createEncoder();
    assertThat(encoder.encodeRecord(new Sample("a", 1, "\\u0000"), new ByteWriter()))
        .isNotNegative();
    assertThatThrownBy(() -> encoder.encodeRecord(new Sample("a", 1, "\0"), new ByteWriter()))
        .hasMessageContaining("U+0000");
    assertThatThrownBy(
            () -> encoder.encodeRecord(new Sample("a", 1, "😀".substring(0, 1)), new ByteWriter()))
        .hasMessageContaining("unpaired surrogate U+D83D");
  }

  private static Sink<Sample> createUpsertSink() {
    return PostgresSink.ofUpsert(server.getUrl(), "latest", Sample.class, "key");
  }
}
