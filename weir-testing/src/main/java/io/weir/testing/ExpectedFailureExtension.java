package io.weir.testing;

import java.lang.reflect.Method;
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
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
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
