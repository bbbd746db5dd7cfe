package io.weir.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.runtime.TestTasks;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A queue owns the blobs of its frames. */
final class FrameQueueTest {
  private int referenceCount;

  @Test
  void releasesTheBlobOfAFrameWhoseReadFails() {
    Map<String, Object> methods =
        Map.of(
            "getLength",
            1,
            "readBytes",
            (InvocationHandler)
                (_, _, _) -> {
                  throw new IllegalStateException("injected");
                },
            "retainBlob",
            (InvocationHandler) (_, _, _) -> referenceCount++,
            "releaseBlob",
            (InvocationHandler) (_, _, _) -> referenceCount--);
    var queue = new FrameQueue(TestTasks.createStub(JobStorage.class, Map.of()));
    queue.addLast(new QueuedFrame(TestTasks.createStub(Blob.class, methods)));

    assertThatThrownBy(queue::takeFirst).hasMessage("injected");
    queue.releaseFrames();

    assertThat(referenceCount).isZero();
  }
}
