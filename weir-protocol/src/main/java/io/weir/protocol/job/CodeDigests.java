package io.weir.protocol.job;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;

/** Digests a job's JAR and the parameters that can change its results. Both forms are stored. */
final class CodeDigests {
  /** Distinguishes a digest from those of {@link #computeMaskedDigest}. */
  private static final String PREFIX = "2:";

  /** The client settings of Kafka that only protect the connection. */
  private static final Pattern KAFKA_CREDENTIAL =
      Pattern.compile("(?:transport\\.)?kafka\\.(?:ssl|sasl)\\..*");

  private static final Pattern JDBC_PASSWORD = Pattern.compile("([?&](?:ssl)?password=)[^&]*");

  private CodeDigests() {}

  /**
   * Omits only the credentials of Weir's connectors. A function can depend on any other parameter,
   * even a secret one.
   */
  static String computeDigest(JobSpec job) {
    var text = new StringBuilder(job.jarObject());
    selectRelevant(job.parameters())
        .forEach(
            (name, value) -> {
              if (!KAFKA_CREDENTIAL.matcher(name).matches()) {
                String kept =
                    value.startsWith("jdbc:")
                        ? JDBC_PASSWORD.matcher(value).replaceAll("$1")
                        : value;
                text.append('\0').append(name).append('\0').append(kept);
              }
            });
    return PREFIX + hashText(text.toString());
  }

  /** Returns the digest that earlier releases stored, which omits all that they masked. */
  static String computeMaskedDigest(JobSpec job) {
    return hashText(job.jarObject() + selectRelevant(SecretMask.maskForDigest(job.parameters())));
  }

  static Map<String, String> selectRelevant(Map<String, String> parameters) {
    var relevant = new TreeMap<>(parameters);
    relevant.keySet().removeIf(name -> !RuntimeParameters.affectsResults(name));
    return relevant;
  }

  private static String hashText(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }
}
