package io.weir.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

class UploadPacerTest {
  private static final long PART_BYTES = 5 << 20;

  private final List<Long> timeoutSeconds = new ArrayList<>();

  @Test
  void extendsTheTimeoutOnASlowLinkAndShortensItOnAFastOne() {
    var pacer = new UploadPacer(() -> true);

    assertThat(pacer.sendPart(PART_BYTES, createUpload(60))).isTrue();
    assertThat(pacer.sendObject(PART_BYTES, createUpload(0))).isTrue();

    assertThat(timeoutSeconds).containsExactly(15L, 30L, 90L, 50L);
  }

  /** 32 such uploads need 200 s at 256 kbit/s. */
  @Test
  void extendsTheTimeoutOfASmallUploadUntilItSucceeds() {
    var pacer = new UploadPacer(() -> true);

    assertThat(pacer.sendObject(200_000, createUpload(200))).isTrue();

    assertThat(timeoutSeconds).containsExactly(10L, 29L, 89L, 327L);
    IntStream.range(0, 12).forEach(_ -> pacer.sendObject(PART_BYTES, createUpload(0)));
    assertThat(timeoutSeconds.getLast()).isLessThan(100);
  }

  @Test
  void pacesASmallUploadOnlyWhileASlowOneIsInProgress() {
    var pacer = new UploadPacer(() -> true);
    pacer.handleTimeout(PART_BYTES, 1);

    Function<Duration, Boolean> upload = _ -> pacer.isLinkSlow(16 * 1024);

    assertThat(pacer.sendObject(PART_BYTES, upload)).isTrue();
    assertThat(pacer.isLinkSlow(16 * 1024)).isFalse();
  }

  @Test
  void keepsTheTimeoutWhileTheServerIsUnreachable() {
    var pacer = new UploadPacer(() -> false);

    assertThatThrownBy(() -> pacer.sendPart(PART_BYTES, createUpload(60)))
        .isInstanceOf(ApiCallTimeoutException.class);
    assertThat(timeoutSeconds).hasSize(6).containsOnly(15L);
  }

  @Test
  void sendsOnePartAtATimeOnAVerySlowLink() {
    var pacer = new UploadPacer(() -> true);
    assertThatThrownBy(() -> pacer.sendPart(PART_BYTES, createUpload(Long.MAX_VALUE)))
        .isInstanceOf(ApiCallTimeoutException.class);
    var activeCount = new AtomicInteger();
    Function<Duration, Integer> upload =
        _ -> {
          activeCount.incrementAndGet();
          LockSupport.parkNanos(5_000_000);
          return activeCount.getAndDecrement();
        };

    // A part of no bytes is never fast enough to raise the limit.
    List<Integer> counts =
        IntStream.range(0, 8)
            .boxed()
            .gather(Gatherers.mapConcurrent(8, _ -> pacer.sendPart(0, upload)))
            .toList();

    assertThat(counts).containsOnly(1);
  }

  /** Returns at once, with the result of an upload that takes {@code seconds}. */
  private Function<Duration, Boolean> createUpload(long seconds) {
    return timeout -> {
      timeoutSeconds.add(timeout.toSeconds());
      if (timeout.toSeconds() < seconds) {
        throw ApiCallTimeoutException.create(timeout.toMillis());
      }
      return true;
    };
  }
}
