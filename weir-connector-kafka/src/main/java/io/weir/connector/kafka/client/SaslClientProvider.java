package io.weir.connector.kafka.client;

import java.security.Provider;
import java.security.Security;
import java.util.Map;
import javax.security.auth.callback.CallbackHandler;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslClientFactory;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslClient.OAuthBearerSaslClientFactory;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient.ScramSaslClientFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives each copy of Kafka's client library, such as a job's, its own SASL clients. The library
 * registers its providers for the whole JVM, where those of the first copy would serve all others.
 */
public final class SaslClientProvider extends Provider {
  private static final long serialVersionUID = 1;

  private SaslClientProvider(SaslClientFactory... factories) {
    super("WeirKafkaSasl", "1", "Kafka's SASL clients, from the callback handler's class loader");
    for (SaslClientFactory factory : factories) {
      for (String mechanism : factory.getMechanismNames(Map.of())) {
        putService(
            new Service(this, "SaslClientFactory", mechanism, Factory.class.getName(), null, null) {
              @Override
              public Object newInstance(Object constructorParameter) {
                return new Factory(factory);
              }
            });
      }
    }
  }

  /** A further call has no effect. */
  public static void registerProvider() {
    Security.insertProviderAt(
        new SaslClientProvider(new OAuthBearerSaslClientFactory(), new ScramSaslClientFactory()),
        1);
  }

  private record Factory(SaslClientFactory prototype) implements SaslClientFactory {
    /** Returns null for the handler of another library, which passes it to the next provider. */
    @Override
    public @Nullable SaslClient createSaslClient(
        String[] mechanisms,
        @Nullable String authorizationId,
        String protocol,
        String serverName,
        @Nullable Map<String, ?> properties,
        @Nullable CallbackHandler handler)
        throws SaslException {
      SaslClientFactory factory = handler == null ? null : findFactory(handler);
      return factory == null
          ? null
          : factory.createSaslClient(
              mechanisms, authorizationId, protocol, serverName, properties, handler);
    }

    @Override
    public String[] getMechanismNames(Map<String, ?> properties) {
      return prototype.getMechanismNames(properties);
    }

    private @Nullable SaslClientFactory findFactory(CallbackHandler handler) throws SaslException {
      String factoryName = prototype.getClass().getName();
      try {
        Class<?> handlerType =
            Class.forName(
                AuthenticateCallbackHandler.class.getName(),
                false,
                handler.getClass().getClassLoader());
        return handlerType.isInstance(handler)
            ? Class.forName(factoryName, true, handlerType.getClassLoader())
                .asSubclass(SaslClientFactory.class)
                .getConstructor()
                .newInstance()
            : null;
      } catch (ClassNotFoundException _) {
        return null;
      } catch (ReflectiveOperationException exception) {
        throw new SaslException("cannot create factory=" + factoryName, exception);
      }
    }
  }
}
