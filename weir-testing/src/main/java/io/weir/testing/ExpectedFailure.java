package io.weir.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows a known issue. The failed assertion that {@link #message} names reports
 * the test as skipped. Any other assertion or exception fails it, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The name: {@code NAME} in {@code journal/bugs/NAME.md}. */
  String value();

  /**
   * Text in the message of the assertion that the issue fails, such as the error that it causes or
   * the assertion's description from AssertJ's {@code as}. It must not be blank.
   */
  String message();

  /** If true, a pass is reported and does not fail the test. */
  boolean timingDependent() default false;
}
