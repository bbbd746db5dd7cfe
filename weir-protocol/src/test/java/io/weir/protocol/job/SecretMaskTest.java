package io.weir.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecretMaskTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      kafka.ssl.key.password | s3cr3t                                      | ***
      API_KEY                | s3cr3t                                      | ***
      kafka.sasl.jaas.config | Plain username="u" password="s3cr3t";       | ***
      url                    | postgres://user:s3cr3t@database/grid        | postgres://user:***@database/grid
      url                    | jdbc:postgresql://h/d?password=s3cr3t&ssl=1 | jdbc:postgresql://h/d?password=***&ssl=1
      connection             | Server=h;Pwd=s3cr3t;User=u                  | Server=h;Pwd=***;User=u
      """)
  void masksSecretInParametersAndText(String name, String value, String expected) {
    var mask = new SecretMask(Map.of(name, value));
    assertThat(mask.maskParameters()).containsExactly(Map.entry(name, expected));
    assertThat(mask.maskText("login with s3cr3t failed")).isEqualTo("login with *** failed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"k7;Tr0ub4dor9", ";Tr0ub4dor9", "k7'Tr0ub\"4dor9", "k7;a=Tr0ub", "k7 Tr0ub"})
  void masksAllOfAPasswordInAQuery(String password) {
    String url = "jdbc:postgresql://h/d?user=u&password=%s&ssl=1";
    var mask = new SecretMask(Map.of("url", url.formatted(password)));
    assertThat(mask.maskParameters()).containsValue(url.formatted("***"));
    assertThat(mask.maskText("cannot open " + url.formatted(password) + " in time"))
        .isEqualTo("cannot open " + url.formatted("***") + " in time");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      h/d?password=k7;Tr0ub&ssl=1        | h/d?password=***&ssl=1
      host=h password=k7;Tr0ub'x user=u  | host=h password=*** user=u
      Server=h;Pwd={k7;a=Tr0ub};User=u   | Server=h;Pwd={***};User=u
      Plain password="k7\\"Tr0ub" user=u | Plain password="***" user=u
      """)
  void masksAllOfAPasswordWithSeparatorsInText(String text, String expected) {
    assertThat(new SecretMask(Map.of()).maskText(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgres://user:%s@database/grid",
        "amqp://:%s@broker:5672/host,http://other/",
        "jdbc:oracle:thin:user/%s@//database:1521/grid",
        "{\"user\": \"u\", \"password\": \"%s\", \"port\": 1}",
        "{\"auth\":{\"secretAccessKey\":\"%s\"}}"
      })
  void masksRandomPasswords(String template) {
    String alphabet = "abcXYZ019/?#@:;&=+%!$,.{}' ";
    var random = new Random(template.length());
    for (int round = 0; round < 2000; round++) {
      var password = new StringBuilder("Qq");
      random
          .ints(random.nextInt(12), 0, alphabet.length())
          .forEach(index -> password.append(alphabet.charAt(index)));
      String value = template.formatted(password.append("Ww"));
      var mask = new SecretMask(Map.of("target", value));
      assertThat(mask.maskParameters()).as(value).containsValue(template.formatted("***"));
      assertThat(mask.maskText("cannot open " + value)).as(value).doesNotContain("Qq", "Ww");
      assertThat(mask.maskText("login with " + password)).as(value).isEqualTo("login with ***");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://a:5432,b:5432/grid?user=u@example",
        "http://[::1]:80/a@b",
        "jdbc:oracle:thin:@//database:1521/grid",
        "{\"user\": \"u@example\", \"url\": \"http://host/\"}"
      })
  void keepsAddressesWithoutPassword(String value) {
    assertThat(new SecretMask(Map.of("target", value)).maskParameters()).containsValue(value);
  }

  /** One pattern's match can end inside the secret of another. */
  @Test
  void masksAllOfSeveralSecretsInOneValue() {
    List<String> templates =
        List.of(
            "mongodb://user:%s@database/grid?keyPassword=%s",
            "url=\"http://host:8081\" password=\"%s\" token=\"%s\"",
            "{\"url\":\"http://host:8081\",\"password\":\"%s\",\"secret\":\"%s\"}",
            "jdbc:sqlserver://host;app=a:b;password=%s;keyStoreSecret=%s");
    var random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      String value =
          templates
              .get(random.nextInt(templates.size()))
              .formatted(
                  "Qq" + "@/:a".charAt(random.nextInt(4)) + "Ww",
                  "Xx" + "@/:a".charAt(random.nextInt(4)) + "Yy");
      var mask = new SecretMask(Map.of("target", value));
      assertThat(
              List.of(
                  mask.maskParameters().toString(),
                  mask.maskText(value),
                  new SecretMask(Map.of()).maskText(value)))
          .allSatisfy(text -> assertThat(text).as(value).doesNotContain("Qq", "Ww", "Xx", "Yy"));
    }
  }

  @Test
  void keepsOrdinaryParameters() {
    Map<String, String> parameters =
        Map.of("bootstrap-servers", "a:1,b:2", "key-field", "meter", "url", "http://host:80/a@b");
    assertThat(new SecretMask(parameters).maskParameters()).isEqualTo(parameters);
  }

  @Test
  void masksCredentialsThatAreNoParameter() {
    assertThat(new SecretMask(Map.of()).maskText("at $1 amqp://u:p@ss@host/"))
        .isEqualTo("at $1 amqp://u:***@host/");
  }
}
