package io.weir.nexmark.flink;

import io.weir.nexmark.model.Projections.Listing;
import io.weir.nexmark.model.Projections.Seller;
import io.weir.nexmark.model.Result;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/** Joins auctions with their sellers, without a time bound. */
final class SellerJoin extends KeyedCoProcessFunction<Long, Seller, Listing, Result> {
  private static final long serialVersionUID = 1;

  private transient ValueState<Seller> sellerState;
  private transient ListState<Long> earlyAuctions;

  @Override
  public void open(OpenContext context) {
    sellerState =
        getRuntimeContext().getState(new ValueStateDescriptor<>("seller", RecordTypes.SELLER));
    earlyAuctions =
        getRuntimeContext().getListState(new ListStateDescriptor<>("early-auctions", Types.LONG));
  }

  @Override
  public void processElement1(Seller seller, Context context, Collector<Result> output)
      throws Exception {
    sellerState.update(seller);
    for (long auction : earlyAuctions.get()) {
      output.collect(seller.joinAuction(auction));
    }
    earlyAuctions.clear();
  }

  @Override
  public void processElement2(Listing listing, Context context, Collector<Result> output)
      throws Exception {
    Seller seller = sellerState.value();
    if (seller == null) {
      earlyAuctions.add(listing.auction());
    } else {
      output.collect(seller.joinAuction(listing.auction()));
    }
  }
}
