package io.weir.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows a known issue. A failed assertion reports the test as skipped. Any other
 * exception fails it, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The name: {@code NAME} in {@code journal/bug-NAME.md}. */
  String value();

  /** If true, a pass is reported and does not fail the test. */
  boolean timingDependent() default false;
}
