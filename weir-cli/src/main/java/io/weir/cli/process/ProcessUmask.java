package io.weir.cli.process;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;

/** Sets the mode of files whose creators have no option for it, such as Ratis. */
public final class ProcessUmask {
  /** Octal 077. */
  private static final int GROUP_AND_OTHERS = 0b000_111_111;

  private ProcessUmask() {}

  /** Makes each file that this process creates from now on private to its user. */
  @SuppressWarnings("restricted")
  public static void restrictNewFiles() {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("umask"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(GROUP_AND_OTHERS);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot set the umask", failure);
    }
  }
}
