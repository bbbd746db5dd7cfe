package io.weir.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.Method;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.commons.io.FilenameUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The JVM ignores a compile command that matches no method, as it would after a rename. */
final class CompilerOptionsTest {
  /** Each has the form {@code package.Class::method}. */
  private static final List<String> METHOD_NAMES = new ArrayList<>();

  @BeforeAll
  static void scanClassPath() throws IOException, ClassNotFoundException {
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.endsWith(".jar")) {
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(entry))) {
          scanDirectory(jar.getPath("io/weir"));
          scanDirectory(jar.getPath("org/apache/kafka/clients/NetworkClient.class"));
          scanDirectory(jar.getPath("org/apache/kafka/common/network"));
        }
      } else if (!entry.endsWith("test-classes")) {
        scanDirectory(Path.of(entry, "io/weir"));
      }
    }
  }

  static Stream<String> listMethodPatterns() {
    return CompilerOptions.listOptions().stream()
        .flatMap(option -> Stream.of(option.split(",", -1)))
        .filter(argument -> argument.contains("::"));
  }

  @ParameterizedTest
  @MethodSource("listMethodPatterns")
  void namesAnExistingMethod(String pattern) {
    assertThat(METHOD_NAMES)
        .filteredOn(name -> FilenameUtils.wildcardMatch(name, pattern))
        .as("methods that match pattern=%s", pattern)
        .isNotEmpty();
  }

  private static void scanDirectory(Path directory) throws IOException, ClassNotFoundException {
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
          addMethods(ClassFile.of().parse(file));
        }
      }
    }
  }

  private static void addMethods(ClassModel model) throws ClassNotFoundException {
    for (MethodModel method : model.methods()) {
      if (method.code().isPresent()) {
        METHOD_NAMES.add(
            getClassName(model.thisClass()) + "::" + method.methodName().stringValue());
      }
    }
    List<PoolEntry> constants =
        StreamSupport.stream(model.constantPool().spliterator(), false).toList();
    if (constants.stream()
        .anyMatch(
            entry ->
                entry instanceof MethodRefEntry call
                    && call.name().equalsString("implementInterface"))) {
      for (PoolEntry entry : constants) {
        if (entry instanceof ClassEntry type) {
          addGeneratedMethods(
              model.thisClass().asSymbol().packageName(),
              Class.forName(getClassName(type), false, CompilerOptionsTest.class.getClassLoader()));
        }
      }
    }
  }

  /** {@code MethodGenerator.implementInterface} defines its class in the package of the caller. */
  private static void addGeneratedMethods(String packageName, Class<?> type) {
    if (type.isInterface()) {
      for (Method method : type.getDeclaredMethods()) {
        METHOD_NAMES.add(
            packageName + ".Generated" + type.getSimpleName() + "::" + method.getName());
      }
    }
  }

  private static String getClassName(ClassEntry type) {
    return type.asInternalName().replace('/', '.');
  }
}
