package io.weir.http.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.AttemptReport.PartitionReport;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The record at offset i is appended i ms after {@link #START_MILLIS}. */
class PartitionBacklogTest {
  private static final long START_MILLIS = 1_000_000_000;

  @Test
  void measuresTheAgeOfTheOldestUnreadRecord() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var backlog = new PartitionBacklog();
      long offset = 0;
      long firstEndOffset = random.nextInt(1, 100_000);
      assertThat(addReport(backlog, 0, firstEndOffset, START_MILLIS)).isNull();
      for (long endOffset = firstEndOffset + 1000; endOffset < 200_000; endOffset += 1000) {
        offset = Math.min(endOffset, offset + random.nextInt(2200));
        assertThat(addReport(backlog, offset, endOffset, START_MILLIS + offset))
            .as("seed=%d", seed)
            .isEqualTo(endOffset - offset);
      }
    }
  }

  @Test
  void limitsTheAgeOfRecordsWithOldTimestamps() {
    var backlog = new PartitionBacklog();
    addReport(backlog, 0, 0, 1);
    assertThat(addReport(backlog, 990, 1000, 1)).isEqualTo(1000);
    assertThat(addReport(backlog, 1990, 2000, 1)).isEqualTo(1000);
  }

  @Test
  void ignoresTheLagBeforeTheFirstFetch() {
    var backlog = new PartitionBacklog();
    addReport(backlog, 0, 0, 1);
    var report = new PartitionReport(0, 0, START_MILLIS - 60_000, 0, 0, Long.MAX_VALUE, 500L);
    assertThat(backlog.addReport(report, 500, START_MILLIS + 1000)).isNull();
    assertThat(backlog.addReport(report, 500, START_MILLIS + 2000)).isEqualTo(62_000);
  }

  @Test
  void countsTheWaitOfRecordsWithTimestampsInTheFuture() {
    var backlog = new PartitionBacklog();
    addReport(backlog, 0, 1000, 2 * START_MILLIS);
    assertThat(addReport(backlog, 500, 31_000, 2 * START_MILLIS)).isEqualTo(30_000);
  }

  @Test
  void returnsNullForAnEarlierBacklogWithoutTimestamps() {
    var backlog = new PartitionBacklog();
    addReport(backlog, 0, 5000, 0);
    assertThat(addReport(backlog, 10, 6000, 0)).isNull();
    assertThat(addReport(backlog, 5000, 9000, 0)).isEqualTo(4000);
  }

  private static Long addReport(
      PartitionBacklog backlog, long offset, long endOffset, long logTime) {
    return backlog.addReport(
        new PartitionReport(0, offset, logTime, 0), endOffset - offset, START_MILLIS + endOffset);
  }
}
