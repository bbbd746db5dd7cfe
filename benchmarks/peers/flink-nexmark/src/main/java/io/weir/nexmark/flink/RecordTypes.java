package io.weir.nexmark.flink;

import io.weir.nexmark.model.Bid;
import io.weir.nexmark.model.Projections.Listing;
import io.weir.nexmark.model.Projections.Offer;
import io.weir.nexmark.model.Projections.OpenAuction;
import io.weir.nexmark.model.Projections.PersonName;
import io.weir.nexmark.model.Projections.Reserve;
import io.weir.nexmark.model.Projections.Seller;
import io.weir.nexmark.model.Result.AuctionBidder;
import io.weir.nexmark.model.Result.HotItem;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.serialization.SerializerConfig;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.typeutils.GenericTypeInfo;
import org.apache.flink.core.memory.DataOutputView;

/** The types that are shuffled or stored, with handwritten serializers. */
final class RecordTypes {
  private static final Map<String, TypeSerializer<?>> SERIALIZERS = new HashMap<>();

  static final TypeInformation<Bid> BID =
      defineType(
          Bid.class,
          (bid, output) -> {
            writeLongs(output, bid.auction(), bid.bidder());
            writeLongs(output, bid.price(), bid.dateTime());
            output.writeUTF(bid.extra());
          },
          input -> new Bid(input.readLong(), input.readLong(), input.readLong(), input.readLong(), input.readUTF()));

  static final TypeInformation<Seller> SELLER =
      defineType(
          Seller.class,
          (seller, output) -> {
            output.writeLong(seller.seller());
            output.writeUTF(seller.name());
            output.writeUTF(seller.city());
            output.writeUTF(seller.state());
          },
          input -> new Seller(input.readLong(), input.readUTF(), input.readUTF(), input.readUTF()));

  static final TypeInformation<Listing> LISTING =
      defineType(
          Listing.class,
          (listing, output) -> writeLongs(output, listing.seller(), listing.auction()),
          input -> new Listing(input.readLong(), input.readLong()));

  static final TypeInformation<OpenAuction> OPEN_AUCTION =
      defineType(
          OpenAuction.class,
          (auction, output) -> {
            writeLongs(output, auction.auction(), auction.category());
            writeLongs(output, auction.start(), auction.expires());
            output.writeLong(auction.bestPrice());
          },
          input -> new OpenAuction(input.readLong(), input.readLong(), input.readLong(), input.readLong(), input.readLong()));

  static final TypeInformation<Offer> OFFER =
      defineType(
          Offer.class,
          (offer, output) -> writeLongs(output, offer.auction(), offer.price()),
          input -> new Offer(input.readLong(), input.readLong()));

  static final TypeInformation<PersonName> PERSON_NAME =
      defineType(
          PersonName.class,
          (person, output) -> {
            output.writeLong(person.person());
            output.writeUTF(person.name());
          },
          input -> new PersonName(input.readLong(), input.readUTF()));

  static final TypeInformation<Reserve> RESERVE =
      defineType(
          Reserve.class,
          (reserve, output) -> writeLongs(output, reserve.seller(), reserve.reserve()),
          input -> new Reserve(input.readLong(), input.readLong()));

  static final TypeInformation<AuctionBidder> AUCTION_BIDDER =
      defineType(
          AuctionBidder.class,
          (pair, output) -> writeLongs(output, pair.auction(), pair.bidder()),
          input -> new AuctionBidder(input.readLong(), input.readLong()));

  static final TypeInformation<HotItem> HOT_ITEM =
      defineType(
          HotItem.class,
          (item, output) -> {
            writeLongs(output, item.windowStart(), item.auction());
            output.writeLong(item.bidCount());
          },
          input -> new HotItem(input.readLong(), input.readLong(), input.readLong()));

  static final TypeInformation<Totals> TOTALS =
      defineType(
          Totals.class,
          (totals, output) -> {
            writeLongs(output, totals.key(), totals.count());
            writeLongs(output, totals.sum(), totals.lastTimestamp());
          },
          input -> new Totals(input.readLong(), input.readLong(), input.readLong(), input.readLong()));

  /** Borrows the rest of the TypeInformation contract, and never creates a Kryo serializer. */
  private static final class RecordType<T> extends GenericTypeInfo<T> {
    private static final long serialVersionUID = 1;
    private final RecordSerializer<T> serializer;

    RecordType(RecordSerializer<T> serializer) {
      super(serializer.type);
      this.serializer = serializer;
    }

    @Override
    public TypeSerializer<T> createSerializer(SerializerConfig config) {
      return serializer;
    }
  }

  private RecordTypes() {}

  /** Returns a type that only passes between chained operators. Serializing it fails the job. */
  static <T> TypeInformation<T> defineChainedType(Class<T> type) {
    String message = "type=" + type.getName() + " must not leave an operator chain";
    return new RecordType<>(
        new RecordSerializer<>(
            type,
            (record, output) -> {
              throw new IOException(message);
            },
            input -> {
              throw new IOException(message);
            }));
  }

  @SuppressWarnings("unchecked")
  static <T> TypeSerializer<T> findSerializer(String className) {
    return (TypeSerializer<T>) SERIALIZERS.get(className);
  }

  private static <T> TypeInformation<T> defineType(
      Class<T> type, RecordSerializer.Writer<T> writer, RecordSerializer.Reader<T> reader) {
    var serializer = new RecordSerializer<>(type, writer, reader);
    SERIALIZERS.put(type.getName(), serializer);
    return new RecordType<>(serializer);
  }

  private static void writeLongs(DataOutputView output, long first, long second)
      throws IOException {
    output.writeLong(first);
    output.writeLong(second);
  }
}
