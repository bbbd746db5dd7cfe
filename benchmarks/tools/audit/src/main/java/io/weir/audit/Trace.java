package io.weir.audit;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * What an audit has observed: a directory with one file for each type of {@link Rows}. A file holds
 * its format version, and then each row after the time at which it was observed. Thread-safe.
 */
final class Trace implements Closeable {
  private static final int FORMAT_VERSION = 3;

  private final Path directory;
  private final Map<Class<?>, DataOutputStream> outputs = new HashMap<>();

  Trace(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  void appendRow(Record row) {
    appendRow(row, System.currentTimeMillis());
  }

  synchronized void appendRow(Record row, long observedMillis) {
    try {
      DataOutputStream output = outputs.get(row.getClass());
      if (output == null) {
        output =
            new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(getFile(row.getClass()))));
        output.writeInt(FORMAT_VERSION);
        output.flush();
        outputs.put(row.getClass(), output);
      }
      output.writeLong(observedMillis);
      output.write(Rows.encodeRow(row));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  synchronized void flushRows() throws IOException {
    for (DataOutputStream output : outputs.values()) {
      output.flush();
    }
  }

  <R extends Record> List<R> listRows(Class<R> type) throws IOException {
    var rows = new ArrayList<R>();
    readRows(type, (row, _) -> rows.add(row));
    return rows;
  }

  /** Passes each flushed row to {@code consumer}, with the time of its observation. */
  <R extends Record> void readRows(Class<R> type, ObjLongConsumer<R> consumer) throws IOException {
    if (!Files.exists(getFile(type))) {
      return;
    }
    try (InputStream input = new BufferedInputStream(Files.newInputStream(getFile(type)))) {
      int version = new DataInputStream(input).readInt();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            getFile(type) + " has formatVersion=" + version + ", not " + FORMAT_VERSION);
      }
      var bytes = new byte[Long.BYTES + Rows.getLength(type)];
      while (input.readNBytes(bytes, 0, bytes.length) == bytes.length) {
        ByteBuffer row = ByteBuffer.wrap(bytes);
        long observedMillis = row.getLong();
        consumer.accept(Rows.decodeRow(type, row), observedMillis);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (DataOutputStream output : outputs.values()) {
      output.close();
    }
  }

  private Path getFile(Class<?> type) {
    return directory.resolve(type.getSimpleName() + ".rows");
  }
}
