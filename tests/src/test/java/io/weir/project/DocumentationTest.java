package io.weir.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Follows the links of the documentation, and compiles each Java sample as a method body. */
class DocumentationTest {
  private static final Path ROOT = Path.of("").toAbsolutePath().getParent();
  private static final Pattern SAMPLE = Pattern.compile("(?ms)^ *```java\n(.*?)^ *```");
  private static final Pattern LINK = Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)]*))?\\)");
  private static final String PACKAGES =
      """
      java.io java.math java.net java.nio java.nio.charset java.nio.file java.time java.util org.jspecify.annotations
      java.net.http java.util.concurrent
      io.weir.api io.weir.api.connector io.weir.api.function io.weir.api.io io.weir.api.state
      io.weir.api.store io.weir.api.transport io.weir.codec.json io.weir.connector.file
      io.weir.connector.kafka io.weir.connector.postgres io.weir.format.avro
      io.weir.format.protobuf io.weir.format.registry io.weir.testing.job io.weir.testing.server""";

  static List<Path> listPages() throws IOException {
    try (Stream<Path> pages = Stream.concat(Files.list(ROOT), Files.walk(ROOT.resolve("docs")))) {
      return pages.filter(page -> page.toString().endsWith(".md")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void hasNoDeadLink(Path page) throws IOException {
    for (var link : LINK.matcher(Files.readString(page)).results().toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      assertThat(target).exists();
      if (link.group(2) != null) {
        assertThat(listAnchors(target)).as("%s", target).contains(link.group(2));
      }
    }
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line -> line.replaceAll("[^\\w -]", "").strip().replace(' ', '-'))
        .map(anchor -> anchor.toLowerCase(Locale.ROOT))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void compilesSamples(Path page, @TempDir Path directory) throws IOException {
    String imports =
        Pattern.compile("\\s+")
            .splitAsStream(PACKAGES)
            .map(name -> "import " + name + ".*;")
            .collect(Collectors.joining());
    for (var sample : SAMPLE.matcher(Files.readString(page)).results().toList()) {
      Path source =
          Files.writeString(
              directory.resolve("Sample.java"),
              """
              %s import static org.assertj.core.api.Assertions.*;
              class Sample { void run(Job job, Graph graph, Parameters parameters) throws Exception {
              %s}}"""
                  .formatted(imports, sample.group(1).replaceAll("(?m)^public ", "")));
      var errors = new ByteArrayOutputStream();
      int exitCode =
          ToolProvider.getSystemJavaCompiler()
              .run(null, errors, errors, "-proc:none", source.toString());
      assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    }
  }
}
