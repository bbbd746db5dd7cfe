package io.weir.state;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Codecs;
import java.util.List;
import java.util.Map;

/** The format of {@link TaskSnapshot#metadata}: named sections, each an encoded record. */
public final class SnapshotSections {
  /** The section of a reorder buffer, which is a {@link HeldRecords}. */
  public static final String REORDER_BUFFER = "reorder";

  private static final byte FORMAT_VERSION = 1;

  /** The stored form of a buffer: the indexes of its blobs of records. */
  public record HeldRecords(List<Integer> recordBlobs) {}

  /** The stored form, after the version byte. */
  record Metadata(Map<String, byte[]> sections) {}

  private SnapshotSections() {}

  public static byte[] encodeSections(Map<String, byte[]> sections) {
    var metadata = new ByteWriter();
    metadata.writeByte(FORMAT_VERSION);
    Codecs.forType(Metadata.class).writeValue(new Metadata(sections), metadata);
    return metadata.toByteArray();
  }

  public static Map<String, byte[]> decodeSections(byte[] metadata) {
    var input = new ByteReader(metadata);
    byte version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "task snapshot has formatVersion="
              + version
              + ", and this release reads "
              + FORMAT_VERSION);
    }
    return Codecs.forType(Metadata.class).readValue(input).sections();
  }

  /** Returns true if the task's reorder buffer holds records. */
  public static boolean hasBufferedRecords(byte[] metadata) {
    byte[] section = decodeSections(metadata).get(REORDER_BUFFER);
    return section != null
        && !Codecs.forType(HeldRecords.class).fromBytes(section).recordBlobs().isEmpty();
  }
}
