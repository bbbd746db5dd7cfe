package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.connector.SinkWriters;
import io.weir.testing.server.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class UpsertTest {
  record Row(@Nullable String key, long number, @Nullable String note) {}

  private static final String CREATE_SCHEMA =
      """
      DROP SCHEMA public CASCADE; CREATE SCHEMA public;
      CREATE FUNCTION trim_key() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.key = trim(NEW.key); RETURN NEW; END';
      CREATE FUNCTION add_number() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.number = NEW.number + OLD.number; RETURN NEW; END';
      CREATE TABLE target (key %s, number bigint, note text); %s""";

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | text UNIQUE       | ''
          true  | text PRIMARY KEY  | ''
          false | integer UNIQUE    | ''
          false | numeric UNIQUE    | ''
          false | char(3) UNIQUE    | ''
          false | varchar(1) UNIQUE | ''
          false | text UNIQUE NULLS NOT DISTINCT | ''
          true  | text UNIQUE | ALTER TABLE target ALTER note SET NOT NULL
          true  | text UNIQUE | ALTER TABLE target ADD CHECK (number % 5 > 0)
          false | text UNIQUE | ALTER TABLE target ADD UNIQUE (note) DEFERRABLE INITIALLY DEFERRED
          false | text UNIQUE | ALTER TABLE target ADD FOREIGN KEY (note) REFERENCES target (key)
          false | text UNIQUE | CREATE TRIGGER t BEFORE INSERT ON target FOR EACH ROW EXECUTE FUNCTION trim_key()
          false | text UNIQUE | CREATE TRIGGER t BEFORE UPDATE ON target FOR EACH ROW EXECUTE FUNCTION add_number()
          """)
  void writesAndRefusesTheSameRowsAtAnyBatchSize(
      boolean expectedConsistency, String keyDefinition, String alteration) throws Exception {
    var random = new Random(1);
    List<String> texts = Arrays.asList("1", "1 ", "1.0", "2", "3", "{\"},\\", null);
    List<Row> rows =
        IntStream.range(0, 40)
            .mapToObj(
                number ->
                    new Row(
                        texts.get(random.nextInt(texts.size())),
                        number,
                        texts.get(random.nextInt(texts.size()))))
            .toList();
    String schema = CREATE_SCHEMA.formatted(keyDefinition, alteration);

    List<String> expected = writeRows(schema, rows, 1);

    assertThat(expected).anyMatch(outcome -> !outcome.startsWith("refused"));
    assertThat(writeRows(schema, rows, 7)).isEqualTo(expected);
    assertThat(writeRows(schema, rows, rows.size())).isEqualTo(expected);
    assertThat(createSink().fetchHashConsistency()).isEqualTo(expectedConsistency);
  }

  /** Shards commit in any order, so a sink may use them only if that order changes no outcome. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE target ADD CHECK (number % 5 > 0)",
        "ALTER TABLE target ADD UNIQUE (note, key)",
        "ALTER TABLE target ADD id uuid PRIMARY KEY DEFAULT gen_random_uuid()",
        "CREATE INDEX ON target (note)",
        "ALTER TABLE target ADD UNIQUE (note)",
        "ALTER TABLE target ADD EXCLUDE (note WITH =)",
        "CREATE UNIQUE INDEX ON target (note) INCLUDE (key)",
        "CREATE UNIQUE INDEX ON target (lower(note))",
        "ALTER TABLE target ADD code text GENERATED ALWAYS AS (upper(note)) STORED UNIQUE",
        "ALTER TABLE target ADD one int DEFAULT 1; CREATE UNIQUE INDEX ON target (one) WHERE note > ''",
        "ALTER TABLE target ADD FOREIGN KEY (note) REFERENCES target (key)",
        """
        DROP TABLE target; CREATE TABLE target (key text UNIQUE, number bigint, note text) PARTITION BY LIST (key);
        CREATE TABLE part PARTITION OF target DEFAULT; ALTER TABLE part ADD UNIQUE (note)"""
      })
  void usesSeveralShardsExactlyIfTheOrderOfKeysHasNoEffect(String alteration) throws Exception {
    var random = new Random(1);
    List<Row> rows =
        IntStream.range(0, 30)
            .mapToObj(
                number ->
                    new Row(
                        "" + random.nextInt(4),
                        number,
                        random.nextInt(3) == 0 ? null : "" + random.nextInt(4)))
            .toList();
    String schema = CREATE_SCHEMA.formatted("text UNIQUE", alteration);

    var outcomes = new HashSet<Set<String>>();
    for (List<Row> order :
        List.of(rows, rows.stream().sorted(Comparator.comparing(Row::key)).toList())) {
      var outcome = new HashSet<>(writeRows(schema, order, order.size()));
      outcome.removeIf(line -> !line.startsWith("refused"));
      outcome.addAll(server.executeSql("SELECT (key, number, note)::text FROM target"));
      outcomes.add(outcome);
    }

    assertThat(createSink().fetchHashConsistency()).isEqualTo(outcomes.size() == 1);
    assertThat(
            PostgresSink.ofAppend(server.getUrl(), "target", Row.class, "key")
                .fetchHashConsistency())
        .isEqualTo(!alteration.contains("REFERENCES"));
  }

  @Test
  void describesTheTypesOfNestedComponentsWithoutTheirClassNames() {
    record Whole(long amount) {}
    record Renamed(long amount) {}
    record Fraction(double amount) {}
    record WholeRow(List<Whole> items) {}
    record RenamedRow(List<Renamed> items) {}
    record FractionRow(List<Fraction> items) {}

    assertThat(listFieldTypes(Whole.class)).isNotEqualTo(listFieldTypes(Fraction.class));
    assertThat(listFieldTypes(WholeRow.class))
        .isEqualTo(listFieldTypes(RenamedRow.class))
        .isNotEqualTo(listFieldTypes(FractionRow.class));
  }

  private List<String> listFieldTypes(Class<? extends Record> type) {
    return PostgresSink.ofAppend(server.getUrl(), "target", type).listFieldTypes();
  }

  @Test
  void declaresTheUniqueKeyThatOnlyAnUpsertNeeds() {
    assertThat(
            PostgresSink.ofUpsert(server.getUrl(), "target", TableTest.Reading.class, "meter")
                .listConstraints())
        .containsExactly("unique [meter]");
    assertThat(
            PostgresSink.ofAppend(server.getUrl(), "target", TableTest.Reading.class, "meter")
                .listConstraints())
        .isEmpty();
  }

  @Test
  void keepsTheLastSpellingOfAKeyAndEachRowWithoutOne() throws Exception {
    List<Row> rows =
        List.of(
            new Row("1", 1, "a"),
            new Row(null, 2, "b"),
            new Row(null, 3, "c"),
            new Row("1.0", 4, "d"));

    assertThat(writeRows(CREATE_SCHEMA.formatted("numeric UNIQUE", ""), rows, 3))
        .containsExactly("(,2,b)", "(,3,c)", "(1.0,4,d)");
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE target ADD id serial",
    "ALTER TABLE target ADD id integer GENERATED ALWAYS AS IDENTITY",
    "CREATE SEQUENCE s; CREATE DOMAIN d AS bigint DEFAULT nextval('s'); ALTER TABLE target ADD id d"
  })
  void assignsSequenceValuesInRecordOrder(String alteration) throws Exception {
    List<Row> rows = List.of(new Row("b", 1, "x"), new Row("a", 2, "y"), new Row("b", 3, "z"));

    assertThat(writeRows(CREATE_SCHEMA.formatted("text UNIQUE", alteration), rows, 3))
        .containsExactly("(a,2,y,2)", "(b,3,z,1)");
    assertThat(server.executeSql("SELECT last_value FROM pg_sequences")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE target ADD id serial
          CREATE TYPE e AS ENUM ('0','1','2','3','4','5','6','7','8','9','10','11'); CREATE DOMAIN d AS e; ALTER TABLE target ADD id serial, ALTER key TYPE d USING key::d
          CREATE SCHEMA IF NOT EXISTS other; CREATE EXTENSION IF NOT EXISTS ltree SCHEMA other; ALTER TABLE target ADD id serial, ALTER key TYPE other.ltree USING key::other.ltree
          ALTER TABLE target ADD id serial, ALTER key TYPE char(3)
          ALTER TABLE target ADD id serial; CREATE TABLE child () INHERITS (target); INSERT INTO child VALUES ('0', -1, 'child', 0)
          DROP TABLE target; CREATE TABLE target (key text UNIQUE, number bigint, note text, id serial) PARTITION BY LIST (key); CREATE TABLE part PARTITION OF target DEFAULT
          """)
  void assignsTheSameSequenceValuesAtAnyBatchSize(String alteration) throws Exception {
    var random = new Random(1);
    List<Row> rows =
        IntStream.range(0, 60)
            .mapToObj(
                number -> new Row(number % 20 == 9 ? null : "" + random.nextInt(12), number, "x"))
            .toList();
    String schema = CREATE_SCHEMA.formatted("text UNIQUE", alteration);

    List<String> expected = writeRows(schema, rows, rows.size());

    assertThat(expected.contains("(0,-1,child,0)")).isEqualTo(alteration.contains("child"));
    assertThat(writeRows(schema, rows, 7)).as("rows at batchSize=7").isEqualTo(expected);
    assertThat(writeRows(schema, rows, 1)).as("rows at batchSize=1").isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE target ALTER key TYPE name COLLATE \"POSIX\"",
        """
        CREATE SCHEMA hidden; CREATE TYPE hidden.e AS ENUM ('a'); CREATE DOMAIN d AS hidden.e;
        ALTER TABLE target ALTER key TYPE d USING key::d"""
      })
  void writesKeysThatOnlyTheirIndexCanCompare(String alteration) throws Exception {
    String schema =
        CREATE_SCHEMA.formatted("text UNIQUE", alteration)
            + "; ALTER TABLE target ADD id integer GENERATED ALWAYS AS IDENTITY;"
            + " GRANT ALL ON SCHEMA public TO PUBLIC; GRANT ALL ON target TO PUBLIC";
    String url = server.getUrl() + "&options=-c%20role=pg_monitor";
    List<Row> rows = List.of(new Row("a", 1, "x"), new Row("a", 2, "y"));

    assertThat(writeRows(schema, PostgresSink.ofUpsert(url, "target", Row.class, "key"), rows, 1))
        .containsExactly("(a,2,y,1)");
  }

  @Test
  @ExpectedFailure(value = "upsert-serial-order", message = "[rows at batchSize=")
  void assignsTheSameSequenceValuesToKeysThatOnlyTheirIndexCanCompare() throws Exception {
    assignsTheSameSequenceValuesAtAnyBatchSize(
        "ALTER TABLE target ADD id serial, ALTER key TYPE name COLLATE \"POSIX\"");
  }

  @Test
  void usesNoSequenceValueForAnExistingRowOfOnlyKeys() throws Exception {
    String schema =
        CREATE_SCHEMA.formatted(
            "text", "ALTER TABLE target ADD id serial, ADD UNIQUE (key, number, note)");
    List<Row> rows = List.of(new Row("a", 1, "x"), new Row("a", 1, "x"), new Row("b", 2, "x"));
    Sink<Row> sink =
        PostgresSink.ofUpsert(server.getUrl(), "target", Row.class, "key", "number", "note");

    assertThat(writeRows(schema, sink, rows, 1)).containsExactly("(a,1,x,1)", "(b,2,x,2)");
  }

  private static List<String> writeRows(String schema, List<Row> rows, int batchSize)
      throws IOException, SQLException {
    return writeRows(schema, createSink(), rows, batchSize);
  }

  /** Returns the refused records and then the table's rows. */
  private static List<String> writeRows(
      String schema, Sink<Row> sink, List<Row> rows, int batchSize)
      throws IOException, SQLException {
    server.executeSql(schema);
    ChunkBuilder builder = sink.createChunkBuilder(sink.fetchPartitionCount());
    var outcomes = new ArrayList<String>();
    long sequence = 0;
    try (SinkWriter writer =
        SinkWriters.openWriter(sink, new ConnectorContext("job", "job-1", 1, 1, "sink", 0), 0)) {
      for (List<Row> batch : rows.stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
        for (Row row : batch) {
          var encoded = new ByteWriter();
          sink.createEncoder().encodeRecord(row, encoded);
          builder.addRecord(encoded.getArray(), 0, encoded.getPosition());
        }
        writer.publishAcceptedRecords(
            builder.finishChunk(),
            ++sequence,
            refused -> refused.forEach(record -> outcomes.add("refused " + record.content())));
      }
    }
    outcomes.addAll(server.executeSql("SELECT target::text FROM target ORDER BY number, key"));
    return outcomes;
  }

  private static Sink<Row> createSink() {
    return PostgresSink.ofUpsert(server.getUrl(), "target", Row.class, "key");
  }
}
