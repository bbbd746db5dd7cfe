package io.weir.nexmark.job;

import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.nexmark.model.Projections.AuctionUpdate;
import io.weir.nexmark.model.Projections.Offer;
import io.weir.nexmark.model.Projections.OpenAuction;
import io.weir.nexmark.model.Projections.Sale;
import java.util.Map;

/** Emits each auction's highest valid bid when the auction expires. */
final class WinningBids implements ProcessFunction<Long, AuctionUpdate, Sale> {
  static final ValueSpec<OpenAuction> AUCTION = new ValueSpec<>("auction", OpenAuction.class);

  /** The highest price of each millisecond, among the bids that arrived without an open auction. */
  static final MapSpec<Long, Long> EARLY_PRICES =
      new MapSpec<>("early-prices", Long.class, Long.class);

  @Override
  public void processRecord(AuctionUpdate update, ProcessContext<Long, Sale> context) {
    switch (update) {
      case OpenAuction auction -> openAuction(auction, context);
      case Offer offer -> addBid(context.getTimestamp(), offer.price(), context);
    }
  }

  @Override
  public void handleTimer(long timestamp, ProcessContext<Long, Sale> context) {
    ValueState<OpenAuction> state = context.getState(AUCTION);
    OpenAuction auction = state.get();
    if (auction == null) {
      context.getState(EARLY_PRICES).remove(timestamp);
    } else if (auction.expires() == timestamp) {
      state.clear();
      if (auction.bestPrice() > 0) {
        context.emit(new Sale(auction.category(), auction.bestPrice()));
      }
    }
  }

  private static void openAuction(OpenAuction opened, ProcessContext<Long, Sale> context) {
    MapState<Long, Long> earlyPrices = context.getState(EARLY_PRICES);
    OpenAuction auction = opened;
    for (Map.Entry<Long, Long> price : earlyPrices.toMap().entrySet()) {
      auction = auction.addBid(price.getKey(), price.getValue());
    }
    earlyPrices.clear();
    context.getState(AUCTION).set(auction);
    context.registerTimer(auction.expires());
  }

  private static void addBid(long timestamp, long price, ProcessContext<Long, Sale> context) {
    ValueState<OpenAuction> state = context.getState(AUCTION);
    OpenAuction auction = state.get();
    if (auction != null) {
      if (auction.isBetterBid(timestamp, price)) {
        state.set(auction.addBid(timestamp, price));
      }
      return;
    }
    MapState<Long, Long> earlyPrices = context.getState(EARLY_PRICES);
    Long bestPrice = earlyPrices.get(timestamp);
    if (bestPrice == null) {
      context.registerTimer(timestamp);
    }
    if (bestPrice == null || price > bestPrice) {
      earlyPrices.put(timestamp, price);
    }
  }
}
