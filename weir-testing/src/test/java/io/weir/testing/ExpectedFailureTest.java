package io.weir.testing;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class ExpectedFailureTest {
  interface Issues {
    @ExpectedFailure(value = "deterministic", message = "rowCount")
    void showDeterministicIssue();

    @ExpectedFailure(value = "race", message = "rowCount", timingDependent = true)
    void showRace();

    @ExpectedFailure(value = "unnamed", message = " ")
    void showUnnamedAssertion();
  }

  @Test
  void toleratesOnlyAFailedAssertion() {
    assertThatThrownBy(() -> runTest("showDeterministicIssue", new AssertionError("[rowCount] 0")))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> runTest("showRace", new IOException("setup")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void failsAtAnotherAssertion() {
    for (var failure : List.of(new AssertionError("setup"), new AssertionError())) {
      assertThatThrownBy(() -> runTest("showRace", failure))
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("message=\"rowCount\"")
          .cause()
          .isSameAs(failure);
    }
  }

  @Test
  void refusesABlankMessage() {
    assertThatThrownBy(() -> runTest("showUnnamedAssertion", new AssertionError("any text")))
        .isInstanceOf(IllegalArgumentException.class);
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
