package io.weir.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each known issue has an expected failure in the test that its row names, and vice versa. */
final class KnownIssuesTest {
  private static final Path ROOT = Path.of("").toAbsolutePath().getParent();
  private static final Pattern ISSUE_ROW = Pattern.compile("(?m)^\\|(?! trigger | ---).*");
  private static final Pattern ISSUE_LINK =
      Pattern.compile("/(?:bug-)?([a-z0-9-]+)\\.md\\) \\| `(\\w+)` \\|$");
  private static final Pattern ANNOTATION =
      Pattern.compile("(?m)^ *@ExpectedFailure\\([^@]*?value = \"([^\"]+)\"");

  private record Issue(String name, String testClassName) {}

  @Test
  void listsExactlyTheIssuesOfTheExpectedFailures() throws IOException {
    assertThat(readListedIssues()).containsExactlyInAnyOrderElementsOf(readExpectedFailures());
  }

  private static List<Issue> readListedIssues() throws IOException {
    return ISSUE_ROW
        .matcher(Files.readString(ROOT.resolve("docs/known-issues.md")))
        .results()
        .map(row -> parseRow(row.group()))
        .toList();
  }

  private static Issue parseRow(String row) {
    var link = ISSUE_LINK.matcher(row);
    assertThat(link.find()).as("a journal link and a test in row=%s", row).isTrue();
    return new Issue(link.group(1), link.group(2));
  }

  private static Set<Issue> readExpectedFailures() throws IOException {
    var issues = new HashSet<Issue>();
    for (Path file : listTestFiles()) {
      String className = file.getFileName().toString().replace(".java", "");
      // That test has examples of the annotation.
      if (!className.equals("ExpectedFailureTest")) {
        ANNOTATION
            .matcher(Files.readString(file))
            .results()
            .forEach(annotation -> issues.add(new Issue(annotation.group(1), className)));
      }
    }
    return issues;
  }

  /** Enters no build directory, in which concurrent tests delete files. */
  private static List<Path> listTestFiles() throws IOException {
    var files = new ArrayList<Path>();
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path directory :
          modules.map(module -> module.resolve("src/test/java")).filter(Files::exists).toList()) {
        try (Stream<Path> paths = Files.walk(directory)) {
          paths.filter(path -> path.toString().endsWith(".java")).forEach(files::add);
        }
      }
    }
    return files;
  }
}
