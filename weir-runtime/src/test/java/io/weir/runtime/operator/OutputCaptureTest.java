package io.weir.runtime.operator;

import static io.weir.runtime.TestTasks.createStub;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks what a capture keeps on the heap between segments. */
final class OutputCaptureTest {
  private static final int SHARD_COUNT = 64;
  private static final int MAX_BYTES = 1 << 20;

  private final OutputCapture capture = createCapture();

  @Test
  void releasesTheBuffersOfLargeResults() {
    for (int target = 0; target < SHARD_COUNT; target++) {
      captureRecord(target, MAX_BYTES / 4);
      capture.clearRecords();
    }

    assertThat(IntStream.range(0, SHARD_COUNT).map(target -> getArray(target).length).sum())
        .isLessThanOrEqualTo(MAX_BYTES);
  }

  @Test
  void reusesTheBuffersOfEvenlyDistributedResults() {
    for (int target = 0; target < SHARD_COUNT; target++) {
      captureRecord(target, MAX_BYTES / 4 / SHARD_COUNT);
    }
    byte[] array = getArray(0);

    capture.clearRecords();

    assertThat(getArray(0)).isSameAs(array);
  }

  private static OutputCapture createCapture() {
    CapturableEdge edge =
        createStub(
            CapturableEdge.class, Map.of("permitsCapture", true, "getShardCount", SHARD_COUNT));
    return new OutputCapture(
        requireNonNull(OutputCapture.Edges.selectEdges(List.of(edge))), MAX_BYTES);
  }

  private void captureRecord(int target, int length) {
    capture.selectBuffer(target, length).writeBytes(new byte[length]);
  }

  private byte[] getArray(int target) {
    return capture.selectBuffer(target, 0).getArray();
  }
}
