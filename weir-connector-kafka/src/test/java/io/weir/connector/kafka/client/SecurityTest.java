package io.weir.connector.kafka.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SinkWriter;
import io.weir.api.transport.EdgeLog;
import io.weir.api.transport.LogEdge;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaTransport;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.TestSinks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Client settings against a broker with TLS and SASL. Every password contains {@link #SECRET}. */
@Tag("process")
final class SecurityTest {
  private static final String SECRET = "s3cretValue";
  private static final String PLAIN = "org.apache.kafka.common.security.plain.PlainLoginModule";
  private static final String SCRAM = "org.apache.kafka.common.security.scram.ScramLoginModule";
  private static final int TLS_PORT_OFFSET = 1;
  private static final int SASL_PORT_OFFSET = 2;

  @TempDir static Path directory;
  private static TestKafka kafka;

  private final PrintStream standardError = System.err;
  private final ByteArrayOutputStream logOutput = new ByteArrayOutputStream();

  @BeforeAll
  static void startBroker() throws IOException {
    createKeyStore();
    Files.writeString(directory.resolve("secrets.properties"), "password=" + SECRET);
    Files.writeString(directory.resolve("password"), SECRET + "\n");
    kafka = new TestKafka(1, SecurityTest::createBrokerSettings);
    var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    TestKafka.getResult(
        kafka
            .admin
            .alterUserScramCredentials(
                List.of(new UserScramCredentialUpsertion("weir", credential, SECRET)))
            .all());
  }

  @AfterAll
  static void stopBroker() throws IOException {
    kafka.close();
  }

  @BeforeEach
  void captureLog() {
    System.setErr(new PrintStream(logOutput, true, UTF_8));
  }

  @AfterEach
  void checkLog() {
    System.setErr(standardError);
    assertThat(logOutput.toString(UTF_8)).doesNotContain(SECRET);
  }

  static Stream<Map<String, String>> listValidParameters() {
    Map<String, String> fromFile =
        createSaslParameters(
            "PLAIN", PLAIN, "\"${file:" + directory + "/secrets.properties:password}\"");
    fromFile.put("kafka.config.providers", "file");
    fromFile.put(
        "kafka.config.providers.file.class",
        "org.apache.kafka.common.config.provider.FileConfigProvider");
    return Stream.of(
        createMutualTlsParameters(),
        createSaslParameters("PLAIN", PLAIN, SECRET),
        createSaslParameters("SCRAM-SHA-512", SCRAM, SECRET),
        createSaslParameters("PLAIN", PLAIN, "${secret:file:" + directory + "/password}"),
        fromFile);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listValidParameters")
  void connectsTheSinkTheSourceAndTheTransport(Map<String, String> parameters) throws Exception {
    String topic = kafka.createTopic(1);
    KafkaSettings settings = KafkaSettings.fromParameters(parameters);
    KafkaSink<String> sink = TestSinks.createSink(settings, topic);
    var edge = new LogEdge("job", "a->b", parameters);
    new KafkaTransport().prepareEdge(edge);
    try (SinkWriter writer = TestSinks.openWriter(sink, TestSinks.createContext(1, 1));
        var reader = new TestReader(TestReader.createSource(settings, topic));
        EdgeLog log = new KafkaTransport().openLog(edge)) {
      writer.publishChunks(List.of(TestSinks.createChunk(sink, 1, List.of("a", "b"))), 1);
      assertThat(reader.readValues(2)).containsExactly("a", "b");
      var batch = new byte[100_000];
      assertThat(log.appendBatch(0, batch).thenCompose(log::readBatch).join()).isEqualTo(batch);
    }
  }

  @Test
  void reportsAWrongPasswordAsPermanent() {
    Map<String, String> parameters = createSaslParameters("PLAIN", PLAIN, SECRET + "2");
    expectRefusal(parameters, "Authentication failed");
    var source = TestReader.createSource(KafkaSettings.fromParameters(parameters), "topic");
    try (var reader = new TestReader(source)) {
      assertThatThrownBy(() -> reader.readValues(1)).hasMessageContaining("Authentication failed");
    }
  }

  @Test
  void quotesNoPartOfAMalformedJaasEntry() {
    expectRefusal(createSaslParameters("PLAIN", PLAIN, "two " + SECRET), "sasl.jaas.config is not");
  }

  @Test
  void refusesAnUntrustedBroker() {
    Map<String, String> parameters = createMutualTlsParameters();
    parameters.keySet().removeIf(name -> name.contains("truststore"));
    expectRefusal(parameters, "SSL handshake failed");
  }

  @Test
  void reportsAWrongKeyStorePassword() {
    Map<String, String> parameters = createMutualTlsParameters();
    parameters.put("kafka.ssl.keystore.password", SECRET + "2");
    expectRefusal(parameters, "Failed to load SSL keystore");
  }

  @Test
  void givesASeparateTransportClusterNoneOfTheJobsSettings() throws IOException {
    Map<String, String> parameters = createSaslParameters("PLAIN", PLAIN, SECRET);
    parameters.put("transport.kafka.bootstrap-servers", "127.0.0.1:" + kafka.getPort(1));

    assertThat(ClientSettings.fromTransportParameters(parameters).createConfig().originals())
        .doesNotContainKeys("sasl.jaas.config", "security.protocol");
    new KafkaTransport().prepareEdge(new LogEdge("job", "a->b", parameters));
  }

  @Test
  void refusesUnsupportedAndMalformedSettings() {
    assertThatThrownBy(() -> kafka.createSettings(Map.of("kafka.auto.offset.reset", "latest")))
        .hasMessageContaining("kafka.auto.offset.reset is not supported");
    assertThatThrownBy(() -> kafka.createSettings(Map.of("bootstrap-servers", "127.0.0.1")))
        .hasMessageContaining("not HOST:PORT");
  }

  private static void expectRefusal(Map<String, String> parameters, String message) {
    var source = TestReader.createSource(KafkaSettings.fromParameters(parameters), "topic");
    assertThatThrownBy(source::fetchPartitionCount)
        .isInstanceOf(RuntimeException.class)
        .hasMessageContaining(message)
        .satisfies(failure -> assertThat(Utils.stackTrace(failure)).doesNotContain(SECRET));
  }

  private static Map<String, String> createMutualTlsParameters() {
    Map<String, String> parameters = createTlsParameters("SSL", TLS_PORT_OFFSET);
    addKeyStore(parameters, "kafka.ssl.keystore");
    return parameters;
  }

  private static Map<String, String> createSaslParameters(
      String mechanism, String loginModule, String password) {
    Map<String, String> parameters = createTlsParameters("SASL_SSL", SASL_PORT_OFFSET);
    parameters.put("kafka.sasl.mechanism", mechanism);
    parameters.put(
        "kafka.sasl.jaas.config",
        loginModule + " required username=weir password=" + password + ";");
    return parameters;
  }

  private static Map<String, String> createTlsParameters(String protocol, int portOffset) {
    var parameters = new HashMap<String, String>();
    parameters.put("bootstrap-servers", "127.0.0.1:" + (kafka.getPort(1) + portOffset));
    parameters.put("kafka.security.protocol", protocol);
    addKeyStore(parameters, "kafka.ssl.truststore");
    return parameters;
  }

  private static Map<String, String> createBrokerSettings(int port) {
    var settings = new HashMap<String, String>();
    settings.put(
        "listeners",
        "CONTROLLER://127.0.0.1:%d,PLAINTEXT://127.0.0.1:%d,SSL://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d"
            .formatted(port - 1, port, port + TLS_PORT_OFFSET, port + SASL_PORT_OFFSET));
    settings.put(
        "listener.security.protocol.map",
        "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL");
    settings.put("listener.name.ssl.ssl.client.auth", "required");
    settings.put("sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-512");
    settings.put(
        "listener.name.sasl_ssl.plain.sasl.jaas.config",
        PLAIN + " required user_weir=" + SECRET + ";");
    settings.put("listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config", SCRAM + " required;");
    addKeyStore(settings, "ssl.keystore");
    addKeyStore(settings, "ssl.truststore");
    return settings;
  }

  private static void addKeyStore(Map<String, String> settings, String prefix) {
    settings.put(prefix + ".location", directory.resolve("keys.p12").toString());
    settings.put(prefix + ".password", SECRET);
  }

  /** Creates one self-signed certificate, which both sides present and trust. */
  private static void createKeyStore() throws IOException {
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=test",
                "-ext",
                "SAN=ip:127.0.0.1",
                "-keystore",
                directory.resolve("keys.p12").toString(),
                "-storepass",
                SECRET)
            .start();
    assertThat(keytool.onExit().join().exitValue()).isZero();
  }
}
