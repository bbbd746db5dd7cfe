package io.weir.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Method handles for the components and the canonical constructor of a record class, public or not.
 */
public record RecordType(Class<?> type, List<RecordComponent> components) {
  public static RecordType of(Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException("type=" + type.getName() + " is not a record");
    }
    return new RecordType(type, List.of(type.getRecordComponents()));
  }

  /** Returns true if {@code type} has {@link Nullable} and can hold null, unlike a primitive. */
  public static boolean isNullable(AnnotatedType type) {
    return type.isAnnotationPresent(Nullable.class)
        && !(type.getType() instanceof Class<?> raw && raw.isPrimitive());
  }

  public MethodHandle findAccessor(RecordComponent component) {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .unreflect(component.getAccessor());
    } catch (IllegalAccessException exception) {
      throw new IllegalArgumentException(
          "cannot access the components of " + type.getName(), exception);
    }
  }

  /** Returns a handle without parameters for the {@link DefaultFor} of a component, or null. */
  public @Nullable MethodHandle findDefaultValue(RecordComponent component) {
    Field field = findDefaultField(component.getName());
    if (field == null) {
      return null;
    }
    Class<?> valueType = component.getType();
    if (!Modifier.isStatic(field.getModifiers()) || !valueType.isAssignableFrom(field.getType())) {
      throw new IllegalArgumentException(
          "field=" + field + " has @DefaultFor, so it must be a static " + valueType.getName());
    }
    return findGetter(field).asType(MethodType.methodType(valueType));
  }

  /** Returns the field with {@link DefaultFor} of the component {@code name}, or null. */
  @Nullable Field findDefaultField(String name) {
    for (Field field : type.getDeclaredFields()) {
      if (field.getAnnotation(DefaultFor.class) instanceof DefaultFor annotation
          && annotation.value().equals(name)) {
        return field;
      }
    }
    return null;
  }

  MethodHandle findGetter(Field field) {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup()).unreflectGetter(field);
    } catch (IllegalAccessException exception) {
      throw new IllegalArgumentException("cannot access field=" + field, exception);
    }
  }

  /** Calls the constructor by reflection, which accepts more parameters than a method handle. */
  Object createInstance(@Nullable Object[] arguments) throws Throwable {
    Constructor<?> constructor = getConstructor();
    constructor.setAccessible(true);
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException exception) {
      throw exception.getTargetException();
    }
  }

  private Constructor<?> getConstructor() throws NoSuchMethodException {
    return type.getDeclaredConstructor(
        components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
  }

  public MethodHandle findConstructor() {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .unreflectConstructor(getConstructor());
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException(
          "cannot access the constructor of " + type.getName(), exception);
    }
  }
}
