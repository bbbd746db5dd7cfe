package io.weir.runtime.worker;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import org.jspecify.annotations.Nullable;

/** Applies {@link ExitCalls} and {@link ResourceCalls} to a class of a job's JAR. */
final class ClassRewriter {
  private ClassRewriter() {}

  /** Returns null if the class has none of those calls. */
  static byte @Nullable [] rewriteClass(byte[] classBytes) {
    // The stack maps stay valid, and computing them anew would load the job's classes.
    ClassFile files = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = files.parse(classBytes);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry method
          && (ExitCalls.isExit(method) || ResourceCalls.acquiresResource(method))) {
        return files.transformClass(
            model,
            ClassTransform.transformingMethods(
                (builder, element) -> {
                  if (element instanceof CodeAttribute code) {
                    builder.withCode(body -> copyCode(body, code));
                  } else {
                    builder.with(element);
                  }
                }));
      }
    }
    return null;
  }

  private static void copyCode(CodeBuilder body, CodeAttribute code) {
    for (CodeElement element : code) {
      if (element instanceof InvokeInstruction call
          && ResourceCalls.acquiresResource(call.method())) {
        ResourceCalls.wrapCall(body, call, code.maxLocals());
      } else {
        ExitCalls.copyInstruction(body, element);
      }
    }
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(maps -> body.with(StackMapTableAttribute.of(maps.entries())));
  }
}
