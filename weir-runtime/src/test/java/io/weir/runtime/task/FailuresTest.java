package io.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.JobError;
import io.weir.protocol.job.SecretMask;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailuresTest {
  private static final int MAX_ERROR_LENGTH = 16 * 1024;

  @ParameterizedTest
  @ValueSource(strings = {"~parameter~", "jdbc://user:~embedded~@host", "token={~braced value~}"})
  void showsNoPartOfASecretAtTheTruncation(String secretText) {
    var mask = new SecretMask(Map.of("password", "~parameter~"));
    for (int paddingLength = MAX_ERROR_LENGTH - 64;
        paddingLength < MAX_ERROR_LENGTH;
        paddingLength++) {
      var failure = new Exception(" ".repeat(paddingLength) + secretText + " ".repeat(64));
      JobError error = mask.maskError(Failures.describeFailure(failure, ""));
      for (String text : List.of(error.message(), error.stackTrace())) {
        assertThat(text).hasSize(MAX_ERROR_LENGTH).doesNotContain("~");
      }
    }
  }
}
