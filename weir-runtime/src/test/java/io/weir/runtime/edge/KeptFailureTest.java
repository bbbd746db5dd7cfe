package io.weir.runtime.edge;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch can end in part of a record after a caught failure, so the edge must not send it. */
final class KeptFailureTest {
  private final RuntimeException failure = new IllegalStateException("caught failure");
  private OutputEdge edge;

  @BeforeEach
  void createFailedEdge() {
    Scheduler scheduler = createStub(Scheduler.class, Map.of("getNanoTime", 0L));
    EdgeSetup setup =
        TestTasks.createSetup(TestTasks.createKeyedJob(), 0, null, scheduler, 16 << 20)
            .createEdgeSetup(0);
    edge =
        OutputEdge.createEdge(
            setup, createStub(OutputEdge.ProgressSource.class, Map.of("getTime", 0L)));
    edge.accept("first");
    setup.context().record().keepFailure(failure);
  }

  @Test
  void discardsFullBatches() {
    var random = new Random(1);
    for (int count = 0; count < 1000; count++) {
      var _ = catchThrowable(() -> edge.accept("x".repeat(random.nextInt(1000))));
      assertThat(edge.channels[0].hasUnsentFrames()).isFalse();
      assertThat(edge.channels[0].isBatchFull()).isFalse();
    }
  }

  @Test
  void flushesNoPartialBatch() {
    assertThatThrownBy(() -> edge.flushChannels(true)).isSameAs(failure);
    assertThatThrownBy(() -> edge.flushWithoutMarker(true, false)).isSameAs(failure);
    assertThat(edge.channels[0].hasUnsentFrames()).isFalse();
  }
}
