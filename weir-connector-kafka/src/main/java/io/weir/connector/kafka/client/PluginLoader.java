package io.weir.connector.kafka.client;

import io.weir.api.io.ContextClassLoader;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The class loader in which Kafka's library finds login modules, callback handlers and config
 * providers by their names.
 *
 * @param ignoresJar true if the job's JAR has its own copy of the library, so that its classes
 *     implement other interfaces than the worker's copy expects
 */
record PluginLoader(@Nullable ClassLoader loader, boolean ignoresJar) {
  /** A job's threads have the loader of its JAR. */
  static PluginLoader ofCurrentThread() {
    ClassLoader current = Thread.currentThread().getContextClassLoader();
    ClassLoader worker = KafkaException.class.getClassLoader();
    try {
      return Class.forName(KafkaException.class.getName(), false, current) == KafkaException.class
          ? new PluginLoader(current, false)
          : new PluginLoader(worker, true);
    } catch (ClassNotFoundException _) {
      return new PluginLoader(worker, false);
    }
  }

  <T> T callLibrary(Supplier<T> call) {
    try (var _ = new ContextClassLoader(loader)) {
      return call.get();
    } catch (KafkaException exception) {
      if (ignoresJar) {
        throw new KafkaException(
            exception.getMessage()
                + "; a class that the kafka.* parameters name is loaded from the job's JAR only if that does not contain kafka-clients",
            exception);
      }
      throw exception;
    }
  }
}
