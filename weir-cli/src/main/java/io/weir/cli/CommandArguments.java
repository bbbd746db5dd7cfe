package io.weir.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A command's arguments, with each {@code @FILE} replaced by the file's. Picocli's own expansion
 * would end an argument at a {@code #}, and does not tell which arguments may be secret.
 */
public final class CommandArguments {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** As in a shell, a backslash escapes only a quote or a backslash within double quotes. */
  private static final Pattern TOKEN =
      Pattern.compile("'([^']*)'?|\"((?:\\\\.|[^\"])*+)\"?|[^\\x00- '\"]+");

  private static final Pattern OPTION_NAME = Pattern.compile("--[a-z-]+(=|$)");

  private final List<String> arguments = new ArrayList<>();

  /** The file and line of each value that was read from a file. */
  private final Map<String, String> locationsByValue = new HashMap<>();

  private final Set<Path> openFiles = new HashSet<>();

  /** Throws {@link IllegalArgumentException} for an argument that was not decoded whole. */
  public CommandArguments(String... commandLine) throws IOException {
    for (int index = 0; index < commandLine.length; index++) {
      checkDecoded(
          commandLine[index],
          "argument %d is not text in the locale's encoding=%s: set LC_ALL to a locale with its encoding"
              .formatted(index + 1, System.getProperty("native.encoding")));
      addArgument(commandLine[index], null);
    }
  }

  public String[] toArray() {
    return arguments.toArray(String[]::new);
  }

  /** Replaces each value from a file in a usage error by its location. */
  String maskMessage(String message) {
    if (locationsByValue.isEmpty()) {
      return message;
    }
    List<String> patterns =
        locationsByValue.keySet().stream()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .map(Pattern::quote)
            .toList();
    return Pattern.compile("(?<=['=]|but was )(" + String.join("|", patterns) + ")(?='|$)")
        .matcher(message)
        .replaceAll(
            match -> Matcher.quoteReplacement("<" + locationsByValue.get(match.group()) + ">"));
  }

  private void addArgument(String argument, @Nullable String location) throws IOException {
    if (argument.startsWith("@@")) {
      addValue(argument.substring(1), location);
    } else if (argument.matches("@.+") && Files.exists(Path.of(argument.substring(1)))) {
      addFile(Path.of(argument.substring(1)));
    } else {
      addValue(argument, location);
    }
  }

  private void addValue(String argument, @Nullable String location) {
    arguments.add(argument);
    Matcher name = OPTION_NAME.matcher(argument);
    String value = name.lookingAt() ? argument.substring(name.end()) : argument;
    if (location != null && !value.isEmpty()) {
      locationsByValue.put(value, location);
    }
  }

  private void addFile(Path file) throws IOException {
    if (!openFiles.add(file.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException("argument file=" + file + " includes itself");
    }
    List<String> lines;
    try (InputStream input = BOMInputStream.builder().setPath(file).get()) {
      lines = new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
    for (int index = 0; index < lines.size(); index++) {
      String location = "line " + (index + 1) + " of " + file;
      for (String argument : splitLine(lines.get(index))) {
        checkDecoded(argument, location + " is not UTF-8");
        addArgument(argument, location);
      }
    }
    openFiles.remove(file.toAbsolutePath().normalize());
  }

  /** An unquoted argument that starts with {@code #} begins a comment. */
  private static List<String> splitLine(String line) {
    var tokens = new ArrayList<String>();
    for (Matcher token = TOKEN.matcher(line); token.find() && !token.group().startsWith("#"); ) {
      tokens.add(
          switch (token.group().charAt(0)) {
            case '\'' -> token.group(1);
            case '"' -> token.group(2).replaceAll("\\\\([\"\\\\])", "$1");
            default -> token.group();
          });
    }
    return tokens;
  }

  private static void checkDecoded(String argument, String message) {
    if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new IllegalArgumentException(message);
    }
  }
}
