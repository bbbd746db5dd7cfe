package io.weir.nexmark.model;

import java.util.Comparator;

/** An output record. */
public interface Result {
  /** Returns the value that partitions the output. */
  long selectKey();

  /** Returns a hash of all components. */
  long computeHash();

  /** The result of query 2. */
  record AuctionPrice(long auction, long price) implements Result {
    @Override
    public long selectKey() {
      return auction;
    }

    @Override
    public long computeHash() {
      return Hashes.combineFields(auction, price, 0, 0);
    }
  }

  /** The result of query 3. */
  record LocalItem(String name, String city, String state, long auction) implements Result {
    @Override
    public long selectKey() {
      return auction;
    }

    @Override
    public long computeHash() {
      return Hashes.combineFields(name.hashCode(), city.hashCode(), state.hashCode(), auction);
    }
  }

  /** The result of query 4. */
  record CategoryPrice(long category, long windowStart, long auctionCount, double averagePrice)
      implements Result {
    @Override
    public long selectKey() {
      return category;
    }

    @Override
    public long computeHash() {
      return Hashes.combineFields(
          category, windowStart, auctionCount, Double.doubleToLongBits(averagePrice));
    }
  }

  /** The result of query 5. */
  record HotItem(long windowStart, long auction, long bidCount) implements Result {
    /** By bid count, and then by auction. */
    public static final Comparator<HotItem> BY_BID_COUNT =
        Comparator.comparingLong(HotItem::bidCount).thenComparingLong(HotItem::auction);

    @Override
    public long selectKey() {
      return auction;
    }

    @Override
    public long computeHash() {
      return Hashes.combineFields(windowStart, auction, bidCount, 0);
    }
  }

  /** The result of query 8. */
  record NewSeller(long person, String name, long reserve) implements Result {
    @Override
    public long selectKey() {
      return person;
    }

    @Override
    public long computeHash() {
      return Hashes.combineFields(person, name.hashCode(), reserve, 0);
    }
  }

  /** The bids of an auction and window. */
  record BidCount(long auction, long windowStart, long bidCount, boolean isFinal)
      implements Result {
    @Override
    public long selectKey() {
      return auction;
    }

    @Override
    public long computeHash() {
      return isFinal
          ? Hashes.combineFields(auction, windowStart, bidCount, 0)
          : Digest.OMITTED_HASH;
    }
  }

  /** A bidder of an auction. */
  record AuctionBidder(long auction, long bidder) implements Result {
    @Override
    public long selectKey() {
      return auction;
    }

    @Override
    public long computeHash() {
      return Hashes.combineFields(auction, bidder, 0, 0);
    }
  }

  /** The result of query 11. */
  record BidSession(long bidder, long bidCount, long start, long end) implements Result {
    @Override
    public long selectKey() {
      return bidder;
    }

    @Override
    public long computeHash() {
      return Hashes.combineFields(bidder, bidCount, start, end);
    }
  }
}
