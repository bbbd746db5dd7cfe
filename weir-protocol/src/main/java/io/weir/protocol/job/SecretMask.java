package io.weir.protocol.job;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Removes the secrets among a job's parameters from text that is logged, stored or displayed. */
public final class SecretMask {
  private static final String MASK = "***";

  /** A shorter value would match unrelated text. It is still masked as a parameter. */
  private static final int MIN_SEARCHED_LENGTH = 4;

  private static final String SECRET_WORDS =
      "password|passwd|passphrase|pwd|secret|token|credential|jaas|(?:api|access|account|private|store|signing|encryption)[._-]?key|authorization|user[._-]?info|signature";
  private static final Pattern SECRET_NAME =
      Pattern.compile("(?i)" + SECRET_WORDS + "|(?:^|[._-])pass$");

  /**
   * In each, the first matching group is the secret: the password of a URL, and the value of a
   * setting in a query, connection string or JAAS entry.
   */
  private static final List<Pattern> EMBEDDED_SECRETS =
      List.of(
          Pattern.compile("://[^\\s/:]{0,256}+:([^\\s/]{1,1024})@"),
          Pattern.compile(
              "(?i)(?:"
                  + SECRET_WORDS
                  + ")s?\"?\\s{0,4}=\\s{0,4}(?:\"([^\"]{1,4096}+)\"|'([^']{1,4096}+)'|([^\\s&;\"']++))"));

  /** Longest first, so that a secret that contains another is masked whole. */
  private final List<String> secrets;

  private final Map<String, String> parameters;

  public SecretMask(Map<String, String> parameters) {
    this.parameters = parameters;
    var found = new ArrayList<String>();
    parameters.forEach(
        (name, value) -> {
          if (SECRET_NAME.matcher(name).find()) {
            found.add(value);
          }
          EMBEDDED_SECRETS.forEach(
              pattern ->
                  pattern
                      .matcher(value)
                      .results()
                      .forEach(match -> found.add(match.group(findGroup(match)))));
        });
    secrets =
        found.stream()
            .filter(secret -> secret.length() >= MIN_SEARCHED_LENGTH)
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  /** Returns the parameters, sorted by name. */
  public Map<String, String> maskParameters() {
    var masked = new TreeMap<String, String>();
    parameters.forEach(
        (name, value) ->
            masked.put(name, SECRET_NAME.matcher(name).find() ? MASK : maskEmbeddedSecrets(value)));
    return masked;
  }

  /** Masks the parameters' secrets, and any other credentials in URLs and settings. */
  public String maskText(String text) {
    String masked = text;
    for (String secret : secrets) {
      masked = masked.replace(secret, MASK);
    }
    return maskEmbeddedSecrets(masked);
  }

  public JobError maskError(JobError error) {
    return new JobError(
        maskText(error.message()),
        maskText(error.stackTrace()),
        error.operator(),
        error.inputPosition(),
        error.causedByJob(),
        error.refusedRepairId());
  }

  private static String maskEmbeddedSecrets(String text) {
    String masked = text;
    for (Pattern pattern : EMBEDDED_SECRETS) {
      String input = masked;
      masked =
          pattern
              .matcher(input)
              .replaceAll(
                  match -> {
                    int group = findGroup(match);
                    return Matcher.quoteReplacement(
                        input.substring(match.start(), match.start(group))
                            + MASK
                            + input.substring(match.end(group), match.end()));
                  });
    }
    return masked;
  }

  private static int findGroup(MatchResult match) {
    return IntStream.rangeClosed(1, match.groupCount())
        .filter(group -> match.start(group) >= 0)
        .findFirst()
        .orElseThrow();
  }
}
