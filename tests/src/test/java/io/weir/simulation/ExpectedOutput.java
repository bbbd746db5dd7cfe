package io.weir.simulation;

import java.util.HashMap;
import java.util.Map;

/** The lines that one sink must publish, and their order. */
final class ExpectedOutput {
  private static final class Line {
    final String sequenceKey;
    final long position;
    int remainingCount;
    boolean optional;

    Line(String sequenceKey, long position) {
      this.sequenceKey = sequenceKey;
      this.position = position;
    }
  }

  private final EventQueue queue;
  private final String sinkId;
  private final Map<String, Line> lines = new HashMap<>();
  private final Map<String, Long> lastPositions = new HashMap<>();
  private int missingCount;
  private boolean ordered = true;

  ExpectedOutput(EventQueue queue, String sinkId) {
    this.queue = queue;
    this.sinkId = sinkId;
  }

  /** Lines with one {@code sequenceKey} must appear by ascending {@code position}. */
  void addLine(String text, String sequenceKey, long position) {
    lines.computeIfAbsent(text, _ -> new Line(sequenceKey, position)).remainingCount++;
    missingCount++;
  }

  /** Like {@link #addLine}, for a line that may appear any number of times. */
  void addOptionalLine(String text, String sequenceKey, long position) {
    lines.computeIfAbsent(text, _ -> new Line(sequenceKey, position)).optional = true;
  }

  /** Accepts the lines in any order, which makes the sink unkeyed. */
  void ignoreOrder() {
    ordered = false;
  }

  boolean isOrdered() {
    return ordered;
  }

  /**
   * Returns a suffix for a line whose position is known only when the job runs. Among the lines
   * with one sequence key, the positions of {@code sequenceKey} must ascend too.
   */
  static String formatPosition(String sequenceKey, long position) {
    return "#" + sequenceKey + "#" + position;
  }

  void checkLine(String publishedText) {
    String[] parts = publishedText.split("#", -1);
    String text = parts[0];
    Line line = lines.get(text);
    boolean required = line == null || !line.optional;
    missingCount -= required ? 1 : 0;
    if (line == null || (required && line.remainingCount-- == 0)) {
      queue.reportViolation(
          "P2: sink="
              + sinkId
              + " published "
              + (line == null ? "wrong" : "duplicate")
              + " line="
              + text);
    } else if (ordered) {
      checkPosition(text, line.sequenceKey, line.position);
      for (int index = 1; index < parts.length; index += 2) {
        checkPosition(
            publishedText, line.sequenceKey + parts[index], Long.parseLong(parts[index + 1]));
      }
    }
  }

  private void checkPosition(String text, String sequenceKey, long position) {
    if (lastPositions.merge(sequenceKey, position, Math::max) > position) {
      queue.reportViolation(
          "P3: sink="
              + sinkId
              + " published line="
              + text
              + " after position="
              + lastPositions.get(sequenceKey)
              + " of sequenceKey="
              + sequenceKey);
    }
  }

  /** Returns an action after which each line that is published meanwhile is expected again. */
  Runnable createBackup() {
    var remainingCounts = new HashMap<String, Integer>();
    lines.forEach((text, line) -> remainingCounts.put(text, line.remainingCount));
    var savedPositions = new HashMap<>(lastPositions);
    int savedMissingCount = missingCount;
    return () -> {
      remainingCounts.forEach((text, count) -> lines.get(text).remainingCount = count);
      lastPositions.clear();
      lastPositions.putAll(savedPositions);
      missingCount = savedMissingCount;
    };
  }

  boolean isPublished(String text) {
    return lines.get(text).remainingCount == 0;
  }

  int getMissingCount() {
    return missingCount;
  }

  boolean isComplete() {
    return missingCount == 0;
  }

  void checkCompleteness() {
    lines.forEach(
        (text, line) -> {
          if (line.remainingCount > 0) {
            throw new AssertionError("P2: sink=" + sinkId + " lacks line=" + text);
          }
        });
  }
}
