package io.weir.runtime.worker;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.util.Set;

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

  /** Copies {@code element}, with a call or a method reference replaced. */
  static void copyInstruction(CodeBuilder body, CodeElement element) {
    switch (element) {
      case InvokeInstruction call when isExit(call.method()) ->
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

  static boolean isExit(MemberRefEntry method) {
    return isExit(method.owner().asSymbol(), method.name().stringValue());
  }

  private static boolean isExit(ClassDesc owner, String methodName) {
    return METHODS.contains(owner.descriptorString() + methodName);
  }
}
