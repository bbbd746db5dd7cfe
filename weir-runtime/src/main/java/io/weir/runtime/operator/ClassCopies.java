package io.weir.runtime.operator;

import io.weir.codec.Handles;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a template class, one for each list of classes that it calls. The JIT compiler has
 * one type profile for each call site, so it inlines a chain of calls only if other chains share
 * none of its code. A copy does not keep those classes loaded.
 */
public final class ClassCopies {
  private final MethodHandles.Lookup lookup;
  private final Class<?> template;

  /** The copies for the lists that continue with a given class. */
  private final ClassValue<ClassCopies> children =
      new ClassValue<>() {
        @Override
        protected ClassCopies computeValue(Class<?> calledClass) {
          return new ClassCopies(lookup, template);
        }
      };

  private @Nullable Class<?> copy;

  /** {@code template} is a top-level class without lambdas, in the package of {@code lookup}. */
  public ClassCopies(MethodHandles.Lookup lookup, Class<?> template) {
    this.lookup = lookup;
    this.template = template;
  }

  /** Passes {@code arguments} to the only constructor of the copy for {@code calledClasses}. */
  public Object createInstance(List<Class<?>> calledClasses, Object... arguments) {
    ClassCopies node = this;
    for (Class<?> calledClass : calledClasses) {
      node = node.children.get(calledClass);
    }
    return Handles.callConstructor(node.getCopy(), arguments);
  }

  private synchronized Class<?> getCopy() {
    if (copy == null) {
      copy = Handles.copyClass(lookup, template, template);
    }
    return copy;
  }
}
