package io.weir.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ContextClassLoader;
import io.weir.testing.server.TestPorts;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.memory.MemoryPool;
import org.junit.jupiter.api.Test;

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
      assertThat(settings.createConfig().getString("client.id")).isEqualTo(System.getenv("PATH"));
      settings.createAdmin().close();
      assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(jobLoader);
    }
  }
}
