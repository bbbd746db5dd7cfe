package io.weir.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.codec.json.DebeziumPosition;
import io.weir.testing.ExpectedFailure;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which change events count as superseded. */
final class RecentChangesTest {
  private final RecentChanges changes = new RecentChanges(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'lsn':%d",
        "'pos':%d,'file':'mysql-bin.000003','row':0,'gtid':null",
        "'file':'mysql-bin.%06d','pos':4,'row':0",
        "'change_lsn':'00000027:%08x:0002','commit_lsn':'00000028:00000001:0005'",
        "'scn':'%d','commit_scn':null"
      })
  void ordersTheEventsOfOneRowInEachDatabase(String source) {
    assertThat(acceptEvent("a", "c", source.formatted(9))).isTrue();
    assertThat(acceptEvent("a", "u", source.formatted(100))).isTrue();
    assertThat(acceptEvent("b", "u", source.formatted(10))).isTrue();

    assertThat(acceptEvent("a", "c", source.formatted(9))).isFalse();
    assertThat(acceptEvent("a", "u", source.formatted(100))).isTrue();
  }

  @Test
  void acceptsEachEventThatIsNotKnownToBeSuperseded() {
    assertThat(acceptEvent("a", "r", "'lsn':500,'ts_ms':9")).isTrue();
    assertThat(acceptEvent("a", "u", "'lsn':400,'ts_ms':5")).as("after a snapshot").isTrue();
    assertThat(acceptEvent("a", "r", "'lsn':300,'ts_ms':5")).as("in a snapshot").isTrue();
    assertThat(acceptEvent("a", "u", "'lsn':null,'ts_ms':4")).as("without a position").isTrue();
    assertThat(acceptEvent("a", "u", "'lsn':200,'ts_ms':6")).as("in a restored database").isTrue();
    assertThat(changes.acceptTombstone(computeDigest("a"))).isTrue();
  }

  /** A compressed transaction has one pos, and MariaDB 11.4 logs none for its rows. */
  @ParameterizedTest
  @ValueSource(strings = {"'pos':1200,'row':%d", "'pos':0,'row':%d", "'pos':-4%d,'row':0"})
  void acceptsEachChangeOfARowWithoutItsOwnBinlogPosition(String source) {
    var random = new Random(1);
    for (int index = 0; index < 100; index++) {
      String position = source.formatted(random.nextInt(20));
      assertThat(acceptEvent("a", "u", "'ts_ms':1000,'file':'binlog.000003'," + position))
          .as(position)
          .isTrue();
    }
  }

  @Test
  void leavesOnlyTheEventsBeforeAnEvictedChangeUndecided() {
    assertThat(acceptEvent("a", "u", "'lsn':200,'ts_ms':4")).isTrue();
    for (int index = 0; index < 40_000; index++) {
      String source = "'lsn':100,'ts_ms':5";
      assertThat(isUndecided("key" + index, source)).as("in a concurrent transaction").isFalse();
      assertThat(acceptEvent("key" + index, "u", source)).isTrue();
    }

    assertThat(isUndecided("a", "'lsn':150,'ts_ms':3")).as("a distant repetition").isTrue();
    assertThat(isUndecided("a", "'lsn':300,'ts_ms':3")).as("a long statement").isFalse();
    assertThat(isUndecided("a", "'lsn':10,'ts_ms':6")).as("in a restored database").isFalse();
  }

  @Test
  @ExpectedFailure(value = "debezium-repeated-event", message = "[a repetition at one pos]")
  void dropsARepeatedEventAtTheSameBinlogPosition() {
    String source = "'file':'mysql-bin.000003','pos':4,'row':%d";
    assertThat(acceptEvent("a", "c", source.formatted(9))).isTrue();
    assertThat(acceptEvent("a", "u", source.formatted(100))).isTrue();

    assertThat(acceptEvent("a", "c", source.formatted(9))).as("a repetition at one pos").isFalse();
  }

  private boolean acceptEvent(String key, String operation, String source) {
    return changes.acceptEvent(computeDigest(key), findPosition(operation, source));
  }

  private boolean isUndecided(String key, String source) {
    return changes.findUndecidedPosition(computeDigest(key), findPosition("u", source)) != null;
  }

  private static UUID computeDigest(String key) {
    return UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
  }

  private static DebeziumPosition findPosition(String operation, String source) {
    byte[] event =
        "{'after':{},'source':{%s},'op':'%s'}"
            .formatted(source, operation)
            .replace('\'', '"')
            .getBytes(UTF_8);
    return DebeziumPosition.findPosition(event, 0, event.length);
  }
}
