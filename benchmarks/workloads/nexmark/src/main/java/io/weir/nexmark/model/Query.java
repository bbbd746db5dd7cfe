package io.weir.nexmark.model;

import java.time.Duration;
import java.util.Set;

/** The queries and their parameters. docs/benchmarks/nexmark.md defines them. */
public enum Query {
  Q0(Bid.class),
  Q1(Bid.class),
  Q2(Result.AuctionPrice.class),
  Q3(Result.LocalItem.class),
  Q4(Result.CategoryPrice.class),
  Q5(Result.HotItem.class),
  Q7(Bid.class),
  Q8(Result.NewSeller.class),
  Q11(Result.BidSession.class),

  // See Metering. The second query of each pair is the first without its feature.
  DAYS(Result.BidCount.class),
  HOURS24(Result.BidCount.class),
  EARLY(Result.BidCount.class),
  FINAL(Result.BidCount.class),
  EXPIRING(Result.AuctionBidder.class),
  MAP(Result.AuctionBidder.class);

  public static final Duration LATENESS = Duration.ofSeconds(4);
  public static final Duration WINDOW_SIZE = Duration.ofSeconds(10);
  public static final Duration WINDOW_SLIDE = Duration.ofSeconds(2);
  public static final Duration SESSION_GAP = Duration.ofSeconds(10);
  public static final long AUCTION_DIVISOR = 123;
  public static final long LOCAL_CATEGORY = 10;
  public static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");

  private final Class<? extends Record> resultType;

  <R extends Record & Result> Query(Class<R> resultType) {
    this.resultType = resultType;
  }

  /** Returns true for the queries of the Nexmark benchmark itself. */
  public boolean isStandard() {
    return compareTo(Q11) <= 0;
  }

  /** Returns a record class that implements {@link Result}. */
  public Class<? extends Record> getResultType() {
    return resultType;
  }
}
