package io.weir.connector.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A staged number for a timestamp column keeps its meaning when its component's type changes. */
class StagedTimeTest extends TableTest {
  record IntTime(String meter, int time) {}

  record LongTime(String meter, Long time) {}

  record StringTime(String meter, String time) {}

  record NoTime(String meter) {}

  @BeforeEach
  void createTable() throws SQLException {
    server.executeSql("CREATE TABLE target (meter text, time timestamp)");
  }

  @ParameterizedTest
  @ValueSource(classes = {IntTime.class, LongTime.class, StringTime.class, NoTime.class})
  void convertsEachNumberByTheTypeThatWroteIt(Class<? extends Record> type) throws Exception {
    publishRecords(
        createAppendSink(type),
        new IntTime("a", 20270105),
        new LongTime("b", 20270105L),
        new StringTime("c", "2027-01-06"));

    assertThat(readRows())
        .containsExactly(
            "(a,\"2027-01-05 00:00:00\")",
            "(b,\"1970-01-01 05:37:50.105\")",
            "(c,\"2027-01-06 00:00:00\")");
  }

  @ParameterizedTest
  @ValueSource(classes = {IntTime.class, StringTime.class, NoTime.class})
  void convertsANumberOfAnEarlierReleaseByItsDigits(Class<? extends Record> type) throws Exception {
    String chunk =
        "\1{\"meter\":\"a\",\"time\":20270105},{\"meter\":\"b\",\"time\":1799193600000},";

    openWriter(createAppendSink(type)).publishChunks(List.of(chunk.getBytes(UTF_8)), 1);

    assertThat(readRows())
        .containsExactly("(a,\"2027-01-05 00:00:00\")", "(b,\"2027-01-06 00:00:00\")");
  }
}
