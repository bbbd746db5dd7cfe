package io.weir.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
  @Test
  void appendingWriterContinuesAtOffsetZero(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("node.log");
    try (var output =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (String text : List.of("first", "second", "end")) {
        output.write(text.getBytes(StandardCharsets.UTF_8));
        LogRotation.rotateIfLarger(file, 4);
      }
    }
    assertThat(file).hasContent("end");
    assertThat(directory.resolve("node.log.1")).hasContent("second");
  }
}
