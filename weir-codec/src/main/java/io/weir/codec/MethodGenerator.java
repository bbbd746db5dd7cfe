package io.weir.codec;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Generates the method of a functional interface from calls on local variables. Unlike a tree of
 * method handles, it can branch and keep a position without an object that holds it.
 */
public final class MethodGenerator {
  /** Emits the code that pushes one value. */
  public interface Operand {
    void emitCode();
  }

  /** A local variable or a parameter. */
  public record Variable(CodeBuilder code, TypeKind kind, int slot) implements Operand {
    @Override
    public void emitCode() {
      code.loadLocal(kind, slot);
    }

    public void assignValue(Operand value) {
      value.emitCode();
      code.storeLocal(kind, slot);
    }

    public void addConstant(int increment) {
      code.iload(slot).loadConstant(increment).iadd().istore(slot);
    }
  }

  private final CodeBuilder code;
  private final Method method;
  private final List<Object> constants;

  private MethodGenerator(CodeBuilder code, Method method, List<Object> constants) {
    this.code = code;
    this.method = method;
    this.constants = constants;
  }

  /** Returns an instance of a new hidden class in the package of {@code lookup}. */
  public static <T> T implementInterface(
      MethodHandles.Lookup lookup,
      Class<T> type,
      String methodName,
      Consumer<MethodGenerator> body) {
    Method method = Handles.getMethod(type, methodName);
    var constants = new ArrayList<Object>();
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(
                    lookup.lookupClass().getPackageName(), "Generated" + type.getSimpleName()),
                builder ->
                    builder
                        .withInterfaceSymbols(describeClass(type))
                        .withMethodBody(
                            ConstantDescs.INIT_NAME,
                            ConstantDescs.MTD_void,
                            0,
                            MethodGenerator::emitConstructor)
                        .withMethodBody(
                            methodName,
                            describeMethod(method),
                            ClassFile.ACC_PUBLIC,
                            code -> body.accept(new MethodGenerator(code, method, constants))));
    return type.cast(Handles.callConstructor(Handles.defineClass(lookup, bytes, constants)));
  }

  public Variable getParameter(int index) {
    return new Variable(
        code, TypeKind.from(method.getParameterTypes()[index]), code.parameterSlot(index));
  }

  public Variable declareVariable(Class<?> type, Operand value) {
    TypeKind kind = TypeKind.from(type);
    var variable = new Variable(code, kind, code.allocateLocal(kind));
    variable.assignValue(value);
    return variable;
  }

  public Operand createConstant(long value) {
    return () -> code.loadConstant(value);
  }

  /** {@code type} must be accessible to the generated class. */
  public <T> Operand createConstant(Class<T> type, T value) {
    constants.add(value);
    var constant =
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA_AT,
            ConstantDescs.DEFAULT_NAME,
            describeClass(type),
            constants.size() - 1);
    return () -> code.ldc(constant);
  }

  /** Calls a static method of a class, or an abstract one of an interface, without overloads. */
  public Operand createCall(Class<?> owner, String name, Operand... arguments) {
    Method callee = Handles.getMethod(owner, name);
    return () -> {
      Arrays.stream(arguments).forEach(Operand::emitCode);
      if (Modifier.isStatic(callee.getModifiers())) {
        code.invokestatic(describeClass(owner), name, describeMethod(callee));
      } else {
        code.invokeinterface(describeClass(owner), name, describeMethod(callee));
      }
    };
  }

  /** Calls {@code handle} with Object in place of its classes, which may be a job's own. */
  public Operand createCall(MethodHandle handle, List<? extends Operand> arguments) {
    MethodType erased = handle.type().erase();
    MethodType type =
        handle.type().returnType() == String.class ? erased.changeReturnType(String.class) : erased;
    Operand target = createConstant(MethodHandle.class, handle.asType(type));
    return () -> {
      target.emitCode();
      arguments.forEach(Operand::emitCode);
      code.invokevirtual(
          ConstantDescs.CD_MethodHandle, "invokeExact", type.describeConstable().orElseThrow());
    };
  }

  public Operand narrowToInt(Operand longValue) {
    return () -> {
      longValue.emitCode();
      code.l2i();
    };
  }

  /** Emits a return of null or false for the case that {@code condition} is false. */
  public void emitGuard(Operand condition) {
    condition.emitCode();
    var next = code.newLabel();
    code.ifne(next);
    if (method.getReturnType() == boolean.class) {
      code.iconst_0().ireturn();
    } else {
      code.aconst_null().areturn();
    }
    code.labelBinding(next);
  }

  public void emitReturn(Operand value) {
    value.emitCode();
    code.return_(TypeKind.from(method.getReturnType()));
  }

  public void emitReturnOfTrue() {
    emitReturn(code::iconst_1);
  }

  private static void emitConstructor(CodeBuilder code) {
    code.aload(0)
        .invokespecial(ConstantDescs.CD_Object, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void)
        .return_();
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private static MethodTypeDesc describeMethod(Method method) {
    return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
        .describeConstable()
        .orElseThrow();
  }
}
