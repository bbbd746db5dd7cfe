package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ContextClassLoader;
import io.weir.api.transport.LogTransportProvider;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.testing.server.TestPorts;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import javax.security.auth.callback.CallbackHandler;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.memory.MemoryPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;

final class JobClassLoaderTest {
  @Test
  void createsClientsInTheThreadOfAJobWithItsOwnKafkaLibrary() throws Exception {
    URL library = Admin.class.getProtectionDomain().getCodeSource().getLocation();
    var settings =
        KafkaSettings.fromParameters(
            Map.of(
                "bootstrap-servers", "127.0.0.1:" + TestPorts.reservePorts(),
                "kafka.config.providers", "env",
                "kafka.config.providers.env.class",
                    "org.apache.kafka.common.config.provider.EnvVarConfigProvider",
                "kafka.client.id", "${env:PATH}"));
    try (var jobLoader = new URLClassLoader(new URL[] {library}, null);
        var _ = new ContextClassLoader(jobLoader.loadClass(MemoryPool.class.getName()))) {
      assertThat(unwrapSettings(settings).createConfig().getString("client.id"))
          .isEqualTo(System.getenv("PATH"));
      new BrokerClient(unwrapSettings(settings)).close();
      assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(jobLoader);
    }
  }

  @Test
  void explainsAMissingHandlerOfAJobWithItsOwnKafkaLibrary() throws Exception {
    URL library = Admin.class.getProtectionDomain().getCodeSource().getLocation();
    var parameters =
        Map.of(
            "bootstrap-servers",
            "127.0.0.1:" + TestPorts.reservePorts(),
            "kafka.sasl.client.callback.handler.class",
            "com.example.Handler");
    try (var jobLoader = new URLClassLoader(new URL[] {library}, null);
        var _ = new ContextClassLoader(jobLoader)) {
      assertThatThrownBy(ClientSettings.fromParameters(parameters)::createConfig)
          .hasMessageContainingAll("com.example.Handler", "does not contain kafka-clients");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "OAUTHBEARER, oauthbearer.OAuthBearerLoginModule, oauthbearer.internals.OAuthBearerSaslClientCallbackHandler",
    "SCRAM-SHA-256, scram.ScramLoginModule, authenticator.SaslClientCallbackHandler",
    "SCRAM-SHA-512, scram.ScramLoginModule, authenticator.SaslClientCallbackHandler"
  })
  void givesEachCopyOfTheLibraryItsOwnSaslClient(
      String mechanism, String moduleName, String handlerName) throws Exception {
    assertThat(ServiceLoader.load(LogTransportProvider.class)).isNotEmpty().doesNotContainNull();
    URL[] libraries =
        Stream.of(Admin.class, Logger.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    String prefix = "org.apache.kafka.common.security.";
    try (var jobLoader = new URLClassLoader(libraries, ClassLoader.getPlatformClassLoader())) {
      for (ClassLoader loader : List.of(Admin.class.getClassLoader(), jobLoader)) {
        Class.forName(prefix + moduleName, true, loader);
        var handler =
            (CallbackHandler) loader.loadClass(prefix + handlerName).getConstructor().newInstance();

        SaslClient client =
            Sasl.createSaslClient(
                new String[] {mechanism}, null, "kafka", "localhost", Map.of(), handler);

        assertThat(client.getClass().getClassLoader()).isSameAs(loader);
      }
    }
  }
}
