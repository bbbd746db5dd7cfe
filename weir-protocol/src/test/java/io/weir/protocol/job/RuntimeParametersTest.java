package io.weir.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Parameters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuntimeParametersTest {
  @Test
  void refusesAnUnknownReservedName() {
    RuntimeParameters.checkNames(List.of("weir.narrow-parallelism", "weirdness"));
    assertThatThrownBy(() -> RuntimeParameters.checkNames(List.of("weir.relay-min-worker")))
        .hasMessage(
            "parameter weir.relay-min-worker is unknown; the nearest known name is weir.relay-min-workers");
  }

  @ParameterizedTest
  @CsvSource({
    "windw-ms,window-ms",
    "LATENESS_MS,lateness-ms",
    "narrow-parallelism,weir.narrow-parallelism"
  })
  void warnsOfAnUnreadName(String given, String expected) {
    var parameters =
        new Parameters(Map.of(given, "1", "input", "file", "weir.relay-min-workers", "1"));
    parameters.getLong("window-ms", 1, 1);
    assertThat(parameters.asMap().get("lateness-ms")).isNull();
    new Parameters(parameters.asMap()).getString("input");
    assertThat(listWarnings(parameters))
        .containsExactly(
            "the job built its graph without reading parameter %s; the nearest known name is %s"
                .formatted(given, expected));
  }

  @Test
  void countsACopyAsReadingAllNames() {
    var parameters = new Parameters(Map.of("input", "file"));
    assertThat(new HashMap<>(parameters.asMap())).containsEntry("input", "file");
    assertThat(listWarnings(parameters)).isEmpty();
  }

  @Test
  void namesTheNearestGivenNameOfAMissingParameter() {
    assertThatThrownBy(() -> new Parameters(Map.of("inptu", "a", "output", "b")).getString("input"))
        .hasMessage(
            "parameter input is required: pass --param input=VALUE; the nearest given name is inptu");
  }

  @Test
  void recordsABoundedNumberOfAbsentNames() {
    var parameters = new Parameters(Map.of("limit.9999", "1"));
    for (int index = 0; index < 10_000; index++) {
      parameters.getString("limit." + index, "0");
    }
    assertThat(parameters.listReadNames()).contains("limit.9999").hasSizeLessThan(2000);
  }

  private static List<String> listWarnings(Parameters parameters) {
    return RuntimeParameters.listWarnings(parameters.asMap().keySet(), parameters.listReadNames());
  }
}
