package io.weir.project;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weir.codec.Codecs;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.Release;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the types that pass between releases with their frozen schemas. It finds them in the
 * sources, so that it also covers a new one. See "Changing a format" in CONTRIBUTING.md.
 */
final class FormatCompatibilityTest {
  private static final Path ROOT = Path.of("").toAbsolutePath().getParent();
  private static final String FREEZE_PROPERTY = "weir.freezeSchemas";
  private static final String RELEASE_KEY = "release";

  /** Marks the types of checkpoints and sinks, whose codecs have no {@link FormatVersion}. */
  private static final String DATA_PREFIX = "data.";

  /** Only the workers of one attempt exchange them, and those have one release. */
  private static final List<String> ATTEMPT_TYPE_NAMES = List.of("TreeMessage");

  private static final Pattern TYPE_USE =
      Pattern.compile(
          "(StoredFormat\\.encodeValue|new WireFormat<>|Codecs\\.forType)\\(\\s*(\\w+)\\.class");

  private static final Map<String, Class<?>> TYPES_BY_KEY = new TreeMap<>();

  @BeforeAll
  static void findTypes() throws IOException {
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path module : modules.filter(FormatCompatibilityTest::isShippedModule).toList()) {
        try (Stream<Path> files = Files.walk(module.resolve("src/main/java"))) {
          for (Path file : files.filter(path -> path.toString().endsWith(".java")).toList()) {
            addTypes(file);
          }
        }
      }
    }
    assertThat(TYPES_BY_KEY).containsKeys("ControlMessage", "StoredJob", "data.Manifest");
    if (Boolean.getBoolean(FREEZE_PROPERTY)) {
      freezeSchemas();
    }
  }

  @Test
  void hasTheFrozenSchemasOfItsVersion() throws IOException {
    Map<String, String> frozen = readSchemas(FormatVersion.getLatest());
    String release = frozen.remove(RELEASE_KEY);
    var changedKeys = new ArrayList<String>();
    Stream.concat(frozen.keySet().stream(), TYPES_BY_KEY.keySet().stream())
        .distinct()
        .filter(
            key ->
                !TYPES_BY_KEY.containsKey(key)
                    || !Codecs.getSchema(TYPES_BY_KEY.get(key)).equals(frozen.get(key)))
        .forEach(changedKeys::add);
    assertThat(changedKeys)
        .as(
            "the types that differ from formatVersion=%d of release=%s. If that is released, raise FormatVersion.LATEST. Then run this test with -D%s=true",
            FormatVersion.getLatest(), release, FREEZE_PROPERTY)
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listRollingVersions")
  void readsAndWritesEachRollingVersion(int version) throws IOException {
    Map<String, String> frozen = readSchemas(version);
    frozen.remove(RELEASE_KEY);
    assertThat(TYPES_BY_KEY.keySet()).containsAll(frozen.keySet());
    frozen.forEach(
        (key, schema) -> {
          Class<?> type = TYPES_BY_KEY.get(key);
          if (key.startsWith(DATA_PREFIX)) {
            assertThat(Codecs.getSchema(type))
                .as("%s must keep its schema: add a type for FormatVersion.isActive", key)
                .isEqualTo(schema);
          } else {
            assertThatCode(() -> Codecs.forEarlierSchema(type, schema, Codecs.AddedValues.OMIT))
                .as("%s may only gain components, constants and subtypes", key)
                .doesNotThrowAnyException();
          }
        });
  }

  static IntStream listRollingVersions() {
    return IntStream.rangeClosed(FormatVersion.FIRST_ROLLING, FormatVersion.getLatest());
  }

  private static boolean isShippedModule(Path directory) {
    String name = directory.getFileName().toString();
    return name.startsWith("weir-") && Files.isDirectory(directory);
  }

  private static void addTypes(Path file) throws IOException {
    String source = Files.readString(file);
    for (MatchResult use : TYPE_USE.matcher(source).results().toList()) {
      if (!ATTEMPT_TYPE_NAMES.contains(use.group(2))) {
        Class<?> type = resolveType(file, source, use.group(2));
        String key =
            use.group(1).startsWith("Codecs")
                ? DATA_PREFIX + type.getName().substring(type.getPackageName().length() + 1)
                : type.getSimpleName();
        assertThat(TYPES_BY_KEY.computeIfAbsent(key, _ -> type))
            .as("the types with key=%s", key)
            .isEqualTo(type);
      }
    }
  }

  /** Tries a member of the file's class, an import, and the file's package. */
  private static Class<?> resolveType(Path file, String source, String simpleName) {
    String className =
        file.toString().replaceAll(".*/src/main/java/|\\.java$", "").replace('/', '.');
    var candidates = new ArrayList<>(List.of(className + "$" + simpleName));
    Pattern.compile("import ([\\w.]+\\." + simpleName + ");")
        .matcher(source)
        .results()
        .forEach(
            match -> candidates.add(match.group(1).replaceAll("(?<=[A-Z]\\w{0,99})\\.", "\\$")));
    candidates.add(className.replaceFirst("\\w+$", simpleName));
    return candidates.stream()
        .<Class<?>>map(name -> Class.forName(FormatCompatibilityTest.class.getModule(), name))
        .filter(type -> type != null)
        .findFirst()
        .orElseThrow(() -> new AssertionError(file + " uses an unknown type=" + simpleName));
  }

  private static void freezeSchemas() throws IOException {
    int version = FormatVersion.getLatest();
    String release = Release.CURRENT.name().replace("-SNAPSHOT", "");
    if (Files.exists(getSchemaFile(version))) {
      assertThat(Release.CURRENT.name())
          .as("formatVersion=%d is released: raise FormatVersion.LATEST", version)
          .isEqualTo(readSchemas(version).get(RELEASE_KEY) + "-SNAPSHOT");
    }
    var lines = new ArrayList<String>();
    lines.add(
        "# The schemas of format version %d, from FormatCompatibilityTest. Never change them after their release."
            .formatted(version));
    lines.add(RELEASE_KEY + "=" + release);
    TYPES_BY_KEY.forEach((key, type) -> lines.add(key + "=" + Codecs.getSchema(type)));
    Files.write(getSchemaFile(version), lines);
  }

  private static Map<String, String> readSchemas(int version) throws IOException {
    var properties = new Properties();
    try (Reader reader = Files.newBufferedReader(getSchemaFile(version))) {
      properties.load(reader);
    }
    var schemas = new TreeMap<String, String>();
    properties.stringPropertyNames().forEach(key -> schemas.put(key, properties.getProperty(key)));
    return schemas;
  }

  private static Path getSchemaFile(int version) {
    return ROOT.resolve(
        "weir-protocol/src/main/resources/io/weir/protocol/format/version-%d-schemas.properties"
            .formatted(version));
  }
}
