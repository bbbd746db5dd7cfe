package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RepairRequestTest {
  private static final JobPlan PLAN =
      new JobPlan(
          List.of(
              new JobPlan.Vertex("input", JobPlan.VertexKind.SOURCE, 1, 4, List.of(), List.of()),
              new JobPlan.Vertex("output", JobPlan.VertexKind.SINK, 1, 1, List.of(), List.of())),
          List.of(),
          25);

  @ParameterizedTest
  @CsvSource({
    "set-position, input, 3, 17, , --partition 3 --offset 17",
    "set-position, input, , earliest, , --offset earliest",
    "set-position, input, , latest, , --offset latest",
    "set-position, input, , skip-removed, , --offset skip-removed",
    "skip-record, input, 3, 17, , --partition 3 --offset 17",
    "reset-time, input, 0, 5, , --partition 0 --offset 5",
    "reset-time, input, , , 2027-01-31T13:00:00+01:00, --time 2027-01-31T12:00:00Z",
    "take-over-sink, output, , , , --operator output"
  })
  void formatsTheCommandOfARequest(
      String action,
      String operator,
      Integer partition,
      String offset,
      String time,
      String expectedSuffix) {
    Repair repair = new RepairRequest(action, operator, partition, offset, time).parseRepair();
    repair.checkArguments(PLAN);
    assertThat(repair.formatCommand("grid"))
        .startsWith("weir job repair " + action + " grid --operator " + operator)
        .endsWith(expectedSuffix);
  }

  @ParameterizedTest
  @CsvSource({
    ", input, , , , needs an action",
    "skip, input, , , , is none of [set-position",
    "accept-log, output, , , , sources [input]",
    "reset-sink, input, , , , sinks [output]",
    "reset-sink, output, 0, , , takes no partition",
    "accept-log, input, -1, , , partition=-1 is negative",
    "accept-log, input, 0, 5, , takes no offset",
    "set-position, input, 0, , , needs an offset",
    "skip-record, input, 0, latest, , needs a number",
    "set-position, input, , 5, , needs a partition",
    "set-position, input, 0, -1, , is not earliest",
    "set-position, input, 0, 99999999999999999999, , is not earliest",
    "reset-time, input, , 5, , needs a partition",
    "reset-time, input, 0, latest, , either a time or a number",
    "reset-time, input, 0, 5, 2027-01-31T12:00:00Z, either a time or a number",
    "reset-time, input, 0, , yesterday, is not an instant",
    "reset-time, input, 0, , +999999999-01-01T00:00:00Z, is not an instant"
  })
  void refusesInvalidArguments(
      String action,
      String operator,
      Integer partition,
      String offset,
      String time,
      String expectedMessage) {
    var request = new RepairRequest(action, operator, partition, offset, time);
    assertThatThrownBy(() -> request.parseRepair().checkArguments(PLAN))
        .hasMessageContaining(expectedMessage);
  }
}
