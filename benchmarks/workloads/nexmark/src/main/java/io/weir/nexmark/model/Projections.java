package io.weir.nexmark.model;

/** The records that both engines shuffle and store. */
public final class Projections {
  private Projections() {}

  /** An input of the join in query 3. */
  public sealed interface SellerUpdate {
    long seller();
  }

  /** A person in query 3. */
  public record Seller(long seller, String name, String city, String state)
      implements SellerUpdate {
    public Result.LocalItem joinAuction(long auction) {
      return new Result.LocalItem(name, city, state, auction);
    }
  }

  /** An auction in query 3. */
  public record Listing(long seller, long auction) implements SellerUpdate {}

  /** An input of the join in query 4. */
  public sealed interface AuctionUpdate {
    long auction();
  }

  /**
   * An auction in query 4.
   *
   * @param bestPrice 0 until it has a valid bid
   */
  public record OpenAuction(long auction, long category, long start, long expires, long bestPrice)
      implements AuctionUpdate {
    public boolean isBetterBid(long timestamp, long price) {
      return timestamp >= start && timestamp <= expires && price > bestPrice;
    }

    public OpenAuction addBid(long timestamp, long price) {
      return isBetterBid(timestamp, price)
          ? new OpenAuction(auction, category, start, expires, price)
          : this;
    }
  }

  /** A bid in query 4. */
  public record Offer(long auction, long price) implements AuctionUpdate {}

  /** A closed auction in query 4. */
  public record Sale(long category, long price) {}

  /** A person in query 8. */
  public record PersonName(long person, String name) {}

  /** An auction in query 8. */
  public record Reserve(long seller, long reserve) {}
}
