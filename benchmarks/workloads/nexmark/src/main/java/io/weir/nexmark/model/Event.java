package io.weir.nexmark.model;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** One input record. Exactly one component is not null. */
public record Event(@Nullable Person person, @Nullable Auction auction, @Nullable Bid bid) {
  /** A new user. */
  public record Person(
      long id,
      String name,
      String emailAddress,
      String creditCard,
      String city,
      String state,
      long dateTime,
      String extra) {}

  /** A new auction, which is open from {@code dateTime} through {@code expires}. */
  public record Auction(
      long id,
      String itemName,
      String description,
      long initialBid,
      long reserve,
      long dateTime,
      long expires,
      long seller,
      long category,
      String extra) {}

  public long getTimestamp() {
    return bid != null
        ? bid.dateTime()
        : auction != null ? auction.dateTime() : requireNonNull(person).dateTime();
  }
}
