package io.weir.state.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectContent;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ThrottledStoreTest {
  /** One large read of each worker and region would together exceed the limit of a second. */
  @ParameterizedTest
  @CsvSource({"5e6, 1e4, 5", "5e6, 20, 2", "1e9, 1e4, 1"})
  void splitsAReadThatIsLargeForItsShare(
      double bytesPerSecond, double requestsPerSecond, int expectedRequestCount)
      throws IOException {
    var requestCount = new AtomicInteger();
    var store = new ThrottledStore(new MemoryStore(requestCount::incrementAndGet));
    var bytes = new byte[1_000_000];
    new Random(1).nextBytes(bytes);
    store.putObject("a", ObjectContent.wrapBytes(bytes));
    requestCount.set(0);
    store.readRange("a", 0, ByteBuffer.allocate(1));
    int callsPerRequest = requestCount.getAndSet(0);
    store.setLimit(new ReadLimit(bytesPerSecond, requestsPerSecond));
    var target = ByteBuffer.allocate(bytes.length - 7);

    store.readRange("a", 7, target);

    assertThat(target.hasRemaining()).isFalse();
    assertThat(Arrays.mismatch(target.array(), Arrays.copyOfRange(bytes, 7, bytes.length)))
        .isNegative();
    assertThat(requestCount).hasValue(expectedRequestCount * callsPerRequest);
  }
}
