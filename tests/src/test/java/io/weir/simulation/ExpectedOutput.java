package io.weir.simulation;

import java.util.HashMap;
import java.util.Map;

/** The lines that one sink must publish, and their order. */
final class ExpectedOutput {
  private static final class Line {
    final String sequenceKey;
    final long position;
    int remainingCount;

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

  /** Accepts the lines in any order, which makes the sink unkeyed. */
  void ignoreOrder() {
    ordered = false;
  }

  boolean isOrdered() {
    return ordered;
  }

  void checkLine(String text) {
    Line line = lines.get(text);
    missingCount--;
    if (line == null || line.remainingCount-- == 0) {
      queue.reportViolation(
          "P2: sink="
              + sinkId
              + " published "
              + (line == null ? "wrong" : "duplicate")
              + " line="
              + text);
    } else if (ordered
        && lastPositions.merge(line.sequenceKey, line.position, Math::max) > line.position) {
      queue.reportViolation(
          "P3: sink="
              + sinkId
              + " published line="
              + text
              + " after position="
              + lastPositions.get(line.sequenceKey));
    }
  }

  boolean isPublished(String text) {
    return lines.get(text).remainingCount == 0;
  }

  boolean isComplete() {
    return missingCount == 0;
  }

  void checkCompleteness() {
    lines.forEach(
        (text, line) -> {
          if (line.remainingCount > 0) {
            queue.reportViolation("P2: sink=" + sinkId + " lacks line=" + text);
          }
        });
  }
}
