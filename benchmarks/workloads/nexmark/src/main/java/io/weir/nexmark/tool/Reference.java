package io.weir.nexmark.tool;

import io.weir.nexmark.model.Bid;
import io.weir.nexmark.model.Digest;
import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Generator;
import io.weir.nexmark.model.Metering;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Result;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes a query's results on one thread from the events in timestamp order. Ids are dense, so it
 * keeps arrays by id, and finds a person or an auction by generating it again.
 */
public final class Reference {
  private static final long SIZE_MILLIS = Query.WINDOW_SIZE.toMillis();
  private static final long SLIDE_MILLIS = Query.WINDOW_SLIDE.toMillis();
  private static final long GAP_MILLIS = Query.SESSION_GAP.toMillis();

  private record CategoryWindow(long category, long start) {}

  private final long eventCount;
  private final Digest digest = new Digest();

  private Reference(long eventCount) {
    this.eventCount = eventCount;
  }

  public static Digest computeDigest(Query query, long eventCount) {
    var reference = new Reference(eventCount);
    reference.addResults(query);
    return reference.digest;
  }

  private void addResults(Query query) {
    switch (query) {
      case Q0 -> forEachBid(digest::addResult);
      case Q1 -> forEachBid(bid -> digest.addResult(bid.convertPrice()));
      case Q2 -> forEachBid(this::addAuctionPrice);
      case Q3 -> forEachAuction(this::addLocalItem);
      case Q4 -> addCategoryPrices();
      case Q5 -> addHotItems();
      case Q7 -> addHighestBids();
      case Q8 -> forEachAuction(this::addNewSeller);
      case Q11 -> addSessions();
      case DAYS -> addBidCounts(query, Reference::findDayStart);
      case HOURS24 -> addBidCounts(query, time -> time - time % Duration.ofDays(1).toMillis());
      case EARLY, FINAL -> addBidCounts(query, time -> time - time % SIZE_MILLIS);
      case EXPIRING, MAP -> addFirstBids();
    }
  }

  private static long findDayStart(long time) {
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(time), Metering.ZONE);
    return date.atStartOfDay(Metering.ZONE).toInstant().toEpochMilli();
  }

  private void addBidCounts(Query query, LongUnaryOperator findStart) {
    var countsByStart = new HashMap<Long, int[]>();
    int idCount = countIds(Generator.AUCTIONS_PER_BLOCK);
    forEachBid(
        bid -> {
          long start = findStart.applyAsLong(Metering.computeBidTime(query, bid));
          countsByStart.computeIfAbsent(start, _ -> new int[idCount])[(int) bid.auction()]++;
        });
    countsByStart.forEach(
        (start, counts) -> {
          for (int auction = 0; auction < idCount; auction++) {
            if (counts[auction] > 0) {
              digest.addResult(new Result.BidCount(auction, start, counts[auction], true));
            }
          }
        });
  }

  /** An auction gets bids for a few milliseconds, so only the recent ones need their bidders. */
  private void addFirstBids() {
    var biddersByAuction = new TreeMap<Long, Set<Long>>();
    forEachBid(
        bid -> {
          if (biddersByAuction
              .computeIfAbsent(bid.auction(), _ -> new HashSet<>())
              .add(bid.bidder())) {
            digest.addResult(new Result.AuctionBidder(bid.auction(), bid.bidder()));
          }
          if (biddersByAuction.size() > 1000) {
            biddersByAuction.pollFirstEntry();
          }
        });
  }

  private void addAuctionPrice(Bid bid) {
    if (bid.auction() % Query.AUCTION_DIVISOR == 0) {
      digest.addResult(new Result.AuctionPrice(bid.auction(), bid.price()));
    }
  }

  private void addLocalItem(Event.Auction auction) {
    Event.Person seller = findPerson(auction.seller());
    if (seller != null
        && auction.category() == Query.LOCAL_CATEGORY
        && Query.LOCAL_STATES.contains(seller.state())) {
      digest.addResult(
          new Result.LocalItem(seller.name(), seller.city(), seller.state(), auction.id()));
    }
  }

  private void addNewSeller(Event.Auction auction) {
    Event.Person seller = findPerson(auction.seller());
    if (seller != null && seller.dateTime() / SIZE_MILLIS == auction.dateTime() / SIZE_MILLIS) {
      digest.addResult(new Result.NewSeller(seller.id(), seller.name(), auction.reserve()));
    }
  }

  private void addCategoryPrices() {
    var bestPrices = new int[countIds(Generator.AUCTIONS_PER_BLOCK)];
    forEachBid(
        bid -> {
          int id = (int) bid.auction();
          Event.Auction auction = bid.price() > bestPrices[id] ? findAuction(id) : null;
          if (auction != null
              && bid.dateTime() >= auction.dateTime()
              && bid.dateTime() <= auction.expires()) {
            bestPrices[id] = Math.toIntExact(bid.price());
          }
        });
    var prices = new HashMap<CategoryWindow, LongSummaryStatistics>();
    forEachAuction(
        auction -> {
          long price = bestPrices[(int) auction.id()];
          if (price > 0) {
            forEachSlidingWindow(
                auction.expires(),
                start ->
                    prices
                        .computeIfAbsent(
                            new CategoryWindow(auction.category(), start),
                            _ -> new LongSummaryStatistics())
                        .accept(price));
          }
        });
    prices.forEach(
        (key, statistics) ->
            digest.addResult(
                new Result.CategoryPrice(
                    key.category(), key.start(), statistics.getCount(), statistics.getAverage())));
  }

  /** Counts each window's bids from the start. */
  private void addHotItems() {
    var counts = new int[countIds(Generator.AUCTIONS_PER_BLOCK)];
    long lastTimestamp = Generator.createEvent(eventCount - 1).getTimestamp();
    for (long start = Generator.START_MILLIS + SLIDE_MILLIS - SIZE_MILLIS;
        start <= lastTimestamp;
        start += SLIDE_MILLIS) {
      Arrays.fill(counts, 0);
      forEachBid(
          findFirstIndex(start),
          findFirstIndex(start + SIZE_MILLIS),
          bid -> counts[(int) bid.auction()]++);
      int hottest = 0;
      for (int auction = 0; auction < counts.length; auction++) {
        hottest = counts[auction] >= counts[hottest] ? auction : hottest;
      }
      digest.addResult(new Result.HotItem(start, hottest, counts[hottest]));
    }
  }

  private void addHighestBids() {
    Map<Long, Bid> highestBids = new HashMap<>();
    BinaryOperator<Bid> selectHigher = BinaryOperator.maxBy(Bid.BY_PRICE);
    forEachBid(bid -> highestBids.merge(bid.dateTime() / SIZE_MILLIS, bid, selectHigher));
    highestBids.values().forEach(digest::addResult);
  }

  private void addSessions() {
    var counts = new int[countIds(1)];
    var starts = new long[counts.length];
    var ends = new long[counts.length];
    LongConsumer closeSession =
        bidder -> {
          int id = (int) bidder;
          if (counts[id] > 0) {
            digest.addResult(new Result.BidSession(id, counts[id], starts[id], ends[id]));
          }
          counts[id] = 0;
        };
    forEachBid(
        bid -> {
          int id = (int) bid.bidder();
          if (bid.dateTime() >= ends[id]) {
            closeSession.accept(id);
            starts[id] = bid.dateTime();
          }
          counts[id]++;
          ends[id] = bid.dateTime() + GAP_MILLIS;
        });
    for (int id = 0; id < counts.length; id++) {
      closeSession.accept(id);
    }
  }

  /** Returns a bound on the ids, including those that never appear but are referred to. */
  private int countIds(int idsPerBlock) {
    return Math.toIntExact(
        2 * Generator.FIRST_ID + eventCount / Generator.BLOCK_SIZE * idsPerBlock);
  }

  private long findFirstIndex(long timestamp) {
    return Math.clamp(
        (timestamp - Generator.START_MILLIS) * Generator.EVENTS_PER_MILLISECOND, 0, eventCount);
  }

  private Event.@Nullable Person findPerson(long id) {
    long index = (id - Generator.FIRST_ID) * Generator.BLOCK_SIZE;
    return index < eventCount ? Generator.createEvent(index).person() : null;
  }

  private Event.@Nullable Auction findAuction(long id) {
    long ordinal = id - Generator.FIRST_ID;
    long index =
        ordinal / Generator.AUCTIONS_PER_BLOCK * Generator.BLOCK_SIZE
            + 1
            + ordinal % Generator.AUCTIONS_PER_BLOCK;
    return index < eventCount ? Generator.createEvent(index).auction() : null;
  }

  private void forEachAuction(Consumer<Event.Auction> action) {
    Event.Auction auction;
    for (long id = Generator.FIRST_ID; (auction = findAuction(id)) != null; id++) {
      action.accept(auction);
    }
  }

  private void forEachBid(Consumer<Bid> action) {
    forEachBid(0, eventCount, action);
  }

  private static void forEachBid(long startIndex, long endIndex, Consumer<Bid> action) {
    for (long index = startIndex; index < endIndex; index++) {
      Bid bid = Generator.createEvent(index).bid();
      if (bid != null) {
        action.accept(bid);
      }
    }
  }

  private static void forEachSlidingWindow(long timestamp, LongConsumer action) {
    for (long start = timestamp / SLIDE_MILLIS * SLIDE_MILLIS;
        start + SIZE_MILLIS > timestamp;
        start -= SLIDE_MILLIS) {
      action.accept(start);
    }
  }
}
