package io.weir.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.TestTasks;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@EnumSource(names = {"WHILE_SLOW", "ALWAYS"})
final class FrameDeferralTest {
  private static final int WINDOW_BYTES = 32_000;
  private static final int BATCH_BYTES = 1000;

  /** Holds a deferred frame until another frame follows, or until the longest delay has passed. */
  private final class RelayLink implements Link {
    @SuppressWarnings("ArrayRecordComponent")
    private record HeldFrame(byte[] frame, long dueNanos) {}

    final Queue<HeldFrame> heldFrames = new ArrayDeque<>();
    final Queue<byte[]> forwardedFrames = new ArrayDeque<>();
    int immediateCount;

    @Override
    public NodeAddress getPeer() {
      return new NodeAddress("relay", 1, "host", Map.of());
    }

    @Override
    public String getTransportName() {
      return "relay";
    }

    @Override
    public void sendMessage(byte[] frame) {
      heldFrames.add(new HeldFrame(frame, nowNanos + FrameDeferral.MAX_DELAY_NANOS));
      if (!Frames.isDeferred(frame)) {
        immediateCount++;
        forwardFrames(Long.MAX_VALUE);
      }
    }

    void forwardFrames(long limitNanos) {
      while (!heldFrames.isEmpty() && heldFrames.element().dueNanos() <= limitNanos) {
        forwardedFrames.add(heldFrames.remove().frame());
      }
    }
  }

  private long nowNanos;
  private final RelayLink dataLink = new RelayLink();
  private final RelayLink grantLink = new RelayLink();
  private final FrameDeferral.Policy policy;
  private final OutputChannel channel;
  private final CreditAccount account;

  FrameDeferralTest(FrameDeferral.Policy policy) {
    this.policy = policy;
    channel = new OutputChannel(createContext(dataLink), BATCH_BYTES, _ -> {});
    account = new CreditAccount(createContext(grantLink));
  }

  @BeforeEach
  void openChannel() {
    account.returnCredit(0, WINDOW_BYTES);
    deliverFrames();
  }

  @Test
  void defersAllBatchesAndLaterGrantsOfASlowChannel() {
    for (int index = 0; index < 100; index++) {
      sendBatch(FrameDeferral.MAX_DELAY_NANOS / 2, BATCH_BYTES);
    }
    assertThat(dataLink.immediateCount).isZero();
    assertThat(grantLink.immediateCount).isOne();
  }

  @Test
  void defersTheBatchesOfAFastChannelOnlyUnderThePolicyAlways() {
    for (int index = 0; index < 100; index++) {
      sendBatch(0, BATCH_BYTES);
      dataLink.forwardFrames(Long.MAX_VALUE);
      grantLink.forwardFrames(Long.MAX_VALUE);
    }
    boolean always = policy == FrameDeferral.Policy.ALWAYS;
    assertThat(dataLink.immediateCount).isEqualTo(always ? 0 : 100);
    assertThat(grantLink.immediateCount == 1).isEqualTo(always);
  }

  @Test
  void aFlushDeliversADeferredBatchWithTheSameTime() {
    sendBatch(FrameDeferral.MAX_DELAY_NANOS, BATCH_BYTES);
    assertThat(dataLink.heldFrames).hasSize(1);
    assertThat(channel.flushProgress(0, OutputChannel.FlushMode.WITHIN_CREDIT)).isTrue();
    assertThat(dataLink.heldFrames).isEmpty();
  }

  @Test
  void sendsAFrontierWithoutEnlargingTheBatch() {
    int capacity = channel.getBatch().getArray().length;
    var frontier = new byte[3 * BATCH_BYTES];
    new Random(0).nextBytes(frontier);
    channel.setFrontier(frontier);
    assertThat(channel.flushProgress(0, OutputChannel.FlushMode.WITHIN_CREDIT)).isTrue();
    assertThat(dataLink.forwardedFrames.remove()).endsWith(frontier);
    assertThat(channel.getBatch().getArray().length).isEqualTo(capacity);
  }

  @Test
  void aDeferredFlushSendsTheTimeWithoutAWakeUp() {
    sendBatch(FrameDeferral.MAX_DELAY_NANOS, BATCH_BYTES);
    nowNanos += FrameDeferral.MAX_DELAY_NANOS / 2;
    assertThat(channel.flushProgress(1, OutputChannel.FlushMode.DEFERRED)).isTrue();
    assertThat(dataLink.heldFrames).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void neverBlocksOnADeferredFrame(long seed) {
    var random = new Random(seed);
    for (int index = 0; index < 5000; index++) {
      sendBatch(
          random.nextBoolean() ? 0 : random.nextLong(2 * FrameDeferral.MAX_DELAY_NANOS),
          BATCH_BYTES + (random.nextInt(5) == 0 ? random.nextInt(WINDOW_BYTES) : 0));
      assertThat(channel.isBlocked()).as("blocked at index=%d", index).isFalse();
    }
  }

  private void sendBatch(long delayNanos, int byteCount) {
    nowNanos += delayNanos;
    dataLink.forwardFrames(nowNanos);
    grantLink.forwardFrames(nowNanos);
    deliverFrames();
    channel.getBatch().writeBytes(new byte[byteCount]);
    channel.flushBatch(0);
    deliverFrames();
  }

  private void deliverFrames() {
    while (!dataLink.forwardedFrames.isEmpty() || !grantLink.forwardedFrames.isEmpty()) {
      if (dataLink.forwardedFrames.isEmpty()) {
        channel.acceptGrant(grantLink.forwardedFrames.remove());
      } else {
        int cost = account.chargeFrame(dataLink.forwardedFrames.remove());
        account.returnCredit(cost, WINDOW_BYTES);
      }
    }
  }

  private ChannelContext createContext(Link link) {
    return new ChannelContext(
        new ChannelId(1, 1, 0, 0, 0),
        link,
        false,
        policy,
        () -> nowNanos,
        null,
        TestTasks.createStub(JobStorage.class, Map.of()),
        new TaskSignals(),
        () -> {});
  }
}
