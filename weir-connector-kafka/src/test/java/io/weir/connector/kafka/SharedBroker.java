package io.weir.connector.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Starts one broker for all test classes that register this extension. */
public final class SharedBroker implements BeforeAllCallback {
  private TestKafka kafka;

  public TestKafka getKafka() {
    return kafka;
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    kafka =
        context
            .getRoot()
            .getStore(ExtensionContext.Namespace.GLOBAL)
            .computeIfAbsent(TestKafka.class, _ -> startBroker(), TestKafka.class);
  }

  private static TestKafka startBroker() {
    try {
      return new TestKafka();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
