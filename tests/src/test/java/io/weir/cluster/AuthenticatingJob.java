package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.util.List;
import java.util.Map;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.plain.PlainLoginModule;

/**
 * Copies the topic {@code input} to the parameter {@code output}. Only its JAR has the plug-ins.
 */
public final class AuthenticatingJob implements Job {
  static final String USER = "weir";
  static final String PASSWORD = "s3cretValue";

  /** Supplies the credentials that its configuration lacks. */
  public static final class JarLoginModule extends PlainLoginModule {
    @Override
    public void initialize(
        Subject subject, CallbackHandler handler, Map<String, ?> state, Map<String, ?> options) {
      super.initialize(subject, handler, state, Map.of("username", USER, "password", PASSWORD));
    }
  }

  /** Supplies the credentials at each authentication. */
  public static final class JarCallbackHandler implements AuthenticateCallbackHandler {
    @Override
    public void configure(
        Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {}

    @Override
    public void handle(Callback[] callbacks) {
      for (Callback callback : callbacks) {
        if (callback instanceof NameCallback name) {
          name.setName(USER);
        } else if (callback instanceof PasswordCallback password) {
          password.setPassword(PASSWORD.toCharArray());
        }
      }
    }

    @Override
    public void close() {}
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    var source =
        new KafkaSource<>(
            kafka,
            "input",
            String.class,
            (bytes, offset, length) -> new String(bytes, offset, length, UTF_8));
    KafkaSink<String> sink =
        KafkaSink.ofStringKey(
            kafka,
            parameters.getString("output"),
            value -> value,
            (value, output) -> output.writeBytes(value.getBytes(UTF_8)));
    graph.readFrom("input", source).writeTo("output", sink.withShardCount(2));
  }
}
