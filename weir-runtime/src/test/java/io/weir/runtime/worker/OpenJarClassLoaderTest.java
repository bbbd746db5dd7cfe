package io.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.codec.Codecs;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OpenJarClassLoaderTest {
  @Test
  void readsResourcesAndClassFilesOfADeletedJar(@TempDir Path directory) throws Exception {
    Path classes = Files.createDirectory(directory.resolve("classes"));
    String text = "record Key(String id) {}";
    Path source = Files.writeString(classes.resolve("Key.java"), text);
    Path jar = directory.resolve("job.jar");
    runTool("javac", "-proc:none", source.toString());
    runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    try (var loader = new OpenJarClassLoader(jar)) {
      Files.delete(jar);
      assertThat(Codecs.hasValueEquality(loader.loadClass("Key"))).isTrue();
      try (InputStream input = loader.getResources("Key.java").nextElement().openStream()) {
        assertThat(input).hasContent(text);
      }
      assertThat(loader.getResource("absent")).isNull();
    }
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
