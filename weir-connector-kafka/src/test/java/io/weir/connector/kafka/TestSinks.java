package io.weir.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import gridcheck.kafka.Polling;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.FencedException;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import io.weir.testing.connector.SinkWriters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds sinks and chunks for text of the form {@code KEY VALUE}, or without a key. */
public final class TestSinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(TestSinks.class);

  public interface WriterFactory {
    SinkWriter openWriter() throws IOException;
  }

  private TestSinks() {}

  public static KafkaSink<String> createSink(KafkaSettings settings, String topic) {
    return KafkaSink.<String>ofStringKey(
            settings,
            topic,
            text -> text.contains(" ") ? text.substring(0, text.indexOf(' ')) : null,
            (text, output) -> output.writeBytes(text.getBytes(UTF_8)))
        .withShardCount(1);
  }

  public static ConnectorContext createContext(int jobSequence, int attempt) {
    return new ConnectorContext("job", "job-" + jobSequence, jobSequence, attempt, "sink", 1 << 20);
  }

  public static SinkWriter openWriter(KafkaSink<String> sink, ConnectorContext context)
      throws FencedException {
    return retryOpening(() -> SinkWriters.openWriter(sink, context, 0));
  }

  /** Retries transient errors, as the runtime does. */
  public static SinkWriter retryOpening(WriterFactory factory) throws FencedException {
    for (long startNanos = System.nanoTime(); ; Polling.sleepFor(Duration.ofMillis(10))) {
      try {
        return factory.openWriter();
      } catch (FencedException exception) {
        throw exception;
      } catch (IOException exception) {
        LOGGER.debug("retrying to open a writer: {}", exception.toString());
        if (System.nanoTime() - startNanos > TestKafka.TIMEOUT.toNanos()) {
          throw new UncheckedIOException(exception);
        }
      }
    }
  }

  /** Returns a random key and {@code length} incompressible characters. */
  public static String createRandomValue(Random random, int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return random.nextInt(100)
        + " "
        + Base64.getUrlEncoder().encodeToString(bytes).substring(0, length);
  }

  public static byte[] createChunk(
      KafkaSink<String> sink, int partitionCount, List<String> values) {
    SinkEncoder<String> encoder = sink.createEncoder();
    ChunkBuilder builder = sink.createChunkBuilder(partitionCount);
    var record = new ByteWriter();
    for (String value : values) {
      record.setPosition(0);
      encoder.encodeRecord(value, record);
      builder.addRecord(record.getArray(), 0, record.getPosition());
    }
    return builder.finishChunk();
  }
}
