package io.weir.nexmark.job;

import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.api.state.ValueSpec;
import io.weir.nexmark.model.Projections.Listing;
import io.weir.nexmark.model.Projections.Seller;
import io.weir.nexmark.model.Projections.SellerUpdate;
import io.weir.nexmark.model.Result.LocalItem;

/** Joins auctions with their sellers, without a time bound. */
final class SellerJoin implements ProcessFunction<Long, SellerUpdate, LocalItem> {
  static final ValueSpec<Seller> SELLER = new ValueSpec<>("seller", Seller.class);
  static final ListSpec<Long> EARLY_AUCTIONS = new ListSpec<>("early-auctions", Long.class);

  @Override
  public void processRecord(SellerUpdate update, ProcessContext<Long, LocalItem> context) {
    switch (update) {
      case Seller seller -> {
        context.getState(SELLER).set(seller);
        ListState<Long> earlyAuctions = context.getState(EARLY_AUCTIONS);
        earlyAuctions.get().forEach(auction -> context.emit(seller.joinAuction(auction)));
        earlyAuctions.clear();
      }
      case Listing listing -> {
        Seller seller = context.getState(SELLER).get();
        if (seller == null) {
          context.getState(EARLY_AUCTIONS).add(listing.auction());
        } else {
          context.emit(seller.joinAuction(listing.auction()));
        }
      }
    }
  }
}
