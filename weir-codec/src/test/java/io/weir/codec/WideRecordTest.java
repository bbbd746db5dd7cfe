package io.weir.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WideRecordTest {
  @ParameterizedTest
  @ValueSource(ints = {126, 127})
  void readsTheWidestRecords(int componentCount, @TempDir Path directory) throws Exception {
    Path source =
        Files.writeString(
            directory.resolve("Wide.java"),
            LongStream.range(0, componentCount)
                .mapToObj(index -> "long value" + index)
                .collect(Collectors.joining(",", "public record Wide(", ") {}")));
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Class<?> type = loader.loadClass("Wide");
      Object value =
          type.getConstructors()[0].newInstance(
              LongStream.range(0, componentCount).boxed().toArray());
      assertThat(copyValue(type, value)).hasToString(value.toString());
    }
  }

  private static <T> Object copyValue(Class<T> type, Object value) {
    var codec = Codecs.forType(type);
    return codec.fromBytes(codec.toBytes(type.cast(value)));
  }
}
