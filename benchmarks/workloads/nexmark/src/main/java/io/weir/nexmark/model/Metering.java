package io.weir.nexmark.model;

import java.time.Duration;
import java.time.ZoneId;

/** The parameters and event times of the queries that docs/guide/metering.md defines. */
public final class Metering {
  public static final ZoneId ZONE = ZoneId.of("Europe/Helsinki");
  public static final Duration EARLY_DELAY = Duration.ofMillis(100);
  public static final Duration TIME_TO_LIVE = Duration.ofSeconds(10);

  /** Makes a day of 24 hours from the events of one {@link Query#WINDOW_SIZE}. */
  private static final long DAY_SCALE = Duration.ofDays(1).dividedBy(Query.WINDOW_SIZE);

  /** The third day has 25 hours. */
  private static final long FIRST_DAY_MILLIS = 1_792_702_800_000L;

  private static final int DELAYED_BID_INTERVAL = 100;
  private static final int MAX_BID_DELAY_MILLIS = 3000;

  private Metering() {}

  public static Duration getLateness(Query query) {
    return hasDays(query) ? Duration.ofHours(1) : Query.LATENESS;
  }

  /** Returns the largest event time among the events up to {@code timestamp}. */
  public static long computeLogTime(Query query, long timestamp) {
    return hasDays(query)
        ? FIRST_DAY_MILLIS + (timestamp - Generator.START_MILLIS) * DAY_SCALE
        : timestamp;
  }

  public static long computeEventTime(Query query, Event event) {
    Bid bid = event.bid();
    return bid == null ? computeLogTime(query, event.getTimestamp()) : computeBidTime(query, bid);
  }

  /** In the queries of early and final results, one bid in 100 is up to 3 s late. */
  public static long computeBidTime(Query query, Bid bid) {
    if (query != Query.EARLY && query != Query.FINAL) {
      return computeLogTime(query, bid.dateTime());
    }
    long bits = Hashes.mixBits(bid.price() + bid.dateTime()) >>> 1;
    return bid.dateTime()
        - (bits % DELAYED_BID_INTERVAL == 0 ? (bits >>> 20) % MAX_BID_DELAY_MILLIS : 0);
  }

  private static boolean hasDays(Query query) {
    return query == Query.DAYS || query == Query.HOURS24;
  }
}
