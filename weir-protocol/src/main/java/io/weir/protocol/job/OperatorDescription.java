package io.weir.protocol.job;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The settings under which an operator wrote its state. An update is checked against them. */
public sealed interface OperatorDescription {
  String id();

  /** Returns true if a compatible {@code successor} can take the records in this one's channels. */
  default boolean hasSameChannels(@Nullable OperatorDescription successor) {
    return switch (this) {
      case Sink sink -> successor instanceof Sink other && sink.keyed == other.keyed;
      case Keyed keyed ->
          successor instanceof Keyed other
              && (!other.usesEventTime
                  || IntStream.range(0, keyed.ports.size())
                      .allMatch(
                          port ->
                              keyed.ports.get(port).latenessMillis
                                  <= other.ports.get(port).latenessMillis));
      case Source _, RemovedSource _ -> true;
    };
  }

  /**
   * A source.
   *
   * @param partitionDigest covers the names of a bounded source's planned partitions, or is empty
   */
  record Source(
      String id,
      boolean logTimeFromValues,
      long latenessMillis,
      boolean bounded,
      String partitionDigest)
      implements OperatorDescription {
    public Source withPartitionDigest(String digest) {
      return new Source(id, logTimeFromValues, latenessMillis, bounded, digest);
    }
  }

  /** A source that an earlier update removed. */
  record RemovedSource(String id) implements OperatorDescription {}

  /**
   * A process function, window or join.
   *
   * @param vertexId the vertex that stores its state, which for a broadcast join is a source
   * @param usesEventTime true if its results, or those behind it, depend on its watermark
   */
  record Keyed(String id, String vertexId, Kind kind, boolean usesEventTime, List<Port> ports)
      implements OperatorDescription {}

  /**
   * A sink.
   *
   * @param destination empty if the sink does not name it
   */
  record Sink(String id, String destination, boolean keyed) implements OperatorDescription {}

  /** What a keyed operator is. */
  enum Kind {
    PROCESS,
    WINDOW,
    INTERVAL_JOIN,
    TEMPORAL_JOIN
  }

  /**
   * One input of a keyed operator.
   *
   * @param latenessMillis how far its watermark is behind the log time
   * @param upstreamIds the sorted ids of all sources and keyed operators that its records pass
   */
  record Port(long latenessMillis, List<String> upstreamIds) {}
}
