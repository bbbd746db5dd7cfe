package io.weir.testing;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class ExpectedFailureTest {
  interface Issues {
    @ExpectedFailure("deterministic")
    void showDeterministicIssue();

    @ExpectedFailure(value = "race", timingDependent = true)
    void showRace();
  }

  @Test
  void toleratesOnlyAFailedAssertion() {
    assertThatThrownBy(() -> runTest("showDeterministicIssue", new AssertionError("wrong")))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> runTest("showRace", new IOException("setup")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void toleratesAPassOnlyForARace() {
    assertThatThrownBy(() -> runTest("showDeterministicIssue", null))
        .hasMessageContaining("has passed");
    assertThatNoException().isThrownBy(() -> runTest("showRace", null));
  }

  private static void runTest(String methodName, Throwable failure) throws Throwable {
    ExpectedFailureExtension.runTest(
        () -> {
          if (failure != null) {
            throw failure;
          }
          return null;
        },
        Issues.class.getMethod(methodName).getAnnotation(ExpectedFailure.class));
  }
}
