package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.TestReader;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DeferredFetchTest {
  @Test
  void fetchesRarelyWhileItsRecordsAreDeferred() throws Exception {
    try (var broker = new FakeBroker(1)) {
      broker.setMetadata(0, broker);
      broker.setRecordCount(1);
      var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
      try (var reader = new TestReader(source, 0)) {
        reader.minDeferredTimestamp = 0;
        reader.pollUntil(() -> reader.reader.getLag() > reader.reader.getReadableLag());

        long startNanos = System.nanoTime();
        long startCount = broker.countRequests(ApiKeys.FETCH);
        Thread.sleep(400);
        long fetchCount = broker.countRequests(ApiKeys.FETCH) - startCount;
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        assertThat(fetchCount).isLessThanOrEqualTo(2 + elapsedMillis / 100);

        reader.minDeferredTimestamp = Long.MAX_VALUE;
        broker.setRecordCount(2);
        assertThat(reader.readValues(2)).containsExactly("0", "1");
      }
    }
  }

  @Test
  void reportsTheFetchAfterAReleaseForALimitedTime() throws Exception {
    try (var broker = new FakeBroker(1)) {
      broker.setMetadata(0, broker);
      var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
      broker.handlers.put(
          ApiKeys.FETCH,
          request -> {
            if (((FetchRequest) request).maxWait() == 0) {
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
            }
            return broker.fetchRecords((FetchRequest) request);
          });
      try (var reader = new TestReader(source, 0)) {
        // A release during a periodic fetch needs no other, so the next record repeats it.
        for (int count = 1; !reader.reader.isFetchingReleasedRecords(); count++) {
          reader.minDeferredTimestamp = 0;
          broker.setRecordCount(count);
          reader.pollUntil(() -> reader.reader.getLag() > reader.reader.getReadableLag());
          Thread.sleep(40);
          reader.minDeferredTimestamp = Long.MAX_VALUE;
          reader.readValues(count);
        }
        Thread.sleep(40);
        assertThat(reader.reader.isFetchingReleasedRecords()).isFalse();
      }
    }
  }
}
