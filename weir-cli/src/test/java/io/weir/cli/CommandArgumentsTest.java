package io.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs the command as a process without a locale. Its errors show the values that it parsed. */
@Tag("process")
class CommandArgumentsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--directory ab#cd",
        "# comment\n--directory ab#cd # --unknown 'comment\n",
        "\uFEFF--directory\r\n\"ab#cd\"\r\n"
      })
  void keepsNumberSignInsideArgument(String content) throws IOException {
    Files.writeString(directory.resolve("arguments"), content);
    assertThat(runCommand("job list @arguments")).contains("ab#cd is not a cluster directory");
  }

  @Test
  void keepsBackslashesLikeAShell() throws IOException {
    Path file =
        Files.writeString(directory.resolve("arguments"), "'\\d+ \\\\n' \"\\d \\t \\\"a\\\\\" \\d");
    assertThat(new CommandArguments("@" + file).toArray())
        .containsExactly("\\d+ \\\\n", "\\d \\t \"a\\", "\\d");
  }

  @Test
  void expandsNestedFilesAndEscapes() throws IOException {
    Path inner = Files.writeString(directory.resolve("inner"), "'a b' '#c' @@d");
    Path outer = Files.writeString(directory.resolve("outer"), "1 @" + inner + " @" + inner);
    assertThat(new CommandArguments("@" + outer, "@absent").toArray())
        .containsExactly("1", "a b", "#c", "@d", "a b", "#c", "@d", "@absent");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--parma password=hunter2",
        "--parma=password=hunter2",
        "--param password hunter2",
        "--param hunter2",
        "--param=hunter2",
        "--param password=ab'hunter2",
        "--param password=ab hunter2",
        "--savepoint --param=password=hunter2",
        "--parallelism password=hunter2"
      })
  void masksValuesOfFileInUsageError(String content) throws IOException {
    Files.writeString(directory.resolve("arguments"), "\n" + content);
    assertThat(runCommand("job submit job.jar --name job @arguments"))
        .contains("<line 2 of arguments>")
        .doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job submit job.jar --name job --param",
        "job update job --previous-param",
        "job rewind job --to-earliest --param",
        "savepoint build job.jar --to savepoint --param"
      })
  void printsNoValueWithAQuote(String command) throws IOException {
    Files.writeString(directory.resolve("arguments"), "'password=ab\"hunter2'");
    assertThat(runCommand(command + " @arguments")).doesNotContain("hunter2", "Usage:");
  }

  @Test
  void takesParameterValuesLiterally() {
    final class Options {
      @CommandLine.Option(names = "--param")
      Map<String, String> parameters = new HashMap<>();
    }
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      var value = new StringBuilder();
      random
          .ints(random.nextInt(8), 0, 8)
          .forEach(index -> value.append("a\"'\\=, $".charAt(index)));
      var options = new Options();
      Main.createParser(options).parseArgs("--param", "name=" + value);
      assertThat(options.parameters).containsExactly(Map.entry("name", value.toString()));
    }
  }

  @Test
  void refusesUndecodableArguments() throws IOException {
    assertThat(runCommand("job list --coordinators $'Jyv\\xc3\\xa4skyl\\xc3\\xa4=a:1'"))
        .contains("argument 4 is not text in the locale's encoding");
    Files.writeString(
        directory.resolve("arguments"), "--param shop=Jyväskylä", StandardCharsets.ISO_8859_1);
    assertThat(runCommand("job submit job.jar @arguments"))
        .contains("line 1 of arguments is not UTF-8");
  }

  private String runCommand(String arguments) throws IOException {
    var builder =
        new ProcessBuilder(
            "bash",
            "-c",
            "%s/bin/java -XX:TieredStopAtLevel=1 %s %s"
                .formatted(System.getProperty("java.home"), Main.class.getName(), arguments));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("LC_ALL", "C");
    Process process = builder.directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isNotZero();
    return output;
  }
}
