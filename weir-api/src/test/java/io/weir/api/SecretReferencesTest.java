package io.weir.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecretReferencesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"a$1\\ b ", "a$1\\ b \n", "\uFEFFa$1\\ b \r\n"})
  void replacesEachReferenceWithinAValue(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("password"), content);
    var parameters =
        new Parameters(Map.of("url", "x=${secret:file:" + file + "}&y=${secret:env:PATH}&${z}"));
    String expected = "x=a$1\\ b &y=" + System.getenv("PATH") + "&${z}";
    assertThat(parameters.getString("url")).isEqualTo(expected);
    assertThat(new HashMap<>(parameters.asMap())).containsEntry("url", expected);
    assertThat(SecretReferences.listResolvedValues()).contains("a$1\\ b ");
  }

  @Test
  void readsAFileOnceForEachInstance() throws IOException {
    Path file = Files.writeString(directory.resolve("password"), "first");
    Map<String, String> values = Map.of("password", "${secret:file:" + file + "}");
    var parameters = new Parameters(values);
    assertThat(parameters.getString("password")).isEqualTo("first");
    Files.writeString(file, "second");
    assertThat(parameters.getString("password")).isEqualTo("first");
    assertThat(new Parameters(values).getString("password")).isEqualTo("second");
  }

  @ParameterizedTest
  @CsvSource({
    "${secret:file:/no/such/file}, file=/no/such/file",
    "${secret:file:relative}, not an absolute path",
    "${secret:env:WEIR_UNSET_VARIABLE}, variable=WEIR_UNSET_VARIABLE",
    "${secret:vault:x}, neither",
    "${secret:file:/unclosed, neither"
  })
  void refusesAnInvalidReferenceOnlyWhenItIsRead(String value, String expectedText) {
    var parameters = new Parameters(Map.of("key", value, "other", "1", "weir.key", value));
    assertThat(parameters.getString("other")).isEqualTo("1");
    assertThat(parameters.getString("weir.key")).isEqualTo(value);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parameters.getString("key"))
        .withMessageContainingAll("parameter key", expectedText);
  }
}
