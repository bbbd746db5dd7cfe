package io.weir.codec;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** Builds method handles into code that runs as fast as hand-written code. */
public final class Handles {
  private Handles() {}

  /** Returns the method {@code name} of {@code owner}, which must have no overloads. */
  public static MethodHandle findMethod(MethodHandles.Lookup lookup, Class<?> owner, String name) {
    try {
      return lookup.unreflect(getMethod(owner, name));
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot access " + owner.getName() + "." + name, exception);
    }
  }

  /** Returns a handle that runs {@code steps}, all of {@code type}, in order. */
  public static MethodHandle chainSteps(MethodType type, List<MethodHandle> steps) {
    return steps.reversed().stream()
        .reduce(MethodHandles.empty(type), MethodHandles::foldArguments);
  }

  /** Returns an instance of a new class that calls {@code handle}, which has two parameters. */
  @SuppressWarnings("unchecked")
  public static <A, B> BiFunction<A, B, Object> compileHandle(MethodHandle handle) {
    return (BiFunction<A, B, Object>)
        callConstructor(
            copyClass(
                MethodHandles.lookup(),
                ConstantHandle.class,
                handle.asType(MethodType.genericMethodType(2))));
  }

  /** Calls the only constructor of a result of {@link #copyClass}. */
  public static Object callConstructor(Class<?> copy, Object... arguments) {
    try {
      Constructor<?> constructor = copy.getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot instantiate " + copy.getName(), exception);
    }
  }

  /** Returns the {@code classData} of the copy that {@code lookup} belongs to. */
  public static <T> T loadClassData(MethodHandles.Lookup lookup, Class<T> type) {
    try {
      return MethodHandles.classData(lookup, ConstantDescs.DEFAULT_NAME, type);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read the class data", exception);
    }
  }

  /**
   * Defines a hidden copy of {@code template}, a top-level class in the package of {@code lookup}.
   */
  public static Class<?> copyClass(
      MethodHandles.Lookup lookup, Class<?> template, Object classData) {
    try (InputStream bytes =
        requireNonNull(template.getResourceAsStream(template.getSimpleName() + ".class"))) {
      return defineClass(lookup, bytes.readAllBytes(), classData);
    } catch (IOException exception) {
      throw new LinkageError("cannot copy " + template.getName(), exception);
    }
  }

  static Class<?> defineClass(MethodHandles.Lookup lookup, byte[] bytes, Object classData) {
    try {
      return lookup.defineHiddenClassWithClassData(bytes, classData, true).lookupClass();
    } catch (IllegalAccessException exception) {
      throw new LinkageError(
          "cannot define a class beside " + lookup.lookupClass().getName(), exception);
    }
  }

  static Method getMethod(Class<?> owner, String name) {
    return Arrays.stream(owner.getDeclaredMethods())
        .filter(method -> method.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
