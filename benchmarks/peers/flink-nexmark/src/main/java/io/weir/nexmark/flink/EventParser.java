package io.weir.nexmark.flink;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import io.weir.nexmark.model.Bid;
import io.weir.nexmark.model.Event;
import java.io.IOException;
import java.util.Arrays;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;

/** Jackson's streaming parser on its fastest path, which requires the generator's field order. */
final class EventParser extends AbstractDeserializationSchema<Event> {
  private static final long serialVersionUID = 1;
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final SerializedString[] EVENT = listNames("person auction bid");
  private static final SerializedString[] PERSON =
      listNames("id name email_address credit_card city state date_time extra");
  private static final SerializedString[] AUCTION =
      listNames("id item_name description initial_bid reserve date_time expires seller category extra");
  private static final SerializedString[] BID = listNames("auction bidder price date_time extra");

  EventParser() {
    super(RecordTypes.defineChainedType(Event.class));
  }

  @Override
  public Event deserialize(byte[] value) throws IOException {
    try (JsonParser parser = FACTORY.createParser(value)) {
      parser.nextToken();
      // Nothing but nulls follows the one object.
      if (readField(parser, EVENT[0]) == JsonToken.START_OBJECT) {
        return new Event(readPerson(parser), null, null);
      }
      if (readField(parser, EVENT[1]) == JsonToken.START_OBJECT) {
        return new Event(null, readAuction(parser), null);
      }
      readField(parser, EVENT[2]);
      return new Event(null, null, readBid(parser));
    }
  }

  private static Event.Person readPerson(JsonParser parser) throws IOException {
    return new Event.Person(
        readLong(parser, PERSON[0]), readText(parser, PERSON[1]), readText(parser, PERSON[2]), readText(parser, PERSON[3]),
        readText(parser, PERSON[4]), readText(parser, PERSON[5]), readLong(parser, PERSON[6]), readText(parser, PERSON[7]));
  }

  private static Event.Auction readAuction(JsonParser parser) throws IOException {
    return new Event.Auction(
        readLong(parser, AUCTION[0]), readText(parser, AUCTION[1]), readText(parser, AUCTION[2]), readLong(parser, AUCTION[3]),
        readLong(parser, AUCTION[4]), readLong(parser, AUCTION[5]), readLong(parser, AUCTION[6]), readLong(parser, AUCTION[7]),
        readLong(parser, AUCTION[8]), readText(parser, AUCTION[9]));
  }

  private static Bid readBid(JsonParser parser) throws IOException {
    return new Bid(
        readLong(parser, BID[0]), readLong(parser, BID[1]), readLong(parser, BID[2]), readLong(parser, BID[3]), readText(parser, BID[4]));
  }

  private static long readLong(JsonParser parser, SerializedString name) throws IOException {
    readField(parser, name);
    return parser.getLongValue();
  }

  private static String readText(JsonParser parser, SerializedString name) throws IOException {
    readField(parser, name);
    return parser.getText();
  }

  private static JsonToken readField(JsonParser parser, SerializedString name) throws IOException {
    if (!parser.nextFieldName(name)) {
      throw new IOException("expected field=" + name + " at " + parser.currentLocation());
    }
    return parser.nextToken();
  }

  private static SerializedString[] listNames(String names) {
    return Arrays.stream(names.split(" ")).map(SerializedString::new).toArray(SerializedString[]::new);
  }
}
