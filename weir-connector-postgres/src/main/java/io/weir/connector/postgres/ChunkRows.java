package io.weir.connector.postgres;

import io.weir.api.io.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** Parses the rows of a chunk one at a time. */
final class ChunkRows implements Iterator<StagedRow> {
  record FieldNames(List<String> names) {}

  private final byte[] chunk;
  private final ByteWriter quotedNames = new ByteWriter();
  private int position = 1;

  // Consecutive rows share their equal names and tags.
  private byte[] decodedNames = new byte[0];
  private List<String> names = List.of();
  private String typeTags = "";

  ChunkRows(byte[] chunk) {
    TableWriter.checkVersion("staged output", chunk[0]);
    this.chunk = chunk;
  }

  @Override
  public boolean hasNext() {
    return position < chunk.length;
  }

  @Override
  public StagedRow next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    int objectEnd = scanObject();
    if (!Arrays.equals(
        decodedNames,
        0,
        decodedNames.length,
        quotedNames.getArray(),
        0,
        quotedNames.getPosition())) {
      decodedNames = quotedNames.toByteArray();
      String list = decodeText(decodedNames, Math.min(1, decodedNames.length), decodedNames.length);
      names = StagedRow.decodeJson(FieldNames.class, "{\"names\":[" + list + "]}").names();
    }
    int commaIndex = objectEnd;
    while (chunk[commaIndex] != ',') {
      commaIndex++;
    }
    String tags = decodeText(chunk, objectEnd, commaIndex);
    typeTags = tags.equals(typeTags) ? typeTags : tags;
    var row = new StagedRow(decodeText(chunk, position, objectEnd), names, typeTags);
    position = commaIndex + 1;
    return row;
  }

  /** Returns the end of the next row's object, and collects its names, each after a comma. */
  private int scanObject() {
    quotedNames.setPosition(0);
    int depth = 0;
    for (int index = position; ; index++) {
      if (chunk[index] == '"') {
        int stringStart = index++;
        while (chunk[index] != '"') {
          index += chunk[index] == '\\' ? 2 : 1;
        }
        if (depth == 1 && chunk[index + 1] == ':') {
          quotedNames.writeByte(',');
          quotedNames.writeBytes(chunk, stringStart, index + 1 - stringStart);
        }
      } else if (chunk[index] == '{') {
        depth++;
      } else if (chunk[index] == '}' && --depth == 0) {
        return index + 1;
      }
    }
  }

  private static String decodeText(byte[] array, int start, int end) {
    return new String(array, start, end - start, StandardCharsets.UTF_8);
  }
}
