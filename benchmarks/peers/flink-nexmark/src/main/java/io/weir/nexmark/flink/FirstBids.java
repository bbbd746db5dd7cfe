package io.weir.nexmark.flink;

import io.weir.nexmark.model.Metering;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.model.Result.AuctionBidder;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Emits each bidder of an auction once. Flink's time to live counts processing time. */
final class FirstBids extends KeyedProcessFunction<Long, AuctionBidder, Result> {
  private static final long serialVersionUID = 1;

  private final boolean expires;
  private transient MapState<Long, Boolean> bidders;

  FirstBids(boolean expires) {
    this.expires = expires;
  }

  @Override
  public void open(OpenContext context) {
    var descriptor = new MapStateDescriptor<>("bidders", Types.LONG, Types.BOOLEAN);
    if (expires) {
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Metering.TIME_TO_LIVE).build());
    }
    bidders = getRuntimeContext().getMapState(descriptor);
  }

  @Override
  public void processElement(AuctionBidder pair, Context context, Collector<Result> output) throws Exception {
    if (bidders.get(pair.bidder()) == null) {
      bidders.put(pair.bidder(), true);
      output.collect(pair);
    }
  }
}
