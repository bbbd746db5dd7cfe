package io.weir.nexmark.model;

import java.util.Comparator;

/** A bid, and the result of queries 0, 1 and 7. */
public record Bid(long auction, long bidder, long price, long dateTime, String extra)
    implements Result {
  /** By price, with ties broken so that the highest bid is unique. */
  public static final Comparator<Bid> BY_PRICE =
      (left, right) -> {
        int result = Long.compare(left.price, right.price);
        return result != 0 ? result : Long.compare(left.computeHash(), right.computeHash());
      };

  /** Returns this bid with its price converted from dollars to euros. */
  public Bid convertPrice() {
    return new Bid(auction, bidder, price * 908 / 1000, dateTime, extra);
  }

  @Override
  public long selectKey() {
    return auction;
  }

  @Override
  public long computeHash() {
    return Hashes.combineFields(auction, bidder, price, dateTime + ((long) extra.hashCode() << 32));
  }
}
