package io.weir.runtime.worker;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replaces a job's calls that would end the worker by calls that throw an error. */
public final class ExitCalls {
  private static final ClassDesc OWNER = ClassDesc.of(ExitCalls.class.getName());
  private static final ClassDesc RUNTIME = ClassDesc.of(Runtime.class.getName());
  private static final Set<String> METHODS =
      Set.of("Ljava/lang/System;exit", "Ljava/lang/Runtime;exit", "Ljava/lang/Runtime;halt");

  /** An error, since the code after an exit must not run after {@code catch (Exception)}. */
  private static final class ExitError extends Error {
    private static final long serialVersionUID = 1;

    ExitError(String method, int status) {
      super("the job called %s(%d), which would end the worker".formatted(method, status));
    }
  }

  private ExitCalls() {}

  /** Replaces {@link System#exit}. */
  public static void exit(int status) {
    throw new ExitError("System.exit", status);
  }

  /** Replaces {@link Runtime#exit}. */
  public static void exit(Runtime runtime, int status) {
    throw new ExitError("Runtime.exit", status);
  }

  /** Replaces {@link Runtime#halt}. */
  public static void halt(Runtime runtime, int status) {
    throw new ExitError("Runtime.halt", status);
  }

  /** Returns the class file with its calls and method references replaced, or null for none. */
  static byte @Nullable [] replaceCalls(byte[] classBytes) {
    // The stack maps stay valid, and computing them anew would load the job's classes.
    ClassFile files = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = files.parse(classBytes);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MethodRefEntry method && isExit(method)) {
        return files.transformClass(
            model,
            ClassTransform.transformingMethods(
                (builder, element) -> {
                  if (element instanceof CodeModel code) {
                    builder.withCode(
                        body -> {
                          code.forEach(instruction -> copyInstruction(body, instruction));
                          code.findAttribute(Attributes.stackMapTable())
                              .ifPresent(
                                  maps -> body.with(StackMapTableAttribute.of(maps.entries())));
                        });
                  } else {
                    builder.with(element);
                  }
                }));
      }
    }
    return null;
  }

  private static void copyInstruction(CodeBuilder body, CodeElement element) {
    switch (element) {
      case InvokeInstruction call
          when call.method() instanceof MethodRefEntry method && isExit(method) ->
          body.invokestatic(
              OWNER,
              call.name().stringValue(),
              call.owner().asSymbol().equals(RUNTIME)
                  ? call.typeSymbol().insertParameterTypes(0, RUNTIME)
                  : call.typeSymbol());
      case InvokeDynamicInstruction call ->
          body.invokedynamic(
              DynamicCallSiteDesc.of(
                  call.bootstrapMethod(),
                  call.name().stringValue(),
                  call.typeSymbol(),
                  call.bootstrapArgs().stream()
                      .map(ExitCalls::replaceHandle)
                      .toArray(ConstantDesc[]::new)));
      default -> body.with(element);
    }
  }

  private static ConstantDesc replaceHandle(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc handle
            && isExit(handle.owner(), handle.methodName())
        ? MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC, OWNER, handle.methodName(), handle.invocationType())
        : constant;
  }

  private static boolean isExit(MethodRefEntry method) {
    return isExit(method.owner().asSymbol(), method.name().stringValue());
  }

  private static boolean isExit(ClassDesc owner, String methodName) {
    return METHODS.contains(owner.descriptorString() + methodName);
  }
}
