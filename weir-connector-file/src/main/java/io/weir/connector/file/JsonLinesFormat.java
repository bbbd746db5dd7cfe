package io.weir.connector.file;

import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.util.Collection;

/** One JSON object per line. Blank lines are skipped. */
final class JsonLinesFormat<T extends Record> extends FileFormat<T> implements BlockParser<T> {
  private final Decoder<T> decoder;

  JsonLinesFormat(Class<T> type, JsonNaming naming) {
    super(type, naming);
    decoder = Json.createDecoder(type, naming);
  }

  @Override
  String getExtension() {
    return "jsonl";
  }

  @Override
  byte[] createHeader() {
    return new byte[0];
  }

  @Override
  Encoder<T> createEncoder() {
    Encoder<T> encoder = Json.createEncoder(type, naming);
    return (value, output) -> {
      encoder.encodeValue(value, output);
      output.writeByte('\n');
    };
  }

  @Override
  BlockParser<T> createParser(Block head) {
    return this;
  }

  @Override
  public int getHeaderLength() {
    return 0;
  }

  @Override
  public int parseBlock(Block block, Collection<Row<T>> rows) {
    byte[] array = block.array();
    for (int start = 0; start < block.length(); start++) {
      if (array[start] != ' ' && array[start] != '\t' && !TextFile.isLineBreak(array[start])) {
        int end = start;
        while (end < block.length() && !TextFile.isLineBreak(array[end])) {
          end++;
        }
        rows.add(new Row<>(start, end, decoder, ""));
        start = end;
      }
    }
    return block.length();
  }
}
