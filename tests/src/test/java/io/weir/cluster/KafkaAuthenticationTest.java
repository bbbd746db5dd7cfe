package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import gridcheck.kafka.Broker;
import gridcheck.kafka.Polling;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallback;
import org.apache.kafka.common.security.oauthbearer.internals.unsecured.OAuthBearerUnsecuredJws;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kerby.kerberos.kerb.KrbException;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the SASL methods that depend on the workers' class path, their JVM options or the job's JAR.
 * The connector's SecurityTest has the others.
 */
@Tag("process")
public final class KafkaAuthenticationTest {
  private static final String PLAIN = "org.apache.kafka.common.security.plain.PlainLoginModule";
  private static final String OAUTH =
      "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule";
  private static final Duration SESSION_LIFETIME = Duration.ofSeconds(2);
  private static final String SIGNATURE = "mockSignature";

  /** Makes the broker accept the mock's tokens. */
  public static final class TokenValidator implements AuthenticateCallbackHandler {
    @Override
    public void configure(
        Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {}

    @Override
    public void handle(Callback[] callbacks) {
      for (Callback callback : callbacks) {
        if (callback instanceof OAuthBearerValidatorCallback validation
            && validation.tokenValue().endsWith(SIGNATURE)) {
          validation.token(
              new OAuthBearerUnsecuredJws(
                  validation.tokenValue().replace(SIGNATURE, ""), "sub", "scope"));
        }
      }
    }

    @Override
    public void close() {}
  }

  @TempDir Path directory;
  private final int port = TestPorts.reservePorts();
  private final Map<String, Object> clientConfig =
      Map.of("bootstrap.servers", "127.0.0.1:" + (port + 1), "enable.metrics.push", false);
  private SimpleKdcServer kdc;
  private HttpServer tokenServer;
  @AutoClose private Broker broker;

  @BeforeEach
  void startServers() throws IOException, KrbException {
    kdc = new SimpleKdcServer();
    kdc.setWorkDir(directory.toFile());
    kdc.setKdcRealm("WEIR.TEST");
    kdc.setKdcHost("127.0.0.1");
    kdc.setKdcTcpPort(port + 3);
    kdc.setAllowUdp(false);
    kdc.init();
    kdc.start();
    kdc.createAndExportPrincipals(directory.resolve("keytab").toFile(), "weir", "kafka/localhost");
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 4);
    tokenServer = HttpServer.create(address, 0, "/", KafkaAuthenticationTest::issueToken);
    tokenServer.start();
    broker = new Broker(directory.resolve("kafka"), createBrokerSettings());
  }

  @AfterEach
  void stopServers() throws KrbException {
    tokenServer.stop(0);
    kdc.stop();
  }

  @Test
  void authenticatesAgainWhileTheJobsRun() throws Exception {
    String tokenUrl = "http://127.0.0.1:" + (port + 4) + "/token";
    Map<String, List<String>> settingsByJob =
        Map.of(
            "kerberos",
            List.of(
                "mechanism=GSSAPI",
                "kerberos.service.name=kafka",
                "jaas.config=" + formatKerberosLogin("weir")),
            "oauth",
            List.of(
                "mechanism=OAUTHBEARER",
                "jaas.config=" + OAUTH + " required;",
                "login.callback.handler.class=" + OAUTH.replace("Module", "CallbackHandler"),
                "oauthbearer.token.endpoint.url=" + tokenUrl,
                "oauthbearer.client.credentials.client.id=weir",
                "oauthbearer.client.credentials.client.secret=s3cretValue"),
            "module",
            List.of(
                "mechanism=PLAIN",
                "jaas.config=" + AuthenticatingJob.JarLoginModule.class.getName() + " required;"),
            "handler",
            List.of(
                "mechanism=PLAIN",
                "jaas.config=" + PLAIN + " required;",
                "client.callback.handler.class="
                    + AuthenticatingJob.JarCallbackHandler.class.getName()));
    try (var cluster = new TestCluster(directory, false);
        Admin admin = Admin.create(clientConfig);
        var producer =
            new KafkaProducer<>(clientConfig, new StringSerializer(), new StringSerializer())) {
      admin
          .createTopics(
              Stream.concat(Stream.of("input"), settingsByJob.keySet().stream())
                  .map(topic -> new NewTopic(topic, 1, (short) 1))
                  .toList())
          .all()
          .get();
      cluster.environment.put(
          "WEIR_JAVA_OPTIONS",
          "-Djava.security.krb5.conf=%s -Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=%s"
              .formatted(directory.resolve("krb5.conf"), tokenUrl));
      cluster.startCluster(1, 1, "--coordinators 1");
      for (var job : settingsByJob.entrySet()) {
        submitJob(cluster, job.getKey(), job.getValue());
      }

      producer.send(new ProducerRecord<>("input", "a")).get();
      settingsByJob.keySet().forEach(name -> assertOutput(name, List.of("a")));
      Polling.sleepFor(SESSION_LIFETIME);
      producer.send(new ProducerRecord<>("input", "a")).get();

      for (String name : settingsByJob.keySet()) {
        assertOutput(name, List.of("a", "a"));
        var status = cluster.getJobStatus(name);
        assertThat(status.path("errors")).as(name).isEmpty();
        assertThat(
                status.path("parameters").path("weir.server-id.localhost:" + (port + 2)).asText())
            .isEqualTo(admin.describeCluster().clusterId().get());
      }
    }
  }

  private void submitJob(TestCluster cluster, String name, List<String> settings)
      throws IOException {
    var arguments = new ArrayList<String>();
    arguments.add("--name %1$s --param output=%1$s --transport *=kafka".formatted(name));
    arguments.add("--param bootstrap-servers=localhost:" + (port + 2));
    arguments.add("--param kafka.security.protocol=SASL_PLAINTEXT");
    settings.forEach(setting -> arguments.add("--param 'kafka.sasl." + setting + "'"));
    Path file = Files.write(directory.resolve(name + ".arguments"), arguments);
    Path jar =
        JobJars.writeJar(AuthenticatingJob.class, Files.createDirectory(directory.resolve(name)));
    cluster.runWeir("job submit %s @%s".formatted(jar, file)).requireSuccess();
  }

  private void assertOutput(String topic, List<String> expected) {
    var config = new HashMap<>(clientConfig);
    config.put("isolation.level", "read_committed");
    config.put("auto.offset.reset", "earliest");
    config.put("fetch.max.wait.ms", 10);
    var values = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
      while (values.size() < expected.size() && Instant.now().isBefore(deadline)) {
        consumer.poll(Duration.ofMillis(50)).forEach(record -> values.add(record.value()));
      }
    }
    assertThat(values).as(topic).isEqualTo(expected);
  }

  private Map<String, String> createBrokerSettings() {
    String prefix = "listener.name.sasl_plaintext.";
    return Map.of(
        "controller.quorum.voters",
        "1@127.0.0.1:" + port,
        "listeners",
        "CONTROLLER://127.0.0.1:%d,PLAINTEXT://127.0.0.1:%d,SASL_PLAINTEXT://localhost:%d"
            .formatted(port, port + 1, port + 2),
        "listener.security.protocol.map",
        "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT",
        "sasl.enabled.mechanisms",
        "PLAIN,OAUTHBEARER,GSSAPI",
        "sasl.kerberos.service.name",
        "kafka",
        "connections.max.reauth.ms",
        Long.toString(SESSION_LIFETIME.toMillis()),
        prefix + "plain.sasl.jaas.config",
        "%s required user_%s=%s;"
            .formatted(PLAIN, AuthenticatingJob.USER, AuthenticatingJob.PASSWORD),
        prefix + "oauthbearer.sasl.jaas.config",
        OAUTH + " required unsecuredLoginStringClaim_sub=broker;",
        prefix + "oauthbearer.sasl.server.callback.handler.class",
        TokenValidator.class.getName(),
        prefix + "gssapi.sasl.jaas.config",
        formatKerberosLogin("kafka/localhost"));
  }

  private String formatKerberosLogin(String principal) {
    return "com.sun.security.auth.module.Krb5LoginModule required useKeyTab=true storeKey=true refreshKrb5Config=true keyTab=\"%s\" principal=\"%s@WEIR.TEST\";"
        .formatted(directory.resolve("keytab"), principal);
  }

  private static void issueToken(HttpExchange exchange) throws IOException {
    long nowSeconds = Instant.now().getEpochSecond();
    String claims =
        "{\"sub\":\"weir\",\"iat\":%d,\"exp\":%d}".formatted(nowSeconds - 1, nowSeconds + 3600);
    String token = encodeText("{\"alg\":\"none\"}") + "." + encodeText(claims) + "." + SIGNATURE;
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(("{\"access_token\":\"" + token + "\"}").getBytes(UTF_8));
    }
  }

  private static String encodeText(String text) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
  }
}
