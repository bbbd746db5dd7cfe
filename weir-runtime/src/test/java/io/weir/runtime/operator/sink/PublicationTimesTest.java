package io.weir.runtime.operator.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.AttemptReport.SinkReport;
import org.junit.jupiter.api.Test;

class PublicationTimesTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void reportsTheOldestUnpublishedCommitOfASlowDestination() {
    var times = new PublicationTimes(7);
    times.recordCommit(7, 0);
    assertThat(times.createReport(SECOND_NANOS)).isEqualTo(new SinkReport(null, 0));

    times.recordCommit(8, SECOND_NANOS);
    times.recordCommit(10, 2 * SECOND_NANOS);
    times.recordPublication(9, 29 * SECOND_NANOS);
    assertThat(times.createReport(30 * SECOND_NANOS)).isEqualTo(new SinkReport(1000L, 28_000));

    times.recordPublication(10, 31 * SECOND_NANOS);
    assertThat(times.createReport(40 * SECOND_NANOS)).isEqualTo(new SinkReport(9000L, 0));
  }
}
