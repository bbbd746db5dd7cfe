package io.weir.nexmark.flink;

import io.weir.nexmark.model.Projections.Offer;
import io.weir.nexmark.model.Projections.OpenAuction;
import io.weir.nexmark.model.Projections.Sale;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/** Emits each auction's highest valid bid when the auction expires, as Weir's job does. */
final class WinningBids extends KeyedCoProcessFunction<Long, OpenAuction, Offer, Sale> {
  private static final long serialVersionUID = 1;

  private transient ValueState<OpenAuction> auctionState;
  private transient MapState<Long, Long> earlyPrices;

  @Override
  public void open(OpenContext context) {
    auctionState =
        getRuntimeContext().getState(new ValueStateDescriptor<>("auction", RecordTypes.OPEN_AUCTION));
    earlyPrices =
        getRuntimeContext().getMapState(new MapStateDescriptor<>("early-prices", Types.LONG, Types.LONG));
  }

  @Override
  public void processElement1(OpenAuction opened, Context context, Collector<Sale> output)
      throws Exception {
    OpenAuction auction = opened;
    for (Map.Entry<Long, Long> price : earlyPrices.entries()) {
      auction = auction.addBid(price.getKey(), price.getValue());
    }
    earlyPrices.clear();
    auctionState.update(auction);
    context.timerService().registerEventTimeTimer(auction.expires());
  }

  @Override
  public void processElement2(Offer offer, Context context, Collector<Sale> output)
      throws Exception {
    Long timestamp = context.timestamp();
    OpenAuction auction = auctionState.value();
    if (auction != null) {
      if (auction.isBetterBid(timestamp, offer.price())) {
        auctionState.update(auction.addBid(timestamp, offer.price()));
      }
      return;
    }
    Long bestPrice = earlyPrices.get(timestamp);
    if (bestPrice == null) {
      context.timerService().registerEventTimeTimer(timestamp);
    }
    if (bestPrice == null || offer.price() > bestPrice) {
      earlyPrices.put(timestamp, offer.price());
    }
  }

  @Override
  public void onTimer(long timestamp, OnTimerContext context, Collector<Sale> output)
      throws Exception {
    OpenAuction auction = auctionState.value();
    if (auction == null) {
      earlyPrices.remove(timestamp);
    } else if (auction.expires() == timestamp) {
      auctionState.clear();
      if (auction.bestPrice() > 0) {
        output.collect(new Sale(auction.category(), auction.bestPrice()));
      }
    }
  }
}
