package io.weir.connector.file;

import io.weir.api.io.Encoder;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;

/** How the records of a {@link FileSource} or {@link FileSink} appear in UTF-8 text files. */
public abstract sealed class FileFormat<T extends Record> permits CsvFormat, JsonLinesFormat {
  final Class<T> type;
  final JsonNaming naming;

  FileFormat(Class<T> type, JsonNaming naming) {
    this.type = type;
    this.naming = naming;
  }

  /** Returns the format with one JSON object per line, as {@link io.weir.codec.json.Json} reads. */
  public static <T extends Record> FileFormat<T> ofJsonLines(Class<T> type, JsonNaming naming) {
    return new JsonLinesFormat<>(type, naming);
  }

  /**
   * Returns the CSV format with a header row and a column for each component of {@code type}.
   * Components may be boolean, int, long, double, their boxes, String, Instant and enums.
   */
  public static <T extends Record> CsvFormat<T> ofCsv(Class<T> type) {
    return new CsvFormat<>(type, _ -> {});
  }

  abstract String getExtension();

  /** Returns what each written file starts with. */
  abstract byte[] createHeader();

  /** Returns an encoder that ends each record with a line break. */
  abstract Encoder<T> createEncoder();

  /**
   * Returns the parser of the file whose text starts with {@code head}.
   *
   * @throws IOException if {@code head} lacks the header
   */
  abstract BlockParser<T> createParser(Block head) throws IOException;
}
