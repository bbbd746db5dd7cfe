package io.weir.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.JsonFormat;
import java.io.IOException;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  @Test
  void writesOneJsonLineWithFieldsAndWithoutCredentials() throws IOException {
    var record = new LogRecord(Level.WARNING, "job=grid peer=host:7400: a \"b\"\npassword=hunter2");
    record.setThrown(new IOException("https://user:hunter2@host/"));
    String line = new LogFormat(true).format(record);
    assertThat(line).hasLineCount(1).doesNotContain("hunter2");
    JsonNode document = JsonFormat.MAPPER.readTree(line);
    assertThat(document.path("level").asText()).isEqualTo("warn");
    assertThat(document.at("/fields/job").asText()).isEqualTo("grid");
    assertThat(document.at("/fields/peer").asText()).isEqualTo("host:7400");
    assertThat(document.path("stack_trace").asText()).contains("LogFormatTest");
    assertThat(new LogFormat(false).format(record)).contains("WARN").doesNotContain("hunter2");
  }
}
