package io.weir.connector.kafka.client;

import java.io.IOException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.slf4j.LoggerFactory;

/** Selects the compression of a sink's batches. */
final class Compressions {
  private static final Compression ZSTD = Compression.zstd().level(ZstdFrames.LEVEL).build();

  /** Loads the native library on first use. */
  private static final class Default {
    static final Compression COMPRESSION = selectDefault();
  }

  private Compressions() {}

  /** Returns the compression with Kafka's {@code name}, or the default for {@code auto}. */
  static Compression getCompression(String name) {
    return switch (name) {
      case "auto" -> Default.COMPRESSION;
      case "zstd" -> ZSTD;
      default -> Compression.of(name).build();
    };
  }

  /** Unlike LZ4, zstd needs a temporary directory that can hold executable code. */
  private static Compression selectDefault() {
    try {
      ZSTD.wrapForOutput(new ByteBufferOutputStream(0), RecordBatch.MAGIC_VALUE_V2).close();
      return ZSTD;
    } catch (IOException | KafkaException | LinkageError exception) {
      LoggerFactory.getLogger(Compressions.class)
          .warn("Kafka sinks use lz4, because zstd cannot be loaded: {}", exception.toString());
      return Compression.lz4().build();
    }
  }
}
