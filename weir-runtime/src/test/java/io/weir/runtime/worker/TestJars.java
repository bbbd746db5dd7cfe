package io.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;

/** Builds JARs whose classes are not on the test's class path. */
final class TestJars {
  private TestJars() {}

  /** Compiles the Java files among {@code textsByName}. The manifest names the job {@code Main}. */
  static Path buildJar(Path directory, Map<String, String> textsByName) throws IOException {
    Path classes = directory.resolve("classes");
    var arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    for (var entry : textsByName.entrySet()) {
      Path file = classes.resolve(entry.getKey());
      Files.createDirectories(file.getParent());
      Files.writeString(file, entry.getValue());
      if (entry.getKey().endsWith(".java")) {
        arguments.add(file.toString());
      }
    }
    runTool("javac", arguments.toArray(String[]::new));
    Path jar = directory.resolve("job.jar");
    Path manifest = Files.writeString(directory.resolve("manifest"), "Weir-Job: Main\n");
    runTool("jar", "cfm", jar.toString(), manifest.toString(), "-C", classes.toString(), ".");
    return jar;
  }

  static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
