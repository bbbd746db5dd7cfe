package io.weir.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Resolves <code>${secret:file:PATH}</code> and <code>${secret:env:NAME}</code> for {@link
 * Parameters}, in the process that reads the parameter. Thread-safe.
 */
public final class SecretReferences {
  private static final String PREFIX = "${secret:";
  private static final Pattern REFERENCE =
      Pattern.compile(Pattern.quote(PREFIX) + "(?:(file|env):([^}]+)})?");
  private static final long MAX_FILE_BYTES = 1 << 20;
  private static final Set<String> RESOLVED_VALUES = ConcurrentHashMap.newKeySet();

  private SecretReferences() {}

  /** Returns all secrets that this process has read, which Weir masks in errors and logs. */
  public static Collection<String> listResolvedValues() {
    return List.copyOf(RESOLVED_VALUES);
  }

  /** Coordinators read Weir's own parameters too, and have none of the job's secrets. */
  static boolean hasReference(String name, String value) {
    return value.contains(PREFIX) && !name.startsWith("weir.");
  }

  static String resolveValue(String name, String value) {
    return REFERENCE
        .matcher(value)
        .replaceAll(
            match -> {
              String secret =
                  switch (match.group(1)) {
                    case "file" -> readFile(name, Path.of(match.group(2)));
                    case "env" -> readVariable(name, match.group(2));
                    case null, default ->
                        throw new IllegalArgumentException(
                            "parameter %s has a reference that is neither %sfile:PATH} nor %senv:NAME}"
                                .formatted(name, PREFIX, PREFIX));
                  };
              RESOLVED_VALUES.add(secret);
              return Matcher.quoteReplacement(secret);
            });
  }

  /** Omits the line break that an editor or {@code echo} appends. */
  private static String readFile(String name, Path file) {
    String subject = "parameter %s refers to file=%s, ".formatted(name, file);
    if (!file.isAbsolute()) {
      throw new IllegalArgumentException(subject + "which is not an absolute path");
    }
    try {
      if (!Files.isRegularFile(file) || Files.size(file) > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            subject + "which on this node is not a file of at most " + MAX_FILE_BYTES + " bytes");
      }
      return Files.readString(file).replaceFirst("^\uFEFF", "").replaceFirst("\\r?\\n\\z", "");
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          subject + "which this node cannot read as UTF-8: " + exception, exception);
    }
  }

  private static String readVariable(String name, String variable) {
    String value = System.getenv(variable);
    if (value == null) {
      throw new IllegalArgumentException(
          "parameter %s refers to variable=%s, which is not set on this node"
              .formatted(name, variable));
    }
    return value;
  }
}
