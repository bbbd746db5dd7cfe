package gridcheck.job;

import java.util.Map;

/**
 * Where an engine takes over from another, or from itself after a rewind. It reads all feeder
 * events, starts without history, and withholds the windows that could contain an earlier reading.
 *
 * @param firstOffsets by topic and partition, the first reading that the engine reads and the first
 *     record of its output
 */
public record Cutover(Map<Topic, Map<Integer, Long>> firstOffsets) {
  public static final Cutover NONE = new Cutover(Map.of());

  public long getFirstOffset(Topic topic, int partition) {
    return firstOffsets.getOrDefault(topic, Map.of()).getOrDefault(partition, 0L);
  }
}
