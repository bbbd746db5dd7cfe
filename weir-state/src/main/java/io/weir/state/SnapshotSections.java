package io.weir.state;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Codecs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The format of {@link TaskSnapshot#metadata}: named sections, each an encoded record. */
public final class SnapshotSections {
  /** The section of a reorder buffer, which is a {@link HeldRecords}. */
  public static final String REORDER_BUFFER = "reorder";

  /** The section with the lasting effects of repairs on a source task's partitions. */
  public static final String OFFSET_ADJUSTMENTS = "offset-adjustments";

  /** A section of a source task in an assembled checkpoint: an {@link InheritedAdjustments}. */
  public static final String INHERITED_ADJUSTMENTS = "inherited-offset-adjustments";

  /** The section of a log time sorter, which is a {@link HeldRecords}. */
  public static final String SORT_BUFFER = "log-time-order";

  /** The section with the inputs of an asynchronous map, which is a {@link HeldRecords}. */
  public static final String PENDING_CALLS = "pending-calls";

  public static final List<String> INPUT_BUFFERS =
      List.of(REORDER_BUFFER, SORT_BUFFER, PENDING_CALLS);

  /** The sections with the frames of a task's channels. Each exists only if there are any. */
  public static final String INPUT_CHANNELS = "inputs";

  public static final String OUTPUT_CHANNELS = "outputs";

  private static final byte FORMAT_VERSION = 1;

  /** The stored form of a buffer: the indexes of its blobs of records. */
  public record HeldRecords(List<Integer> recordBlobs) {}

  /** The {@link #OFFSET_ADJUSTMENTS} sections of a source's copies in other regions. */
  public record InheritedAdjustments(List<byte[]> sections) {}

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

  /** Returns a task's own and inherited {@link #OFFSET_ADJUSTMENTS} sections. */
  public static List<byte[]> listOffsetAdjustments(byte[] metadata) {
    Map<String, byte[]> sections = decodeSections(metadata);
    return Stream.concat(
            Stream.ofNullable(sections.get(OFFSET_ADJUSTMENTS)),
            streamInheritedAdjustments(sections))
        .toList();
  }

  /** Returns {@code metadata} with {@code added} among its {@link InheritedAdjustments}. */
  public static byte[] addInheritedAdjustments(byte[] metadata, List<byte[]> added) {
    var sections = new LinkedHashMap<>(decodeSections(metadata));
    var inherited =
        new InheritedAdjustments(
            Stream.concat(streamInheritedAdjustments(sections), added.stream()).toList());
    sections.put(
        INHERITED_ADJUSTMENTS, Codecs.forType(InheritedAdjustments.class).toBytes(inherited));
    return encodeSections(sections);
  }

  private static Stream<byte[]> streamInheritedAdjustments(Map<String, byte[]> sections) {
    return Stream.ofNullable(sections.get(INHERITED_ADJUSTMENTS))
        .flatMap(
            bytes ->
                Codecs.forType(InheritedAdjustments.class).fromBytes(bytes).sections().stream());
  }

  public static boolean hasChannelState(byte[] metadata) {
    Map<String, byte[]> sections = decodeSections(metadata);
    return sections.containsKey(INPUT_CHANNELS) || sections.containsKey(OUTPUT_CHANNELS);
  }

  public static boolean hasPendingCalls(byte[] metadata) {
    return !listBufferBlobs(metadata, PENDING_CALLS).isEmpty();
  }

  /** Returns true if the task's reorder buffer holds records. */
  public static boolean hasBufferedRecords(byte[] metadata) {
    return !listBufferBlobs(metadata, REORDER_BUFFER).isEmpty();
  }

  /** Returns the indexes of the blobs of the task's buffer {@code sectionName}. */
  public static List<Integer> listBufferBlobs(byte[] metadata, String sectionName) {
    byte[] section = decodeSections(metadata).get(sectionName);
    return section == null
        ? List.of()
        : Codecs.forType(HeldRecords.class).fromBytes(section).recordBlobs();
  }

  /**
   * Returns {@code metadata} with a buffer {@code sectionName} that consists of {@code
   * blobIndexes}.
   */
  public static byte[] replaceBufferBlobs(
      byte[] metadata, String sectionName, List<Integer> blobIndexes) {
    var sections = new LinkedHashMap<>(decodeSections(metadata));
    sections.put(
        sectionName, Codecs.forType(HeldRecords.class).toBytes(new HeldRecords(blobIndexes)));
    return encodeSections(sections);
  }
}
