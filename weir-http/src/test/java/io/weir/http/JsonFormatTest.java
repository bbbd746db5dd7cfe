package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonFormatTest {
  @ParameterizedTest
  @ValueSource(strings = {"\"\"", "\" \"", "\"null\"", "0.9", "1, \"partition\": null", "1} {"})
  void refusesMalformedPartition(String partition) {
    assertThatThrownBy(() -> parseRequest(partition)).isInstanceOf(JsonProcessingException.class);
  }

  @Test
  void readsNumbers() throws JsonProcessingException {
    assertThat(parseRequest("3, \"offset\": 17"))
        .isEqualTo(new RepairRequest(null, null, 3, "17", ""));
  }

  private static RepairRequest parseRequest(String partition) throws JsonProcessingException {
    return JsonFormat.REQUEST_MAPPER.readValue(
        "{\"time\": \"\", \"partition\": " + partition + "}", RepairRequest.class);
  }
}
