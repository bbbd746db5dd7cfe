package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TimeZone;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table gets the values of the records, also across updates and alterations. */
class StoredValueTest extends TableTest {
  record Upgraded(String meter, String time, long energyWh, String quality) {}

  record Phased(String meter, String phase, long time, double energy) {}

  record Document(String text, Map<String, String> tags) {}

  enum Phase {
    L1
  }

  record TypedPhase(String meter, Phase phase, int time) {}

  private static final String CREATE_TABLE =
      """
      CREATE TABLE target (meter text PRIMARY KEY, time timestamp, energy float8, energy_wh bigint,
        quality text DEFAULT 'unchecked')""";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesRowsOfAnEarlierRecordTypeWithTheirOwnColumns(boolean upsert) throws Exception {
    server.executeSql(CREATE_TABLE);
    Sink<Upgraded> sink =
        upsert
            ? PostgresSink.ofUpsert(server.getUrl(), "target", Upgraded.class, "meter")
            : createAppendSink(Upgraded.class);
    byte[] mixed =
        createChunk(
            new Reading("b\":{", 2000, 2.5),
            new Upgraded("c", "2027-01-04", 3500, "checked"),
            new Reading("d", 4000, 4.5));

    openWriter(sink).publishChunks(List.of(createChunk(new Reading("a", 1000, 1.5)), mixed), 2);

    assertThat(readRows())
        .containsExactlyInAnyOrder(
            "(a,\"1970-01-01 00:00:01\",1.5,,unchecked)",
            "(\"b\"\":{\",\"1970-01-01 00:00:02\",2.5,,unchecked)",
            "(c,\"2027-01-04 00:00:00\",,3500,checked)",
            "(d,\"1970-01-01 00:00:04\",4.5,,unchecked)");
  }

  @Test
  void givesEarlierRowsTheDefaultOfAnAddedKeyColumn() throws Exception {
    server.executeSql(
        "CREATE TABLE target (meter text, phase text DEFAULT 'L1', time bigint, energy float8, PRIMARY KEY (meter, phase))");

    publishRecords(
        PostgresSink.ofUpsert(server.getUrl(), "target", Phased.class, "meter", "phase"),
        new Reading("a", 1, 1),
        new Reading("a", 2, 2),
        new Phased("a", "L2", 3, 3));

    assertThat(readRows()).containsExactly("(a,L1,2,2)", "(a,L2,3,3)");
  }

  @Test
  void refusesEarlierRowsUntilTheirRenamedColumnExists() throws Exception {
    server.executeSql(CREATE_TABLE + "; ALTER TABLE target DROP energy");
    Sink<Upgraded> sink = createAppendSink(Upgraded.class);
    var earlier = new Reading("a", 0, 1.5);

    assertThatThrownBy(() -> publishRecords(sink, earlier))
        .isInstanceOf(RecordRefusedException.class)
        .hasMessageContainingAll("has no column=energy", "before an update");
    assertThat(readRows()).isEmpty();
    server.executeSql(
        "ALTER TABLE target RENAME energy_wh TO energy; ALTER TABLE target ALTER energy TYPE float8");
    publishRecords(sink, earlier);
    assertThat(server.executeSql("SELECT energy FROM target")).containsExactly("1.5");
  }

  @Test
  void describesWhatAnUpdateMustNotChangeWithUnpublishedRows() throws Exception {
    server.executeSql(CREATE_TABLE);
    assertThat(createAppendSink(Reading.class).listFields())
        .containsExactly("meter", "time", "energy");
    assertThat(createAppendSink(Reading.class).fetchMissingFields(List.of("quality", "watts")))
        .containsExactly("watts");

    assertThat(describeHash(Phased.class, "meter", "phase"))
        .isNotEqualTo(describeHash(Phased.class, "phase", "meter"))
        .isNotEqualTo(describeHash(TypedPhase.class, "meter", "phase"));
    assertThat(describeHash(Phased.class, "meter", "time"))
        .isEqualTo(describeHash(TypedPhase.class, "meter", "time"));
  }

  private static String describeHash(Class<? extends Record> type, String... keyColumns) {
    return PostgresSink.ofUpsert(server.getUrl(), "target", type, keyColumns).describeHash();
  }

  @Test
  void divertsOnlyTheEarlierRowsThatLackAColumn() throws Exception {
    server.executeSql(CREATE_TABLE + "; ALTER TABLE target DROP energy");
    byte[] chunk = createChunk(new Reading("a", 0, 1.5), new Upgraded("b", "2027-01-04", 2, "ok"));
    var refused = new ArrayList<RefusedRecord>();

    openWriter(createAppendSink(Upgraded.class)).publishAcceptedRecords(chunk, 1, refused::addAll);

    assertThat(refused).singleElement().asString().contains("\"energy\":1.5");
    assertThat(server.executeSql("SELECT meter FROM target")).containsExactly("b");
  }

  @Test
  void followsAlterationsWhileTheWriterIsOpen() throws Exception {
    server.executeSql(
        "CREATE TABLE target (meter varchar(1) PRIMARY KEY, time timestamp(0), energy numeric(10, 2))");
    SinkWriter writer =
        openWriter(PostgresSink.ofUpsert(server.getUrl(), "target", Reading.class, "meter"));
    writer.publishChunks(List.of(createChunk(new Reading("a", 0, 1))), 1);

    server.executeSql(
        "ALTER TABLE target ALTER energy TYPE numeric(12, 4), ALTER time TYPE timestamp(3)");
    writer.publishChunks(List.of(createChunk(new Reading("a", 750, 0.0049))), 2);
    assertThat(readRows()).containsExactly("(a,\"1970-01-01 00:00:00.75\",0.0049)");

    server.executeSql("ALTER TABLE target ALTER meter TYPE text");
    writer.publishChunks(List.of(createChunk(new Reading("long", 0, 1))), 3);

    server.executeSql(
        """
        CREATE FUNCTION add_energy() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.energy = NEW.energy + OLD.energy; RETURN NEW; END';
        CREATE TRIGGER t BEFORE UPDATE ON target FOR EACH ROW EXECUTE FUNCTION add_energy()""");
    writer.publishChunks(
        List.of(createChunk(new Reading("long", 0, 2), new Reading("long", 0, 4))), 4);
    assertThat(server.executeSql("SELECT energy FROM target WHERE meter = 'long'"))
        .containsExactly("7.0000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read\\%20committed", "serializable"})
  void followsAnAlterationThatAPublicationWaitsFor(String isolation) throws Exception {
    server.executeSql("CREATE TABLE target (meter text, time bigint, energy numeric(10, 2))");
    String url = server.getUrl() + "&options=-c%20default_transaction_isolation=" + isolation;
    SinkWriter writer = openWriter(PostgresSink.ofAppend(url, "target", Reading.class));
    try (var executor = Executors.newSingleThreadExecutor();
        var connection = DriverManager.getConnection(server.getUrl());
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; ALTER TABLE target ALTER energy TYPE numeric(12, 4)");
      var publication =
          executor.submit(
              () -> {
                writer.publishChunks(List.of(createChunk(new Reading("a", 0, 0.0049))), 1);
                return true;
              });
      while (!publication.isDone()
          && server.executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(10);
      }
      statement.execute("COMMIT");
      publication.get();
    }
    assertThat(readRows()).containsExactly("(a,0,0.0049)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "preferQueryMode=simple",
        "preferQueryMode=simple&autosave=always",
        "preferQueryMode=extendedForPrepared",
        "preferQueryMode=extendedCacheEverything",
        "autosave=always",
        "stringtype=unspecified",
        "prepareThreshold=-1"
      })
  void commitsRowsAndProgressTogetherWithDriverParameters(String parameters) throws Exception {
    server.executeSql(
        "CREATE TABLE target (meter text PRIMARY KEY, time bigint, energy float8 CHECK (energy > 0))");
    Sink<Reading> sink =
        PostgresSink.ofUpsert(server.getUrl() + "&" + parameters, "target", Reading.class, "meter");
    assertThat(sink.fetchPartitionCount()).isOne();

    publishRecords(sink, new Reading("a'\\", 1, 1));
    assertThatThrownBy(() -> publishRecords(sink, new Reading("b", 2, 2), new Reading("c", 3, 0)))
        .isInstanceOf(RecordRefusedException.class);

    assertThat(server.executeSql("SELECT meter FROM target")).containsExactly("a'\\");
    assertThat(openWriter(sink).getPublishedSequence()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"timestamp", "timestamptz", "instant"})
  void storesEpochMillisExactly(String type) throws Exception {
    server.executeSql(
        "CREATE DOMAIN instant AS timestamptz; CREATE TABLE target (meter text, time %s, energy float8)"
            .formatted(type));
    long maxMillis = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();
    long minMillis = Instant.parse("0001-01-01T00:00:00.001Z").toEpochMilli();
    Reading[] readings =
        LongStream.concat(
                LongStream.of(minMillis, -1, 0, maxMillis),
                new Random(1).longs(500, minMillis, maxMillis))
            .mapToObj(millis -> new Reading(Long.toString(millis), millis, 0))
            .toArray(Reading[]::new);

    publishRecords(createAppendSink(Reading.class), readings);

    assertThat(
            server.executeSql(
                "SELECT count(*) FROM target WHERE extract(epoch FROM time) * 1000 = meter::numeric"))
        .containsExactly("504");
  }

  @Test
  void readsATimeWithoutAnOffsetAsUtcInAnyWorkerZone() throws Exception {
    server.executeSql(CREATE_TABLE + "; ALTER TABLE target ALTER time TYPE timestamptz");
    TimeZone original = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Helsinki"));
    try {
      publishRecords(
          createAppendSink(Upgraded.class),
          new Upgraded("a", "2027-01-04 09:00", 0, ""),
          new Upgraded("b", "2027-01-04T10:00:00+01:00", 0, ""));
    } finally {
      TimeZone.setDefault(original);
    }
    assertThat(server.executeSql("SELECT time AT TIME ZONE 'UTC' FROM target"))
        .containsExactly("2027-01-04 09:00:00", "2027-01-04 09:00:00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "jsonb"})
  void parsesAStringForAJsonColumn(String type) throws Exception {
    server.executeSql("CREATE TABLE target (text %s, tags %1$s)".formatted(type));
    Sink<Document> sink = createAppendSink(Document.class);

    publishRecords(sink, new Document("{\"a\": [1, \"ä\"]}", Map.of("b", "{}")));

    assertThat(
            server.executeSql(
                "SELECT concat(text #>> '{a,1}', json_typeof(tags::json -> 'b')) FROM target"))
        .containsExactly("ästring");
    assertThatThrownBy(() -> publishRecords(sink, new Document("{\"a\":", Map.of())))
        .isInstanceOf(RecordRefusedException.class);
  }

  @Test
  void parsesTheStringsOfAListForAJsonArray() throws Exception {
    record Documents(List<String> texts, List<Thread.State> states, List<Reading> readings) {}
    server.executeSql("CREATE TABLE target (texts jsonb[], states jsonb[], readings json[])");

    publishRecords(
        createAppendSink(Documents.class),
        new Documents(
            List.of("{\"a\": 1}"), List.of(Thread.State.NEW), List.of(new Reading("m", 7, 0.5))));

    assertThat(
            server.executeSql(
                "SELECT concat(texts[1] -> 'a', jsonb_typeof(states[1]), readings[1] ->> 'meter') FROM target"))
        .containsExactly("1stringm");
  }

  @Test
  void refusesRowsWhileACompositeFieldIsRenamed() throws Exception {
    record History(List<Reading> readings) {}
    server.executeSql(
        "CREATE TYPE reading AS (meter text, time bigint, energy float8); CREATE TABLE target (readings reading[])");
    Sink<History> sink = createAppendSink(History.class);
    var history = new History(List.of(new Reading("a", 1, 2)));
    SinkWriter writer = openWriter(sink);
    server.executeSql("ALTER TYPE reading RENAME ATTRIBUTE energy TO power");

    assertThatThrownBy(() -> writer.publishChunks(List.of(createChunk(history)), 1))
        .hasMessageContaining("column=readings has no field=energy");
    assertThatThrownBy(() -> publishRecords(sink, history))
        .isInstanceOf(RecordRefusedException.class);
    server.executeSql("ALTER TYPE reading RENAME ATTRIBUTE power TO energy");
    publishRecords(sink, history);
    assertThat(server.executeSql("SELECT readings[1] FROM target")).containsExactly("(a,1,2)");
  }

  @ParameterizedTest
  @CsvSource({
    "true, read\\%20committed",
    "true, serializable",
    "false, serializable",
    "false, serializable&preferQueryMode=simple"
  })
  void refusesRowsAfterAFieldRenameThatAPublicationWaitsFor(boolean constrained, String options)
      throws Exception {
    record Latest(long id, Reading reading) {}
    server.executeSql(
        """
        CREATE TYPE reading AS (meter text, time bigint, energy float8);
        CREATE TABLE target (id bigint PRIMARY KEY %s, reading reading)"""
            .formatted(constrained ? "CHECK (id > 0)" : ""));
    String url = server.getUrl() + "&options=-c%20default_transaction_isolation=" + options;
    SinkWriter writer = openWriter(PostgresSink.ofUpsert(url, "target", Latest.class, "id"));
    List<byte[]> chunks = List.of(createChunk(new Latest(1, new Reading("a", 1, 2))));
    try (var executor = Executors.newSingleThreadExecutor();
        var connection = DriverManager.getConnection(server.getUrl());
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; ALTER TYPE reading RENAME ATTRIBUTE energy TO power");
      var publication =
          executor.submit(
              () -> {
                writer.publishChunks(chunks, 1);
                return true;
              });
      while (!publication.isDone()
          && server.executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(10);
      }
      statement.execute("COMMIT");
      assertThatThrownBy(publication::get).hasMessageContaining("has no field=energy");
    }
    server.executeSql("ALTER TYPE reading RENAME ATTRIBUTE power TO energy");
    writer.publishChunks(chunks, 1);
    assertThat(server.executeSql("SELECT reading FROM target")).containsExactly("(a,1,2)");
  }

  @Test
  void writesSecondsInAMapOnceItsFieldsNameTheUnit() throws Exception {
    record Durations(Map<String, Long> totals, List<Map<String, Reading>> history) {}
    server.executeSql(
        """
        CREATE TYPE totals AS (outage interval); CREATE TYPE reading AS (meter text, time interval, energy float8);
        CREATE TYPE entry AS (latest reading); CREATE TABLE target (totals totals, history entry[])""");
    openWriter(createAppendSink(Reading.class));
    server.executeSql("UPDATE weir_progress SET writer_id = gen_random_uuid()");
    Sink<Durations> sink = createAppendSink(Durations.class);
    var durations =
        new Durations(Map.of("outage", 90L), List.of(Map.of("latest", new Reading("a", 1, 2))));

    assertThatThrownBy(() -> openWriter(sink))
        .hasMessageContainingAll("column=totals.outage", "column=history.latest.time", "no unit");
    server.executeSql(
        """
        DROP TABLE target; ALTER TYPE totals ALTER ATTRIBUTE outage TYPE interval second;
        ALTER TYPE reading ALTER ATTRIBUTE time TYPE interval second; CREATE TABLE target (totals totals, history entry[])""");

    publishRecords(sink, durations);
    publishRecords(sink, durations);

    assertThat(server.executeSql("SELECT (totals).outage + (history[1]).latest.time FROM target"))
        .containsExactly("00:01:31", "00:01:31");
  }

  @Test
  void stopsPublishingWhileAnAlteredColumnHasNoUnit() throws Exception {
    server.executeSql("CREATE TABLE target (meter text, time bigint, energy float8)");
    Sink<Reading> sink = createAppendSink(Reading.class);
    var reading = new Reading("a", 90, 1);
    SinkWriter writer = openWriter(sink);
    server.executeSql("ALTER TABLE target ALTER time TYPE interval USING NULL");

    assertThatThrownBy(() -> writer.publishChunks(List.of(createChunk(reading)), 1))
        .hasMessageContaining("no unit");
    assertThatThrownBy(() -> publishRecords(sink, reading)).hasMessageContaining("no unit");
    assertThatThrownBy(() -> publishRecords(createAppendSink(Upgraded.class), reading))
        .hasMessageContaining("no unit for value=90");
    server.executeSql("ALTER TABLE target ALTER time TYPE interval second");
    publishRecords(sink, reading);
    assertThat(readRows()).containsExactly("(a,00:01:30,1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE weir_progress",
        "DELETE FROM weir_progress",
        "UPDATE weir_progress SET writer_id = gen_random_uuid(), job_sequence = job_sequence - 1"
      })
  void refusesAColumnThatLostItsUnitBeforeTheJobsFirstClaim(String progressChange)
      throws Exception {
    server.executeSql("CREATE TABLE target (meter text, time bigint, energy float8)");
    Sink<Reading> sink = createAppendSink(Reading.class);
    openWriter(sink);
    server.executeSql(progressChange);
    server.executeSql("ALTER TABLE target ALTER time TYPE interval USING NULL");

    assertThatThrownBy(() -> openWriter(sink)).hasMessageContaining("no unit");
  }

  @Test
  void refusesAColumnThatLostItsUnitDuringTheReleaseUpgrade() throws Exception {
    server.executeSql("CREATE TABLE target (meter text, time bigint, energy float8)");
    Sink<Reading> sink = createAppendSink(Reading.class);
    openWriter(sink);
    server.executeSql("UPDATE weir_progress SET writer_id = gen_random_uuid()");
    server.executeSql("ALTER TABLE target ALTER time TYPE interval USING NULL");

    assertThatThrownBy(() -> openWriter(sink)).hasMessageContaining("no unit");
  }

  @Test
  void continuesAJobOfAnEarlierReleaseOnceItsColumnNamesTheUnit() throws Exception {
    server.executeSql("CREATE TABLE target (meter text, time interval second, energy float8)");
    Sink<Reading> sink = createAppendSink(Reading.class);
    openWriter(sink);
    server.executeSql("ALTER TABLE target ALTER time TYPE interval");
    server.executeSql("UPDATE weir_progress SET writer_id = gen_random_uuid()");
    assertThatThrownBy(() -> openWriter(sink))
        .hasMessageContainingAll("column=time", "interval second");
    server.executeSql("ALTER TABLE target ALTER time TYPE interval second");

    publishRecords(sink, new Reading("a", 90, 1));
    publishRecords(sink, new Reading("b", 1, 1));

    assertThat(readRows()).containsExactly("(a,00:01:30,1)", "(b,00:00:01,1)");
    server.executeSql("ALTER TABLE target ALTER energy TYPE interval USING NULL");
    assertThatThrownBy(() -> openWriter(sink)).hasMessageContaining("column=energy");
  }

  @Test
  void refusesOnlyAMapWithAKeyThatItsCompositeTypeLacks() throws Exception {
    server.executeSql(
        "CREATE TYPE tags AS (\"a\"\"ä\" text, b text); CREATE TABLE target (text text, tags tags)");
    Sink<Document> sink = createAppendSink(Document.class);
    var refused = new ArrayList<RefusedRecord>();

    openWriter(sink)
        .publishAcceptedRecords(
            createChunk(
                new Document("empty", Map.of()),
                new Document("known", Map.of("a\"ä", "},")),
                new Document("unknown", Map.of("c", "1"))),
            1,
            refused::addAll);

    assertThat(refused).singleElement().asString().contains("has no field=c");
    assertThat(server.executeSql("SELECT text FROM target")).containsExactly("empty", "known");
  }

  @ParameterizedTest
  @ValueSource(strings = {"date", "timestamptz"})
  void refusesAnIntThatIsNotADate(String type) throws Exception {
    server.executeSql("CREATE TABLE target (meter text, phase text, time " + type + ")");
    Sink<TypedPhase> sink = createAppendSink(TypedPhase.class);

    publishRecords(sink, new TypedPhase("a", Phase.L1, 20270104));

    assertThatThrownBy(() -> publishRecords(sink, new TypedPhase("b", Phase.L1, 1799000101)))
        .isInstanceOf(RecordRefusedException.class)
        .hasMessageContaining("YYYYMMDD");
    assertThat(server.executeSql("SELECT time::date FROM target")).containsExactly("2027-01-04");
  }

  @Test
  void parsesOnlyJsonDocumentsInNestedTypes() throws Exception {
    record Nested(String original, Document document, List<String> texts) {}
    server.executeSql(
        """
        CREATE DOMAIN content AS jsonb; CREATE TYPE document AS (text content, tags jsonb);
        CREATE TABLE target (original text, document document, texts content[]);
        CREATE FUNCTION parse_document(value text) RETURNS jsonb LANGUAGE plpgsql AS $$BEGIN
          RETURN CASE WHEN jsonb_typeof(value::jsonb) IN ('object', 'array') THEN value::jsonb ELSE to_jsonb(value) END;
          EXCEPTION WHEN data_exception THEN RETURN to_jsonb(value); END$$""");
    var texts =
        new ArrayList<>(
            List.of(
                "",
                "null",
                "42",
                "[INFO] a",
                "{},\"tags\":1",
                "{}}",
                "{\"a\":\"\\u0000\"}",
                "[\"\\\\u0000\", \"\\uD83D\\ude00\", \"1e999999\"]",
                "[\"\\ud83d\"]",
                "[\"\\uDE00\"]",
                "[1e131071, -1.5E-16382]",
                "[1e131072]",
                "[-1.5E-16383]",
                "[1e99999999999]",
                "\f[]",
                " {\"a\":\n[1, \"ä\\\"\\\\\"]} "));
    List<String> tokens =
        List.of("[", "]", "{", "}", "\"a\"", "\"", "\\", ":", ",", "1", "0", "-", "\t", "null");
    var random = new Random(1);
    for (int index = 0; index < 1000; index++) {
      texts.add(
          "["
              + String.join(
                  "",
                  random.ints(random.nextInt(5), 0, tokens.size()).mapToObj(tokens::get).toList())
              + "]");
    }

    publishRecords(
        createAppendSink(Nested.class),
        texts.stream()
            .map(
                text ->
                    new Nested(text, new Document(text, Map.of("a", "{}")), List.of(text, "{}")))
            .toArray(Record[]::new));

    assertThat(
            server.executeSql(
                """
                SELECT original FROM target WHERE (document).text = parse_document(original)
                  AND texts::jsonb[] = ARRAY[parse_document(original), '{}'] AND (document).tags = '{"a": "{}"}'"""))
        .containsExactlyInAnyOrderElementsOf(texts);
  }

  @Test
  void stopsPublishingWhileTheTableIsUnlogged() throws Exception {
    server.executeSql(CREATE_TABLE);
    Sink<Reading> sink = createAppendSink(Reading.class);
    SinkWriter writer = openWriter(sink);
    server.executeSql("ALTER TABLE target SET UNLOGGED");

    assertThatThrownBy(() -> writer.publishChunks(List.of(createChunk(new Reading("a", 0, 1))), 1))
        .isExactlyInstanceOf(IllegalStateException.class)
        .hasMessageContaining("ALTER TABLE target SET LOGGED");
    server.executeSql("ALTER TABLE target SET LOGGED");
    publishRecords(sink, new Reading("a", 0, 1));
    assertThat(readRows()).hasSize(1);
  }
}
