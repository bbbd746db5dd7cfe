package io.weir.api.connector;

import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a source starts if the job has no position for it. It is resolved to offsets once, when the
 * source is first planned. A partition that is added later starts at its first offset.
 */
public sealed interface StartPosition {
  /** Returns the first offset that each partition still has, which is the default. */
  static StartPosition earliest() {
    return new Earliest();
  }

  /** Returns the end of each partition's committed records. */
  static StartPosition latest() {
    return new Latest();
  }

  /**
   * Returns each partition's first record whose timestamp in the log is at least {@code time}, or
   * its end if it has none.
   */
  static StartPosition atTime(Instant time) {
    return new Time(time);
  }

  /** Returns the offset of the first record to read, for every partition. */
  static StartPosition atOffsets(Map<Integer, Long> offsetsByPartition) {
    return new Offsets(offsetsByPartition);
  }

  /** Returns the offsets that another consumer group has committed. They are only read. */
  static StartPosition ofConsumerGroup(String group) {
    return new ConsumerGroup(group);
  }

  /**
   * Parses {@code earliest}, {@code latest}, an ISO 8601 time with an offset, {@code group:NAME} or
   * {@code offsets:PARTITION=OFFSET,...}, as from a job parameter.
   *
   * @throws IllegalArgumentException for any other text
   */
  static StartPosition parseText(String text) {
    try {
      return switch (text) {
        case "earliest" -> earliest();
        case "latest" -> latest();
        case String _ when text.startsWith("group:") -> ofConsumerGroup(text.substring(6));
        case String _ when text.startsWith("offsets:") -> parseOffsets(text.substring(8));
        default -> atTime(Instant.parse(text));
      };
    } catch (RuntimeException exception) {
      throw new IllegalArgumentException(
          "start position \"%s\" is not earliest, latest, a time such as 2027-01-31T12:00:00Z, group:NAME or offsets:0=120,1=98: %s"
              .formatted(text, exception.getMessage()),
          exception);
    }
  }

  /** Returns the text that {@link #parseText} accepts. */
  default String formatText() {
    return switch (this) {
      case Earliest _ -> "earliest";
      case Latest _ -> "latest";
      case Time(Instant time) -> time.toString();
      case ConsumerGroup(String group) -> "group:" + group;
      case Offsets(Map<Integer, Long> offsets) ->
          "offsets:" + new TreeMap<>(offsets).toString().replaceAll("[{} ]", "");
    };
  }

  private static StartPosition parseOffsets(String text) {
    var offsets = new TreeMap<Integer, Long>();
    for (String entry : text.split(",", -1)) {
      String[] fields = entry.split("=", -1);
      if (fields.length != 2
          || offsets.put(Integer.valueOf(fields[0].strip()), Long.valueOf(fields[1].strip()))
              != null) {
        throw new IllegalArgumentException("entry=\"" + entry + "\" is malformed or repeated");
      }
    }
    return atOffsets(offsets);
  }

  /** See {@link #earliest}. */
  record Earliest() implements StartPosition {}

  /** See {@link #latest}. */
  record Latest() implements StartPosition {}

  /** See {@link #atTime}. */
  record Time(Instant time) implements StartPosition {
    public Time {
      if (time.isBefore(Instant.EPOCH) || time.isAfter(Instant.ofEpochMilli(1L << 62))) {
        throw new IllegalArgumentException(
            "time=" + time + " is outside the range of log timestamps, which starts in 1970");
      }
    }
  }

  /** See {@link #atOffsets}. */
  record Offsets(Map<Integer, Long> offsetsByPartition) implements StartPosition {
    public Offsets {
      offsetsByPartition = Map.copyOf(offsetsByPartition);
    }
  }

  /** See {@link #ofConsumerGroup}. */
  record ConsumerGroup(String group) implements StartPosition {
    public ConsumerGroup {
      if (group.isBlank()) {
        throw new IllegalArgumentException("the consumer group's name is empty");
      }
    }
  }
}
