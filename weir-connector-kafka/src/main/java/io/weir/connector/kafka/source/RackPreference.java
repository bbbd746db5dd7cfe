package io.weir.connector.kafka.source;

import java.util.concurrent.TimeUnit;

/** The {@code client.rack} of one thread's fetches, by which a leader can select a follower. */
final class RackPreference {
  /** Kafka's {@code replica.lag.time.max.ms}, for which a failed follower can stay in sync. */
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final String zone;
  private long resumeNanos = System.nanoTime();

  /** {@code zone} is "" for none. */
  RackPreference(String zone) {
    this.zone = zone;
  }

  String getRack() {
    return System.nanoTime() - resumeNanos >= 0 ? zone : "";
  }

  /** Keeps the leaders from redirecting to a follower that has just failed. */
  void suspendRack() {
    resumeNanos = System.nanoTime() + SUSPENSION_NANOS;
  }
}
