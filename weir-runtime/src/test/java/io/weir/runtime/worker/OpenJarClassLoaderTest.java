package io.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Job;
import io.weir.codec.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

final class OpenJarClassLoaderTest {
  @Test
  void readsResourcesAndClassFilesOfADeletedJar(@TempDir Path directory) throws Exception {
    Path classes = Files.createDirectory(directory.resolve("classes"));
    String text = "record Key(String id) {}";
    Path source = Files.writeString(classes.resolve("Key.java"), text);
    Path jar = directory.resolve("job.jar");
    TestJars.runTool("javac", "-proc:none", source.toString());
    TestJars.runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    try (var loader = new OpenJarClassLoader(jar)) {
      Files.delete(jar);
      assertThat(Codecs.hasValueEquality(loader.loadClass("Key"))).isTrue();
      try (InputStream input = loader.getResources("Key.java").nextElement().openStream()) {
        assertThat(input).hasContent(text);
      }
      assertThat(loader.getResource("absent")).isNull();
    }
  }

  @Test
  void prefersTheJarExceptForSharedPackages(@TempDir Path directory) throws Exception {
    String service = "org.junit.platform.engine.TestEngine";
    try (var loader =
        createLoader(
            directory,
            Map.of(
                "TestEngine.java",
                "package org.junit.platform.engine; public interface TestEngine {}",
                "Engine.java",
                "public class Engine implements " + service + " {}",
                "META-INF/services/" + service,
                "Engine",
                "Job.java",
                "package io.weir.api; public interface Job {}",
                "Own.java",
                "package io.weir.examples; public interface Own {}",
                "Logger.java",
                "package org.slf4j; public interface Logger {}"))) {
      Class<?> engine = loader.loadClass(service);
      assertThat(engine.getClassLoader()).isSameAs(loader);
      assertThat(ServiceLoader.load(engine, loader)).hasSize(1);
      assertThat(loader.getResourceAsStream("META-INF/services/" + service)).hasContent("Engine");
      assertThat(loader.getResources("META-INF/MANIFEST.MF").nextElement().getFile())
          .contains("job.jar");
      assertThat(loader.loadClass(Job.class.getName())).isSameAs(Job.class);
      assertThat(loader.loadClass(Logger.class.getName())).isSameAs(Logger.class);
      assertThat(loader.loadClass("io.weir.examples.Own").getClassLoader()).isSameAs(loader);
    }
  }

  @Test
  void followsTheClassPathOfTheManifest(@TempDir Path directory) throws Exception {
    String source = "public class Library {}";
    createLoader(directory, Map.of("Library.java", source)).close();
    Path manifest = Files.writeString(directory.resolve("manifest"), "Class-Path: job.jar\n");
    Path jar = directory.resolve("other.jar");
    TestJars.runTool("jar", "cfm", jar.toString(), manifest.toString());
    try (var loader = new OpenJarClassLoader(jar)) {
      assertThat(loader.loadClass("Library").getClassLoader()).isSameAs(loader);
      assertThat(loader.getResourceAsStream("Library.java")).hasContent(source);
    }
  }

  /** The branch and the handler need stack maps, which merge one of the JAR's classes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.exit(7)",
        "Runtime.getRuntime().exit(7)",
        "Runtime.getRuntime().halt(7)",
        "java.util.stream.IntStream.of(7).forEach(System::exit)",
        "java.util.stream.IntStream.of(7).forEach(Runtime.getRuntime()::halt)"
      })
  void replacesAnExitByAnError(String statement, @TempDir Path directory) throws Exception {
    String source =
        """
        package example;
        public class Exit implements Runnable {
          public void run() {
            Runnable other = hashCode() == 0 ? new Exit() : () -> {};
            try { if (other != this) %s; } catch (Exception exception) { other.run(); }
          }
        }
        """;
    try (var loader = createLoader(directory, Map.of("Exit.java", source.formatted(statement)))) {
      Class<? extends Runnable> type = loader.loadClass("example.Exit").asSubclass(Runnable.class);
      assertThatThrownBy(type.getConstructor().newInstance()::run)
          .hasMessageContaining("(7), which would end the worker");
    }
  }

  private static OpenJarClassLoader createLoader(Path directory, Map<String, String> textsByName)
      throws IOException {
    return new OpenJarClassLoader(TestJars.buildJar(directory, textsByName));
  }
}
