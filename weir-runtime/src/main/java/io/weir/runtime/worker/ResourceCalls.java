package io.weir.runtime.worker;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reports a job's calls that create threads or load a native library to its class loader. */
public final class ResourceCalls {
  private static final ClassDesc OWNER = ClassDesc.of(ResourceCalls.class.getName());
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final Set<String> LOAD_METHODS =
      Set.of("java/lang/System.load", "java/lang/Runtime.load");

  private static final Set<String> THREAD_METHODS =
      Set.of(
          "java/lang/Thread.<init>",
          "java/lang/Thread.startVirtualThread",
          "java/lang/Thread$Builder.start",
          "java/lang/Thread$Builder.unstarted",
          "java/lang/Thread$Builder$OfPlatform.start",
          "java/lang/Thread$Builder$OfPlatform.unstarted",
          "java/lang/Thread$Builder$OfVirtual.start",
          "java/lang/Thread$Builder$OfVirtual.unstarted",
          "java/util/Timer.<init>",
          "java/util/concurrent/ForkJoinPool.<init>",
          "java/util/concurrent/ScheduledThreadPoolExecutor.<init>",
          "java/util/concurrent/ThreadFactory.newThread",
          "java/util/concurrent/ThreadPoolExecutor.<init>");

  private static final String EXECUTOR_FACTORY_PREFIX = "java/util/concurrent/Executors.new";

  private ResourceCalls() {}

  /** Follows the creation of a thread, a timer or an executor. A factory can return null. */
  public static void registerThreads(@Nullable Object owner) {
    if (owner != null
        && WALKER.getCallerClass().getClassLoader() instanceof OpenJarClassLoader loader) {
      boolean isStatic =
          WALKER.walk(
              frames -> frames.anyMatch(frame -> frame.getMethodName().equals(CLASS_INIT_NAME)));
      loader.threads.addOwner(owner, isStatic);
    }
  }

  /** Replaces the argument of {@link System#load} and {@link Runtime#load}. */
  public static String selectLibrary(String filename) {
    return WALKER.getCallerClass().getClassLoader() instanceof OpenJarClassLoader loader
        ? loader.libraries.selectFile(filename)
        : filename;
  }

  static boolean acquiresResource(MemberRefEntry method) {
    String name = formatName(method);
    return LOAD_METHODS.contains(name)
        || THREAD_METHODS.contains(name)
        || name.startsWith(EXECUTOR_FACTORY_PREFIX);
  }

  /** Requires {@link #acquiresResource}. The method uses no local from {@code freeSlot} on. */
  static void wrapCall(CodeBuilder body, InvokeInstruction call, int freeSlot) {
    if (LOAD_METHODS.contains(formatName(call.method()))) {
      body.invokestatic(OWNER, "selectLibrary", MethodTypeDesc.of(CD_String, CD_String)).with(call);
      return;
    }
    if (call.name().equalsString(INIT_NAME)) {
      duplicateReceiver(body, call.typeSymbol().parameterList(), freeSlot);
      body.with(call);
    } else {
      body.with(call).dup();
    }
    body.invokestatic(OWNER, "registerThreads", MethodTypeDesc.of(CD_void, CD_Object));
  }

  /** The receiver lies below the arguments. Each of those gets two slots, as a long needs. */
  private static void duplicateReceiver(CodeBuilder body, List<ClassDesc> types, int freeSlot) {
    for (int index = types.size() - 1; index >= 0; index--) {
      body.storeLocal(TypeKind.from(types.get(index)), freeSlot + 2 * index);
    }
    body.dup();
    for (int index = 0; index < types.size(); index++) {
      body.loadLocal(TypeKind.from(types.get(index)), freeSlot + 2 * index);
    }
  }

  private static String formatName(MemberRefEntry method) {
    return method.owner().asInternalName() + "." + method.name().stringValue();
  }
}
