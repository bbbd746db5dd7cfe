package io.weir.nexmark.flink;

import io.weir.nexmark.model.Bid;
import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Projections.Listing;
import io.weir.nexmark.model.Projections.Offer;
import io.weir.nexmark.model.Projections.OpenAuction;
import io.weir.nexmark.model.Projections.PersonName;
import io.weir.nexmark.model.Projections.Reserve;
import io.weir.nexmark.model.Projections.Sale;
import io.weir.nexmark.model.Projections.Seller;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.model.Result.AuctionBidder;
import io.weir.nexmark.model.Result.HotItem;
import java.time.Duration;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.JoinFunction;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.triggers.EventTimeTrigger;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** The queries on Flink's DataStream API. */
final class Queries {
  private static final TypeInformation<Result> RESULT = RecordTypes.defineChainedType(Result.class);
  private static final SlidingEventTimeWindows SLIDING =
      SlidingEventTimeWindows.of(Query.WINDOW_SIZE, Query.WINDOW_SLIDE);

  private final DataStream<Event> events;

  Queries(DataStream<Event> events) {
    this.events = events;
  }

  DataStream<? extends Result> addQuery(Query query) {
    return switch (query) {
      case Q0 -> selectBids();
      case Q1 -> selectBids().map(Bid::convertPrice, RecordTypes.BID);
      case Q2 ->
          selectBids()
              .filter(bid -> bid.auction() % Query.AUCTION_DIVISOR == 0)
              .map(bid -> new Result.AuctionPrice(bid.auction(), bid.price()), RESULT);
      case Q3 -> findLocalItems();
      case Q4 -> averageCategoryPrices();
      case Q5 -> findHotItems();
      case Q7 -> findHighest(selectBids(), Query.WINDOW_SIZE, (left, right) -> Bid.BY_PRICE.compare(left, right));
      case Q8 -> findNewSellers();
      case Q11 -> countSessionBids();
      case DAYS -> countBids(Duration.ofHours(1), new CalendarDays(), false);
      case HOURS24 -> countBids(Duration.ofDays(1), TumblingEventTimeWindows.of(Duration.ofDays(1)), false);
      case EARLY, FINAL ->
          countBids(Query.WINDOW_SIZE, TumblingEventTimeWindows.of(Query.WINDOW_SIZE), query == Query.EARLY);
      case EXPIRING, MAP ->
          selectBids()
              .map(bid -> new AuctionBidder(bid.auction(), bid.bidder()), RecordTypes.AUCTION_BIDDER)
              .keyBy(AuctionBidder::auction, Types.LONG)
              .process(new FirstBids(query == Query.EXPIRING), RESULT);
    };
  }

  private DataStream<Result> countBids(Duration paneSize, WindowAssigner<Object, TimeWindow> windows, boolean early) {
    return selectBids()
        .transform("local-totals", RecordTypes.TOTALS, new LocalTotals<>(paneSize.toMillis(), Bid::auction, bid -> 0))
        .keyBy(Totals::key, Types.LONG)
        .window(windows)
        .trigger(early ? new EarlyTrigger() : EventTimeTrigger.create())
        .reduce(Totals::addTotals, new CountFunction(), RESULT);
  }

  private static final class CountFunction extends ProcessWindowFunction<Totals, Result, Long, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(Long auction, Context context, Iterable<Totals> values, Collector<Result> output) {
      TimeWindow window = context.window();
      boolean isFinal = context.currentWatermark() >= window.maxTimestamp();
      output.collect(new Result.BidCount(auction, window.getStart(), values.iterator().next().count(), isFinal));
    }
  }

  private <T> DataStream<T> selectEvents(TypeInformation<T> type, FlatMapFunction<Event, T> function) {
    return events.flatMap(function, type);
  }

  private DataStream<Bid> selectBids() {
    return selectEvents(
        RecordTypes.BID,
        (event, output) -> {
          if (event.bid() != null) {
            output.collect(event.bid());
          }
        });
  }

  private DataStream<Result> findLocalItems() {
    DataStream<Seller> sellers =
        selectEvents(
            RecordTypes.SELLER,
            (event, output) -> {
              Event.Person person = event.person();
              if (person != null && Query.LOCAL_STATES.contains(person.state())) {
                output.collect(new Seller(person.id(), person.name(), person.city(), person.state()));
              }
            });
    DataStream<Listing> listings =
        selectEvents(
            RecordTypes.LISTING,
            (event, output) -> {
              Event.Auction auction = event.auction();
              if (auction != null && auction.category() == Query.LOCAL_CATEGORY) {
                output.collect(new Listing(auction.seller(), auction.id()));
              }
            });
    return sellers
        .connect(listings)
        .keyBy(Seller::seller, Listing::seller, Types.LONG)
        .process(new SellerJoin(), RESULT);
  }

  private DataStream<Result> averageCategoryPrices() {
    DataStream<OpenAuction> auctions =
        selectEvents(
            RecordTypes.OPEN_AUCTION,
            (event, output) -> {
              Event.Auction auction = event.auction();
              if (auction != null) {
                output.collect(
                    new OpenAuction(auction.id(), auction.category(), auction.dateTime(), auction.expires(), 0));
              }
            });
    DataStream<Offer> offers =
        selectEvents(
            RecordTypes.OFFER,
            (event, output) -> {
              if (event.bid() != null) {
                output.collect(new Offer(event.bid().auction(), event.bid().price()));
              }
            });
    DataStream<Sale> sales =
        auctions
            .connect(offers)
            .keyBy(OpenAuction::auction, Offer::auction, Types.LONG)
            .process(new WinningBids(), RecordTypes.defineChainedType(Sale.class));
    return addTotals(
        sales,
        new LocalTotals<>(Query.WINDOW_SLIDE.toMillis(), Sale::category, Sale::price),
        SLIDING,
        RESULT,
        (category, window, values, output) -> {
          Totals totals = values.iterator().next();
          output.collect(
              new Result.CategoryPrice(category, window.getStart(), totals.count(), (double) totals.sum() / totals.count()));
        });
  }

  private DataStream<HotItem> findHotItems() {
    // Panes are completed first, so that each updates its five windows once.
    DataStream<Totals> panes =
        addTotals(
            selectBids(),
            new LocalTotals<>(Query.WINDOW_SLIDE.toMillis(), Bid::auction, bid -> 0),
            TumblingEventTimeWindows.of(Query.WINDOW_SLIDE),
            RecordTypes.TOTALS,
            (auction, window, values, output) -> output.collect(values.iterator().next()));
    WindowFunction<Totals, HotItem, Long, TimeWindow> createItem =
        (auction, window, values, output) ->
            output.collect(new HotItem(window.getStart(), auction, values.iterator().next().count()));
    DataStream<HotItem> items =
        DataStreamUtils.reinterpretAsKeyedStream(panes, Totals::key, Types.LONG)
            .window(SLIDING)
            .reduce(Totals::addTotals, createItem, RecordTypes.HOT_ITEM);
    return findHighest(items, Query.WINDOW_SLIDE, (left, right) -> HotItem.BY_BID_COUNT.compare(left, right));
  }

  private DataStream<Result> findNewSellers() {
    DataStream<PersonName> persons =
        selectEvents(
            RecordTypes.PERSON_NAME,
            (event, output) -> {
              if (event.person() != null) {
                output.collect(new PersonName(event.person().id(), event.person().name()));
              }
            });
    DataStream<Reserve> auctions =
        selectEvents(
            RecordTypes.RESERVE,
            (event, output) -> {
              if (event.auction() != null) {
                output.collect(new Reserve(event.auction().seller(), event.auction().reserve()));
              }
            });
    JoinFunction<PersonName, Reserve, Result> function =
        (person, auction) -> new Result.NewSeller(person.person(), person.name(), auction.reserve());
    return persons
        .join(auctions)
        .where(PersonName::person, Types.LONG)
        .equalTo(Reserve::seller, Types.LONG)
        .window(TumblingEventTimeWindows.of(Query.WINDOW_SIZE))
        .apply(function, RESULT);
  }

  private DataStream<Result> countSessionBids() {
    return addTotals(
        selectBids(),
        new LocalTotals<>(Query.SESSION_GAP.toMillis(), Bid::bidder, bid -> 0),
        new PartialSessions(),
        RESULT,
        (bidder, window, values, output) ->
            output.collect(
                new Result.BidSession(bidder, values.iterator().next().count(), window.getStart(), window.getEnd() + 1)));
  }

  private static <T, R> DataStream<R> addTotals(
      DataStream<T> records,
      LocalTotals<T> localTotals,
      WindowAssigner<Object, TimeWindow> windows,
      TypeInformation<R> resultType,
      WindowFunction<Totals, R, Long, TimeWindow> function) {
    return records
        .transform("local-totals", RecordTypes.TOTALS, localTotals)
        .keyBy(Totals::key, Types.LONG)
        .window(windows)
        .reduce(Totals::addTotals, function, resultType);
  }

  /** A constant key instead of windowAll keeps the parallelism, so that the sink stays chained. */
  private static <T> DataStream<T> findHighest(
      DataStream<T> records, Duration windowSize, LocalMaximum.Order<T> order) {
    return records
        .transform("local-maximum", records.getType(), new LocalMaximum<>(windowSize.toMillis(), order))
        .keyBy(record -> 0, Types.INT)
        .window(TumblingEventTimeWindows.of(windowSize))
        .reduce((left, right) -> order.compare(left, right) > 0 ? left : right);
  }
}
