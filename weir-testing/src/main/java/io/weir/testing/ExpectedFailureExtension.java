package io.weir.testing;

import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Inverts the outcome of a test that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    runTest(invocation, method.getExecutable().getAnnotationsByType(ExpectedFailure.class)[0]);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void runTest(Invocation<@Nullable Void> invocation, ExpectedFailure issue)
      throws Throwable {
    if (issue.message().isBlank()) {
      throw new IllegalArgumentException(
          "the expected failure of issue=" + issue.value() + " has a blank message");
    }
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
      if (!Objects.toString(failure.getMessage(), "").contains(issue.message())) {
        throw new AssertionError(
            "issue=%s expects an assertion with message=\"%s\", but another has failed: %s"
                .formatted(issue.value(), issue.message(), failure.getMessage()),
            failure);
      }
      String message = "expected failure of issue=" + issue.value() + ": " + failure.getMessage();
      System.err.println(message);
      throw new TestAbortedException(message, failure);
    }
    String message = "the expected failure of issue=" + issue.value() + " has passed";
    if (!issue.timingDependent()) {
      throw new AssertionError(message);
    }
    System.err.println(message);
  }
}
