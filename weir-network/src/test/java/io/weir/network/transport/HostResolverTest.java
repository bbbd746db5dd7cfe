package io.weir.network.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
final class HostResolverTest {
  private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.3");

  private final AtomicInteger lookupCount = new AtomicInteger();
  private volatile CompletableFuture<InetAddress> answer = new CompletableFuture<>();
  private final HostResolver resolver =
      new HostResolver(
          _ -> {
            lookupCount.incrementAndGet();
            return answer.join();
          });

  @Test
  void usesTheLastAddressWhileTheNameServerIsSilent() throws Exception {
    assertThatThrownBy(() -> resolver.resolveHost("peer")).isInstanceOf(UnknownHostException.class);
    answer.complete(FIRST);
    waitForAddress(FIRST);

    answer = new CompletableFuture<>();
    int earlierCount = lookupCount.get();
    for (int index = 0; index < 100; index++) {
      assertThat(resolver.resolveHost("peer")).isEqualTo(FIRST);
    }
    // One lookup can have started before the silence.
    assertThat(lookupCount.get() - earlierCount).isLessThanOrEqualTo(2);

    answer.complete(SECOND);
    waitForAddress(SECOND);
  }

  @Test
  void looksUpNoLiteral() throws Exception {
    assertThat(resolver.resolveHost("127.0.0.2")).isEqualTo(FIRST);
    assertThat(resolver.resolveHost("[::1]").isLoopbackAddress()).isTrue();
    assertThat(lookupCount).hasValue(0);
  }

  private void waitForAddress(InetAddress expected) throws InterruptedException {
    while (true) {
      try {
        if (resolver.resolveHost("peer").equals(expected)) {
          return;
        }
      } catch (UnknownHostException _) {
        // The first lookup has not finished.
      }
      Thread.sleep(1);
    }
  }
}
