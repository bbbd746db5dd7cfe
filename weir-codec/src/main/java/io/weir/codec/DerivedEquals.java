package io.weir.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.runtime.ObjectMethods;

/**
 * Recognizes the equals method that the compiler derives for a record. Reflection cannot tell it
 * from a final method of the user, but only the derived one links to {@link ObjectMethods}.
 */
final class DerivedEquals {
  private static final ClassDesc BOOTSTRAP_CLASS = ClassDesc.of(ObjectMethods.class.getName());
  private static final ClassValue<Boolean> RESULTS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return inspectClassFile(type);
        }
      };

  private DerivedEquals() {}

  /** Also returns false if the class file of {@code recordType} cannot be read. */
  static boolean hasDerivedEquals(Class<?> recordType) {
    return RESULTS.get(recordType);
  }

  private static boolean inspectClassFile(Class<?> type) {
    String resourceName = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream input = type.getResourceAsStream(resourceName)) {
      return input != null
          && ClassFile.of().parse(input.readAllBytes()).methods().stream()
              .filter(method -> method.methodName().equalsString("equals"))
              .flatMap(method -> method.code().stream())
              .flatMap(CodeModel::elementStream)
              .anyMatch(
                  element ->
                      element instanceof InvokeDynamicInstruction call
                          && call.bootstrapMethod().owner().equals(BOOTSTRAP_CLASS));
    } catch (IOException _) {
      return false;
    }
  }
}
