package io.weir.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a static field of a record as the value of an added component in records that were stored
 * without it. All those records share the value, so it must be immutable. Without this annotation,
 * an added component is zero, null or empty.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface DefaultFor {
  /** The component's name. */
  String value();
}
