package io.weir.coordinator.raft;

import static io.weir.coordinator.raft.LeaderMonitor.NO_SUSPECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.control.KeepaliveHistory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower's view of its leader and of the other follower. */
final class LeaderMonitorTest {
  private long nowMillis;
  private final LeaderMonitor monitor =
      new LeaderMonitor(List.of("leader", "follower"), () -> nowMillis);

  @BeforeEach
  void receiveRegularKeepalives() {
    receiveKeepalives(40_000, "leader", "follower");
  }

  @Test
  void toleratesAPauseOf300MillisAndReportsOneOf500() {
    receiveKeepalives(350, "follower");
    assertThat(monitor.isSilent("leader")).isFalse();
    receiveKeepalives(150, "follower");
    assertThat(monitor.isSilent("leader")).isTrue();
  }

  @Test
  void waitsLongerAfterALongGapUntilThatIsOld() {
    receiveKeepalives(350, "follower");
    receiveKeepalives(100, "leader", "follower");
    receiveKeepalives(750, "follower");
    assertThat(monitor.isSilent("leader")).isFalse();
    receiveKeepalives(100, "follower");
    assertThat(monitor.isSilent("leader")).isTrue();

    receiveKeepalives(70_000, "leader", "follower");
    receiveKeepalives(500, "follower");
    assertThat(monitor.isSilent("leader")).isTrue();
  }

  @Test
  void suspectsNoLeaderAfterItsOwnPause() {
    nowMillis += 10_000;
    assertThat(monitor.isSilent("leader")).isFalse();
    receiveKeepalives(400, "follower");
    assertThat(monitor.isSilent("leader")).isFalse();
  }

  @Test
  void needsTheCurrentReportOfAnotherFollower() {
    receiveKeepalives(1000, "follower");
    assertThat(monitor.isSuspectedByMajority("leader")).isFalse();
    monitor.recordKeepalive("follower", "leader");
    assertThat(monitor.isSuspectedByMajority("leader")).isTrue();
    nowMillis += 300;
    assertThat(monitor.isSuspectedByMajority("leader")).isFalse();
  }

  private void receiveKeepalives(long durationMillis, String... senderIds) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += KeepaliveHistory.INTERVAL_MILLIS;
      List.of(senderIds).forEach(id -> monitor.recordKeepalive(id, NO_SUSPECT));
    }
  }
}
