package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Each error is refused at submission, can be diverted, or passes in a retry. */
class TableErrorTest extends TableTest {
  record History(Reading latest, List<Reading> earlier) {}

  record Archive(History history) {}

  record Interval(List<Long> bounds) {}

  record Shift(int start, List<Integer> levels) {}

  private static final String CREATE_TABLE =
      """
      CREATE TABLE target (meter text PRIMARY KEY, time bigint, energy float8);
      GRANT ALL ON target TO writer;
      """;
  private static final String CREATE_TRIGGER =
      """
      CREATE FUNCTION check_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$;
      CREATE TRIGGER t BEFORE INSERT ON target FOR EACH ROW EXECUTE FUNCTION check_row()""";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          permission denied for sequence | ALTER TABLE target ADD id bigserial
          DEFERRABLE      | ALTER TABLE target ADD UNIQUE (meter) DEFERRABLE
          column=note     | ALTER TABLE target ADD note text NOT NULL
          of type=date    | ALTER TABLE target DROP time, ADD time date
          of type=integer | ALTER TABLE target ALTER energy TYPE integer
          weir_progress   | REVOKE INSERT ON weir_progress FROM writer
          UNLOGGED        | ALTER TABLE target SET UNLOGGED
          UNLOGGED        | ALTER TABLE target SET UNLOGGED; ALTER TABLE target RENAME TO base; CREATE VIEW target AS TABLE base
          SET LOGGED      | DROP TABLE target; CREATE TABLE target (meter text) PARTITION BY LIST (meter); CREATE UNLOGGED TABLE part PARTITION OF target DEFAULT
          foreign table   | DROP TABLE target; CREATE FOREIGN DATA WRAPPER w; CREATE SERVER s FOREIGN DATA WRAPPER w; CREATE FOREIGN TABLE target (meter text) SERVER s
          """)
  void refusesATableThatCannotKeepAnyRow(String expected, String alteration) throws Exception {
    server.executeSql(CREATE_TABLE);
    Sink<Reading> sink = PostgresSink.ofUpsert(getWriterUrl(), "target", Reading.class, "meter");
    assertThat(sink.fetchPartitionCount()).isOne();
    server.executeSql(alteration);

    assertThatThrownBy(sink::fetchPartitionCount).hasMessageContaining(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE target ADD id bigint GENERATED ALWAYS AS IDENTITY",
        "ALTER TABLE target ADD id bigserial; GRANT USAGE ON target_id_seq TO writer",
        "ALTER TABLE target ADD UNIQUE (meter, time) DEFERRABLE",
        "CREATE DOMAIN large AS bigint CHECK (VALUE > 5); ALTER TABLE target ALTER time TYPE large",
        "ALTER TABLE target ALTER energy TYPE numeric(2, 2)",
        "REVOKE ALL ON target FROM writer; GRANT ALL (meter, time, energy) ON target TO writer",
        "ALTER TABLE target RENAME TO base; CREATE VIEW target AS TABLE base; GRANT ALL ON target TO writer",
        "ALTER TABLE target RENAME TO base; CREATE UNLOGGED TABLE hidden (meter text); CREATE VIEW target AS SELECT * FROM base WHERE meter NOT IN (TABLE hidden); GRANT ALL ON target TO writer"
      })
  void acceptsATableThatKeepsTheRows(String alteration) throws Exception {
    server.executeSql(CREATE_TABLE + alteration);
    Sink<Reading> sink = PostgresSink.ofUpsert(getWriterUrl(), "target", Reading.class, "meter");

    assertThat(sink.fetchPartitionCount()).isOne();
    publishRecords(sink, new Reading("a", 7, 0.5));
    assertThat(readRows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest reading, earlier jsonb", "latest jsonb, earlier reading[]"})
  void refusesACompositeTypeThatLacksAComponent(String columns) throws Exception {
    server.executeSql(
        "CREATE TYPE reading AS (meter text, time bigint); CREATE TABLE target (" + columns + ")");
    Sink<History> sink = createAppendSink(History.class);

    assertThatThrownBy(sink::fetchPartitionCount).hasMessageContaining("fields=[meter, time]");
    server.executeSql("ALTER TYPE reading ADD ATTRIBUTE energy float8");
    assertThat(sink.fetchPartitionCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest reading, earlier jsonb", "latest jsonb, earlier readings"})
  void refusesANestedCompositeTypeThatLacksAComponent(String fields) throws Exception {
    server.executeSql(
        """
        CREATE TYPE reading AS (meter text, time bigint); CREATE DOMAIN readings AS reading[];
        CREATE TYPE history AS (%s); CREATE TABLE target (history history)"""
            .formatted(fields));
    Sink<Archive> sink = createAppendSink(Archive.class);

    assertThatThrownBy(sink::fetchPartitionCount)
        .hasMessageContainingAll("column=history.", "fields=[meter, time]");
    server.executeSql("ALTER TYPE reading ADD ATTRIBUTE energy float8");
    assertThat(sink.fetchPartitionCount()).isOne();
  }

  @Test
  void acceptsIntegersForATimeAndForNumericLabels() throws Exception {
    server.executeSql(
        "CREATE TYPE level AS ENUM ('10', '20'); CREATE TABLE target (start time, levels level[])");
    Sink<Shift> sink = createAppendSink(Shift.class);

    assertThat(sink.fetchPartitionCount()).isOne();
    publishRecords(sink, new Shift(184500, List.of(20, 10)));
    assertThat(readRows().toString()).contains("18:45:00", "{20,10}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"int8range", "lseg"})
  void acceptsATypeThatTakesOnlyListsOfOneLength(String type) throws Exception {
    server.executeSql("CREATE TABLE target (bounds " + type + ")");

    assertThat(createAppendSink(Interval.class).fetchPartitionCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"interval", "interval(3)", "duration"})
  void refusesANumberForAnIntervalWithoutAUnit(String type) throws Exception {
    server.executeSql(
        "CREATE DOMAIN duration AS interval; CREATE TABLE target (meter text, time %s, energy float8, bounds %1$s[])"
            .formatted(type));
    Sink<Reading> sink = createAppendSink(Reading.class);

    assertThatThrownBy(sink::fetchPartitionCount).hasMessageContainingAll("column=time", "no unit");
    assertThatThrownBy(createAppendSink(Interval.class)::fetchPartitionCount)
        .hasMessageContainingAll("column=bounds", "no unit");

    server.executeSql(
        "ALTER TABLE target ALTER time TYPE interval second, ALTER meter TYPE interval USING meter::interval");
    assertThat(sink.fetchPartitionCount()).isOne();
    publishRecords(sink, new Reading("1500 milliseconds", 90, 0.5));
    assertThat(readRows().toString()).contains("00:00:01.5", "00:01:30");
  }

  @Test
  void acceptsANumberForADomainOfAnIntervalWithAUnit() throws Exception {
    server.executeSql(
        "CREATE DOMAIN seconds AS interval second; CREATE TABLE target (meter text, time seconds, energy float8)");

    assertThat(createAppendSink(Reading.class).fetchPartitionCount()).isOne();
  }

  @Test
  void refusesACompositeFieldThatItsComponentNeverFits() throws Exception {
    server.executeSql(
        """
        CREATE TYPE reading AS (meter text, time timestamptz, energy float8);
        CREATE TABLE target (latest reading, earlier jsonb)""");

    assertThatThrownBy(createAppendSink(History.class)::fetchPartitionCount)
        .hasMessageContaining("column=latest.time of type=timestamp with time zone");
  }

  @Test
  void refusesAnUnloggedChildTableOnlyIfATriggerCanRouteRowsToIt() throws Exception {
    server.executeSql(CREATE_TABLE + "CREATE UNLOGGED TABLE child () INHERITS (target)");
    Sink<Reading> sink = createAppendSink(Reading.class);
    assertThat(sink.fetchPartitionCount()).isOne();

    server.executeSql(CREATE_TRIGGER.formatted("INSERT INTO child VALUES (NEW.*); RETURN NULL"));
    assertThatThrownBy(sink::fetchPartitionCount).hasMessageContaining("table=child is UNLOGGED");
  }

  @Test
  void retriesADatabaseThatAcceptsNoConnections() throws Exception {
    server.executeSql("CREATE DATABASE closed ALLOW_CONNECTIONS false");
    String url = server.getUrl().replace("/postgres?", "/closed?");

    assertThatThrownBy(() -> openWriter(PostgresSink.ofAppend(url, "target", Reading.class)))
        .isInstanceOf(IOException.class);
  }

  @Test
  void acceptsAConcurrentCreationOfTheProgressTable() throws Exception {
    server.executeSql(CREATE_TABLE);
    Sink<Reading> sink = createAppendSink(Reading.class);
    assertThat(sink.fetchPartitionCount()).isOne();
    server.executeSql("ALTER TABLE weir_progress RENAME TO template");
    try (var executor = Executors.newSingleThreadExecutor();
        var connection = DriverManager.getConnection(server.getUrl());
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; CREATE TABLE weir_progress (LIKE template INCLUDING ALL)");
      var check = executor.submit(sink::fetchPartitionCount);
      while (!check.isDone()
          && server.executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(10);
      }
      statement.execute("COMMIT");
      assertThat(check.get()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"policy", "U0001", "42501", "55000"})
  void divertsARowThatAPolicyOrATriggerRefuses(String refusal) throws Exception {
    server.executeSql(
        CREATE_TABLE
            + (refusal.equals("policy")
                ? "ALTER TABLE target ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON target USING (meter <> 'b')"
                : CREATE_TRIGGER.formatted(
                    "IF NEW.meter = 'b' THEN RAISE SQLSTATE '" + refusal + "'; END IF")));
    Sink<Reading> sink = PostgresSink.ofAppend(getWriterUrl(), "target", Reading.class);
    byte[] chunk = createChunk(new Reading("a", 1, 1), new Reading("b", 2, 2));
    var refused = new ArrayList<RefusedRecord>();

    assertThatThrownBy(() -> openWriter(sink).publishChunks(List.of(chunk), 1))
        .isInstanceOf(RecordRefusedException.class);
    openWriter(sink).publishAcceptedRecords(chunk, 1, refused::addAll);

    assertThat(refused).singleElement().asString().contains("\"meter\":\"b\"");
    assertThat(readRows()).containsExactly("(a,1,1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tsvector", "hstore"})
  void divertsAValueWhoseTypeReportsNoDataError(String type) throws Exception {
    server.executeSql(
        "CREATE EXTENSION hstore; CREATE TABLE target (meter %s, time bigint, energy float8)"
            .formatted(type));
    Sink<Reading> sink = createAppendSink(Reading.class);
    byte[] chunk =
        createChunk(
            new Reading("a=>b", 1, 1), new Reading("'a=>", 2, 2), new Reading("c=>d", 3, 3));
    var refused = new ArrayList<RefusedRecord>();

    assertThatThrownBy(() -> openWriter(sink).publishChunks(List.of(chunk), 1))
        .isInstanceOf(RecordRefusedException.class);
    openWriter(sink).publishAcceptedRecords(chunk, 1, refused::addAll);

    assertThat(refused).singleElement().asString().contains("\"time\":2");
    assertThat(server.executeSql("SELECT time FROM target")).containsExactly("1", "3");
  }

  @Test
  void divertsNoRowForASyntaxErrorInATrigger() throws Exception {
    server.executeSql(CREATE_TABLE + CREATE_TRIGGER.formatted("EXECUTE 'SELEC'"));
    SinkWriter writer = openWriter(createAppendSink(Reading.class));
    var refused = new ArrayList<RefusedRecord>();

    assertThatThrownBy(
            () ->
                writer.publishAcceptedRecords(
                    createChunk(new Reading("a", 1, 1)), 1, refused::addAll))
        .hasMessageContaining("42601");
    assertThat(refused).isEmpty();
  }

  /** During COPY, a backend waits for its client as it does within an incomplete request. */
  @Test
  void terminatesOnlyALockHolderWithAnIncompleteRequest() throws Exception {
    server.executeSql(CREATE_TABLE);
    Sink<Reading> sink =
        PostgresSink.ofAppend(
            server.getUrl() + "&options=-c%20lock_timeout=100", "target", Reading.class);
    openWriter(createAppendSink(Reading.class));
    try (var connection = DriverManager.getConnection(server.getUrl());
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; UPDATE weir_progress SET sequence = 7");
      assertThatThrownBy(() -> openWriter(sink)).hasMessageContaining("55P03");
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY target FROM STDIN");
      while (server
          .executeSql(
              "SELECT pid FROM pg_stat_activity WHERE query LIKE 'COPY%' AND wait_event = 'ClientRead'")
          .isEmpty()) {
        Thread.sleep(10);
      }

      assertThatThrownBy(() -> openWriter(sink)).isInstanceOf(IOException.class);
      assertThat(openWriter(createAppendSink(Reading.class)).getPublishedSequence()).isZero();
    }
  }

  @Test
  void divertsNoRowForARevokedPrivilege() throws Exception {
    server.executeSql(CREATE_TABLE);
    SinkWriter writer = openWriter(PostgresSink.ofAppend(getWriterUrl(), "target", Reading.class));
    server.executeSql("REVOKE ALL ON target FROM writer");
    var refused = new ArrayList<RefusedRecord>();

    assertThatThrownBy(
            () ->
                writer.publishAcceptedRecords(
                    createChunk(new Reading("a", 1, 1)), 1, refused::addAll))
        .hasMessageContaining("permission denied");
    assertThat(refused).isEmpty();
  }

  /** The trigger stands for a timeout that allows 10 rows in a statement. */
  @Test
  void shrinksItsStatementsUntilTheyMeetTheTimeout() throws Exception {
    server.executeSql(
        CREATE_TABLE
            + CREATE_TRIGGER.formatted(
                """
                IF json_array_length(current_setting('weir.rows')::json) > 10 THEN
                  RAISE query_canceled; END IF"""));
    Sink<Reading> sink = createAppendSink(Reading.class);
    Reading[] readings =
        IntStream.range(0, 100)
            .mapToObj(index -> new Reading("m" + index, index, 1))
            .toArray(Reading[]::new);

    for (int failureCount = 0; failureCount < 2; failureCount++) {
      assertThatThrownBy(() -> publishRecords(sink, readings)).isInstanceOf(IOException.class);
      assertThat(readRows()).isEmpty();
    }
    publishRecords(sink, readings);

    assertThat(readRows()).hasSize(100);
    assertThat(openWriter(sink).getPublishedSequence()).isOne();
  }

  @Test
  void raisesTheStatementLimitOnlyFarBelowTheTimeout() {
    var limit = new StatementLimit();
    limit.recordTimeout(400);
    limit.recordCommit(3, 1000);
    assertThat(limit.getRowCount()).isEqualTo(100);
    limit.recordCommit(2, 1000);
    assertThat(limit.getRowCount()).isEqualTo(200);
  }

  @Test
  void endsALockWaitBeforeTheSocketTimeout() throws Exception {
    server.executeSql(
        CREATE_TABLE
            + "ALTER TABLE target ADD lock_timeout text DEFAULT current_setting('lock_timeout')");

    publishRecords(createAppendSink(Reading.class), new Reading("a", 0, 0));
    publishRecords(
        PostgresSink.ofAppend(server.getUrl() + "&socketTimeout=40", "target", Reading.class),
        new Reading("b", 0, 0));
    publishRecords(
        PostgresSink.ofAppend(
            server.getUrl() + "&options=-c%20lock_timeout=7s", "target", Reading.class),
        new Reading("c", 0, 0));

    assertThat(readRows()).containsExactly("(a,0,0,30s)", "(b,0,0,20s)", "(c,0,0,7s)");
  }

  @Test
  void retriesWithoutJudgingTheProgressOfAReadOnlyServer() throws Exception {
    server.executeSql(CREATE_TABLE);
    PostgresSink<Reading> sink =
        PostgresSink.ofAppend(
            server.getUrl() + "&options=-c%20default_transaction_read_only=on",
            "target",
            Reading.class);
    ShardClaim claim =
        (_, _) -> {
          throw new IllegalStateException("the progress has gone back");
        };

    assertThatThrownBy(
            () -> sink.claimShard(new ConnectorContext("job", "job-1", 1, 1, "sink", 0), 0, claim))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("standby");
  }

  @Test
  void usesNoNamedStatementBehindAPooler() throws Exception {
    server.executeSql(CREATE_TABLE);
    String url = server.startPooler() + "&prepareThreshold=-1";
    Sink<Reading> sink = PostgresSink.ofAppend(url, "target", Reading.class);

    publishRecords(sink, new Reading("a", 0, 0));
    publishRecords(sink, new Reading("b", 0, 0));

    assertThat(readRows()).hasSize(2);
  }
}
