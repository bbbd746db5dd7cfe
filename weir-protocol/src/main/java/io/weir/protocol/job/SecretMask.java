package io.weir.protocol.job;

import io.weir.api.SecretReferences;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Removes the secrets among a job's parameters from text that is logged, stored or displayed. */
public final class SecretMask {
  private static final String MASK = "***";
  private static final int MAX_ERROR_LENGTH = 16 * 1024;

  /** A shorter value would match unrelated text. It is still masked as a parameter. */
  private static final int MIN_SEARCHED_LENGTH = 4;

  private static final String SECRET_WORDS =
      "password|passwd|passphrase|pwd|secret|token|credential|jaas|(?:api|access|account|private|store|signing|encryption)[._-]?key|authorization|user[._-]?info|signature";
  private static final Pattern SECRET_NAME =
      Pattern.compile("(?i)" + SECRET_WORDS + "|(?:^|[._-])pass$");

  private static final String URL_USER = "://[^\\s/:]{0,256}+:";
  private static final Pattern URL_PASSWORD = Pattern.compile(URL_USER + "([^\\s/]{1,1024})@");

  /** Precedes a password that is not percent-encoded. A port or an IPv6 address is none. */
  private static final String URL_CREDENTIALS =
      "(?:(?!://\\[)" + URL_USER + "(?!\\d{1,5}[/?,;\\s])|jdbc:oracle:\\w{1,8}:[^\\s/@]{1,256}+/)";

  private static final String JSON_MEMBER =
      "(?i)[\"'][\\w.-]{0,64}?(?:" + SECRET_WORDS + ")[\\w.-]{0,64}+[\"']\\s{0,16}:\\s{0,16}";
  private static final String QUOTED_VALUE =
      "\"((?:[^\"\\\\]|\\\\.){1,4096}+)\"|'((?:[^'\\\\]|\\\\.){1,4096}+)'";
  private static final String SETTING = "(?i)(?:" + SECRET_WORDS + ")s?\"?\\s{0,4}=\\s{0,4}";
  private static final String QUERY_SETTING = "(?i)[?&][\\w.-]{0,64}?(?:" + SECRET_WORDS + ")s?=";

  /**
   * In each, the first matching group is the secret: the password of a URL, the value of a setting
   * in a URL's query, that of a JSON member, and that of a setting in a connection string or JAAS
   * entry. An unquoted value ends at a separator only if another setting or nothing follows.
   */
  private static final List<Pattern> TEXT_SECRETS =
      List.of(
          Pattern.compile(URL_CREDENTIALS + "(\\S{1,1024})@"),
          URL_PASSWORD,
          Pattern.compile(QUERY_SETTING + "([^\\s&]++)"),
          Pattern.compile(JSON_MEMBER + "(?:" + QUOTED_VALUE + "|(\\d++))"),
          Pattern.compile(
              SETTING
                  + "(?:"
                  + QUOTED_VALUE
                  + "|\\{([^}]{1,4096}+)}"
                  + "|(?!\"\"|'')((?:[^\\s&;]|[&;](?![\\w .-]{1,64}=|\\s|$))++))"));

  /** A URL that is a whole parameter also does not end at a space. */
  private static final List<Pattern> PARAMETER_SECRETS =
      Stream.concat(
              Stream.of(
                  Pattern.compile(URL_CREDENTIALS + "(.{1,1024})@"),
                  Pattern.compile(QUERY_SETTING + "([^&]++)")),
              TEXT_SECRETS.stream())
          .toList();

  /** See {@link #maskForDigest}. */
  private static final List<Pattern> DIGEST_SECRETS =
      List.of(
          URL_PASSWORD,
          Pattern.compile(SETTING + "(?:\"([^\"]{1,4096}+)\"|'([^']{1,4096}+)'|([^\\s&;\"']++))"));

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
          PARAMETER_SECRETS.forEach(
              pattern ->
                  pattern
                      .matcher(value)
                      .results()
                      .forEach(match -> found.add(match.group(findGroup(match)))));
        });
    secrets = found;
  }

  /** Masks the text of a worker, whose resolved secrets no coordinator knows. */
  public static String maskResolved(String text) {
    return SecretReferences.listResolvedValues().isEmpty()
        ? text
        : new SecretMask(Map.of()).maskText(text);
  }

  /** Returns the parameters, sorted by name. */
  public Map<String, String> maskParameters() {
    return maskValues(
        parameters, value -> maskCharacters(value, findSecrets(value, PARAMETER_SECRETS)));
  }

  /**
   * Masks as the releases did whose stored code digests cover masked values. It must not change.
   */
  static Map<String, String> maskForDigest(Map<String, String> parameters) {
    return maskValues(parameters, SecretMask::maskDigestSecrets);
  }

  /**
   * Masks the parameters' secrets, those that this process has resolved, and any other credentials
   * in URLs and settings.
   */
  public String maskText(String text) {
    BitSet secretIndexes = findSecrets(text, TEXT_SECRETS);
    Stream.concat(secrets.stream(), SecretReferences.listResolvedValues().stream())
        .filter(secret -> secret.length() >= MIN_SEARCHED_LENGTH)
        .forEach(
            secret -> {
              for (int start = text.indexOf(secret);
                  start >= 0;
                  start = text.indexOf(secret, start + secret.length())) {
                secretIndexes.set(start, start + secret.length());
              }
            });
    return maskCharacters(text, secretIndexes);
  }

  /** Also truncates the texts. That must follow the masking, which finds only whole secrets. */
  public JobError maskError(JobError error) {
    return new JobError(
        truncateText(maskText(error.message())),
        truncateText(maskText(error.stackTrace())),
        error.operator(),
        error.inputPosition(),
        error.causedByJob(),
        error.refusedRepairId());
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_ERROR_LENGTH));
  }

  private static Map<String, String> maskValues(
      Map<String, String> parameters, UnaryOperator<String> maskValue) {
    var masked = new TreeMap<String, String>();
    parameters.forEach(
        (name, value) ->
            masked.put(name, SECRET_NAME.matcher(name).find() ? MASK : maskValue.apply(value)));
    return masked;
  }

  /**
   * Each pattern searches the unmasked text, since a match can cover the name of another secret.
   */
  private static BitSet findSecrets(String text, List<Pattern> patterns) {
    var indexes = new BitSet();
    patterns.stream()
        .flatMap(pattern -> pattern.matcher(text).results())
        .forEach(match -> indexes.set(match.start(findGroup(match)), match.end(findGroup(match))));
    return indexes;
  }

  private static String maskCharacters(String text, BitSet indexes) {
    var masked = new StringBuilder();
    int end = 0;
    for (int start = indexes.nextSetBit(0); start >= 0; start = indexes.nextSetBit(end)) {
      masked.append(text, end, start).append(MASK);
      end = indexes.nextClearBit(start);
    }
    return masked.append(text, end, text.length()).toString();
  }

  private static String maskDigestSecrets(String text) {
    String masked = text;
    for (Pattern pattern : DIGEST_SECRETS) {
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
