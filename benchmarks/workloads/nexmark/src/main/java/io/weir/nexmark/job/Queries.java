package io.weir.nexmark.job;

import io.weir.api.AggregatedStream;
import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.Windows;
import io.weir.api.function.WindowFunction;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.nexmark.model.Bid;
import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Metering;
import io.weir.nexmark.model.Projections.AuctionUpdate;
import io.weir.nexmark.model.Projections.Listing;
import io.weir.nexmark.model.Projections.Offer;
import io.weir.nexmark.model.Projections.OpenAuction;
import io.weir.nexmark.model.Projections.PersonName;
import io.weir.nexmark.model.Projections.Reserve;
import io.weir.nexmark.model.Projections.Sale;
import io.weir.nexmark.model.Projections.Seller;
import io.weir.nexmark.model.Projections.SellerUpdate;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.model.Result.AuctionBidder;
import io.weir.nexmark.model.Result.AuctionPrice;
import io.weir.nexmark.model.Result.BidCount;
import io.weir.nexmark.model.Result.BidSession;
import io.weir.nexmark.model.Result.CategoryPrice;
import io.weir.nexmark.model.Result.HotItem;
import io.weir.nexmark.model.Result.LocalItem;
import io.weir.nexmark.model.Result.NewSeller;
import java.time.Duration;

/** The queries on Weir's API. */
final class Queries {
  private static final Windows TUMBLING = Windows.tumbling(Query.WINDOW_SIZE);
  private static final Windows SLIDING = Windows.sliding(Query.WINDOW_SIZE, Query.WINDOW_SLIDE);
  private static final MapSpec<Long, Boolean> BIDDERS =
      new MapSpec<>("bidders", Long.class, Boolean.class);

  private final DataStream<Event> events;

  Queries(DataStream<Event> events) {
    this.events = events;
  }

  DataStream<? extends Result> addQuery(Query query) {
    return switch (query) {
      case Q0 -> selectBids();
      case Q1 -> selectBids().map(Bid.class, Bid::convertPrice);
      case Q2 ->
          selectBids()
              .filter(bid -> bid.auction() % Query.AUCTION_DIVISOR == 0)
              .map(AuctionPrice.class, bid -> new AuctionPrice(bid.auction(), bid.price()));
      case Q3 -> findLocalItems();
      case Q4 -> averageCategoryPrices();
      case Q5 -> findHotItems();
      case Q7 -> findHighestBids();
      case Q8 -> findNewSellers();
      case Q11 -> countSessionBids();
      case DAYS -> countFinalBids(Windows.calendarDays(Metering.ZONE));
      case HOURS24 -> countFinalBids(Windows.tumbling(Duration.ofDays(1)));
      case EARLY ->
          countBids(TUMBLING)
              .processWithEarlyResults(
                  "count",
                  BidCount.class,
                  Metering.EARLY_DELAY,
                  createCounter(false),
                  createCounter(true));
      case FINAL -> countFinalBids(TUMBLING);
      case EXPIRING -> findFirstBids(BIDDERS.withTimeToLive(Metering.TIME_TO_LIVE));
      case MAP -> findFirstBids(BIDDERS);
    };
  }

  private AggregatedStream<Long, Long> countBids(Windows windows) {
    return selectBids()
        .keyBy(Long.class, Bid::auction)
        .window(windows)
        .aggregate(Aggregation.count());
  }

  private DataStream<BidCount> countFinalBids(Windows windows) {
    return countBids(windows).process("count", BidCount.class, createCounter(true));
  }

  private static WindowFunction<Long, Long, BidCount> createCounter(boolean isFinal) {
    return (window, count, context) ->
        context.emit(new BidCount(context.getKey(), window.start(), count, isFinal));
  }

  private DataStream<AuctionBidder> findFirstBids(MapSpec<Long, Boolean> spec) {
    return selectBids()
        .map(AuctionBidder.class, bid -> new AuctionBidder(bid.auction(), bid.bidder()))
        .keyBy(Long.class, AuctionBidder::auction)
        .process(
            "deduplicate",
            AuctionBidder.class,
            (pair, context) -> {
              MapState<Long, Boolean> bidders = context.getState(spec);
              if (bidders.get(pair.bidder()) == null) {
                bidders.put(pair.bidder(), true);
                context.emit(pair);
              }
            },
            spec);
  }

  private DataStream<Bid> selectBids() {
    return events.flatMap(
        Bid.class,
        (event, output) -> {
          if (event.bid() != null) {
            output.emit(event.bid());
          }
        });
  }

  private DataStream<LocalItem> findLocalItems() {
    return events
        .<SellerUpdate>flatMap(
            SellerUpdate.class,
            (event, output) -> {
              Event.Person person = event.person();
              Event.Auction auction = event.auction();
              if (person != null && Query.LOCAL_STATES.contains(person.state())) {
                output.emit(new Seller(person.id(), person.name(), person.city(), person.state()));
              } else if (auction != null && auction.category() == Query.LOCAL_CATEGORY) {
                output.emit(new Listing(auction.seller(), auction.id()));
              }
            })
        .keyBy(Long.class, SellerUpdate::seller)
        .process(
            "join",
            LocalItem.class,
            new SellerJoin(),
            SellerJoin.SELLER,
            SellerJoin.EARLY_AUCTIONS);
  }

  private DataStream<CategoryPrice> averageCategoryPrices() {
    return events
        .<AuctionUpdate>flatMap(
            AuctionUpdate.class,
            (event, output) -> {
              Bid bid = event.bid();
              Event.Auction auction = event.auction();
              if (bid != null) {
                output.emit(new Offer(bid.auction(), bid.price()));
              } else if (auction != null) {
                output.emit(
                    new OpenAuction(
                        auction.id(),
                        auction.category(),
                        auction.dateTime(),
                        auction.expires(),
                        0));
              }
            })
        .keyBy(Long.class, AuctionUpdate::auction)
        .process(
            "close", Sale.class, new WinningBids(), WinningBids.AUCTION, WinningBids.EARLY_PRICES)
        .keyBy(Long.class, Sale::category)
        .window(SLIDING)
        .aggregate(Aggregation.average(Sale::price))
        .process(
            "average",
            CategoryPrice.class,
            (window, average, context) ->
                context.emit(
                    new CategoryPrice(
                        context.getKey(), window.start(), average.count(), average.getMean())));
  }

  private DataStream<HotItem> findHotItems() {
    return selectBids()
        .keyBy(Long.class, Bid::auction)
        .window(SLIDING)
        .aggregate(Aggregation.count())
        .<HotItem>process(
            "count",
            HotItem.class,
            (window, count, context) ->
                context.emit(new HotItem(window.start(), context.getKey(), count)))
        .windowAll(Windows.tumbling(Query.WINDOW_SLIDE))
        .aggregate(Aggregation.maxBy(HotItem.class, HotItem.BY_BID_COUNT))
        .process("maximum", HotItem.class, (_, item, context) -> context.emit(item));
  }

  private DataStream<Bid> findHighestBids() {
    return selectBids()
        .windowAll(TUMBLING)
        .aggregate(Aggregation.maxBy(Bid.class, Bid.BY_PRICE))
        .process("maximum", Bid.class, (_, bid, context) -> context.emit(bid));
  }

  private DataStream<NewSeller> findNewSellers() {
    DataStream<PersonName> persons =
        events.flatMap(
            PersonName.class,
            (event, output) -> {
              if (event.person() != null) {
                output.emit(new PersonName(event.person().id(), event.person().name()));
              }
            });
    DataStream<Reserve> auctions =
        events.flatMap(
            Reserve.class,
            (event, output) -> {
              if (event.auction() != null) {
                output.emit(new Reserve(event.auction().seller(), event.auction().reserve()));
              }
            });
    return persons
        .keyBy(Long.class, PersonName::person)
        .window(TUMBLING)
        .join(
            "join",
            auctions.keyBy(Long.class, Reserve::seller),
            NewSeller.class,
            (person, auction, output) ->
                output.emit(new NewSeller(person.person(), person.name(), auction.reserve())));
  }

  private DataStream<BidSession> countSessionBids() {
    return selectBids()
        .keyBy(Long.class, Bid::bidder)
        .window(Windows.session(Query.SESSION_GAP))
        .aggregate(Aggregation.count())
        .process(
            "count",
            BidSession.class,
            (window, count, context) ->
                context.emit(
                    new BidSession(context.getKey(), count, window.start(), window.end())));
  }
}
