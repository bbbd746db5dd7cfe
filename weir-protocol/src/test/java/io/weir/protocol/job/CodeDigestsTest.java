package io.weir.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CodeDigestsTest {
  @ParameterizedTest
  @CsvSource({
    "max-tokens,                           ,                                 false",
    "hash-secret,                          ,                                 false",
    "filter,                               token=,                           false",
    "url,                                  jdbc:postgresql://h/d?password=a&user=, false",
    "url,                                  jdbc:postgresql://h/d?password=a;, true",
    "kafka.sasl.jaas.config,               password=,                        true",
    "transport.kafka.ssl.keystore.password, ,                                true",
    "weir.narrow-parallelism,              ,                                 true"
  })
  void omitsOnlyWhatCannotChangeResults(String name, String prefix, boolean omitted) {
    String start = prefix == null ? "" : prefix;
    String digest = createSpec(Map.of(name, start + 1)).computeCodeDigest();
    assertThat(createSpec(Map.of(name, start + 1)).matchesCodeDigest(digest)).isTrue();
    assertThat(createSpec(Map.of(name, start + 2)).matchesCodeDigest(digest)).isEqualTo(omitted);
  }

  @Test
  void matchesADigestOfMaskedParameters() {
    // Stored by commit a96a28af for size=2.
    String stored = "91c3ae1f-a274-3a65-a09c-5219de1fffdd";
    String url = "jdbc:postgresql://h/d?password=k7;tail";
    assertThat(
            createSpec(Map.of("max-tokens", "1", "url", url, "size", "2"))
                .matchesCodeDigest(stored))
        .isTrue();
    assertThat(
            createSpec(Map.of("max-tokens", "1", "url", url, "size", "3"))
                .matchesCodeDigest(stored))
        .isFalse();
  }

  private static JobSpec createSpec(Map<String, String> parameters) {
    return new JobSpec("job-1", 1, "job", "jar", parameters, List.of(), 1);
  }
}
