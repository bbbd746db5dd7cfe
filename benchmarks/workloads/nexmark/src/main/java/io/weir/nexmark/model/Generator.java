package io.weir.nexmark.model;

import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes each event from its index, with the proportions, id ranges, skew and record sizes of the
 * Nexmark generator in Apache Beam. Events come in blocks of 1 person, 3 auctions and 46 bids,
 * which go to the partitions in turn. Strings come from pools, so that generating costs little.
 */
public final class Generator {
  public static final int BLOCK_SIZE = 50;
  public static final int PARTITION_COUNT = 8;
  public static final long FIRST_ID = 1000;
  public static final long START_MILLIS = 1_700_000_000_000L;
  public static final int EVENTS_PER_MILLISECOND = 1000;
  public static final int AUCTIONS_PER_BLOCK = 3;
  private static final int ACTIVE_PERSON_COUNT = 1000;
  private static final int OPEN_AUCTION_COUNT = 100;

  /** An id can refer to this many persons or auctions that have yet to appear. */
  private static final int ID_LEAD = 10;

  /** One id in this many is hot while it is the newest such id. */
  private static final int HOT_ID_INTERVAL = 100;

  /** Twice the time in which {@link #OPEN_AUCTION_COUNT} auctions appear. */
  private static final int MAX_AUCTION_MILLIS =
      2
          * Math.ceilDiv(
              OPEN_AUCTION_COUNT * BLOCK_SIZE, AUCTIONS_PER_BLOCK * EVENTS_PER_MILLISECOND);

  private static final int STRING_POOL_SIZE = 64;
  private static final Random POOL_RANDOM = new Random(1);
  private static final String[] NAMES =
      createPool(random -> createText(random, 5) + " " + createText(random, 7));
  private static final String[] EMAILS =
      createPool(random -> createText(random, 7) + "@" + createText(random, 5) + ".com");
  private static final String[] CARDS =
      createPool(random -> Long.toString(random.nextLong(1L << 60, 1L << 62)));
  private static final String[] ITEM_NAMES = createTextPool(12);
  private static final String[] DESCRIPTIONS = createTextPool(52);
  private static final String[] PERSON_EXTRAS = createTextPool(130);
  private static final String[] AUCTION_EXTRAS = createTextPool(388);
  private static final String[] BID_EXTRAS = createTextPool(68);
  private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
  private static final List<String> CITIES =
      List.of(
          "Phoenix",
          "Los Angeles",
          "San Francisco",
          "Boise",
          "Portland",
          "Bend",
          "Redmond",
          "Seattle",
          "Kent",
          "Cheyenne");

  /** The bounds of equally likely ranges of a log-uniform price from 1 to 1,000,000 dollars. */
  private static final int[] PRICE_BOUNDS =
      IntStream.rangeClosed(0, 256)
          .map(index -> (int) (100 * StrictMath.pow(10, 6.0 * index / 256)))
          .toArray();

  private Generator() {}

  /** Returns the offset at which every partition ends. */
  public static long computeEndOffset(long eventCount) {
    if (eventCount < 1 || eventCount % (BLOCK_SIZE * PARTITION_COUNT) != 0) {
      throw new IllegalArgumentException(
          "eventCount="
              + eventCount
              + " is not a positive multiple of "
              + BLOCK_SIZE * PARTITION_COUNT);
    }
    return eventCount / PARTITION_COUNT;
  }

  public static Event createEvent(int partition, long offset) {
    return createEventInBlock(
        offset / BLOCK_SIZE * PARTITION_COUNT + partition, (int) (offset % BLOCK_SIZE));
  }

  /** Returns the event at {@code index} of the whole stream, in which timestamps never decrease. */
  public static Event createEvent(long index) {
    return createEventInBlock(index / BLOCK_SIZE, (int) (index % BLOCK_SIZE));
  }

  private static Event createEventInBlock(long block, int position) {
    long index = block * BLOCK_SIZE + position;
    long timestamp = START_MILLIS + index / EVENTS_PER_MILLISECOND;
    long bits = Hashes.mixBits(index);
    if (position > AUCTIONS_PER_BLOCK) {
      return new Event(null, null, createBid(block, timestamp, bits));
    }
    return position == 0
        ? new Event(createPerson(block, timestamp, bits), null, null)
        : new Event(null, createAuction(block, position - 1, timestamp, bits), null);
  }

  private static Event.Person createPerson(long block, long timestamp, long bits) {
    return new Event.Person(
        FIRST_ID + block,
        selectString(NAMES, bits),
        selectString(EMAILS, bits >>> 6),
        selectString(CARDS, bits >>> 12),
        CITIES.get(scaleBits(bits >>> 32, CITIES.size())),
        STATES.get(scaleBits(bits >>> 48, STATES.size())),
        timestamp,
        selectString(PERSON_EXTRAS, bits >>> 18));
  }

  /** Three of four auctions have the hot seller. */
  private static Event.Auction createAuction(long block, int position, long timestamp, long bits) {
    long priceBits = Hashes.mixBits(bits);
    long initialBid = selectPrice(priceBits);
    return new Event.Auction(
        FIRST_ID + block * AUCTIONS_PER_BLOCK + position,
        selectString(ITEM_NAMES, bits >>> 2),
        selectString(DESCRIPTIONS, bits >>> 8),
        initialBid,
        initialBid + selectPrice(priceBits >>> 24),
        timestamp,
        timestamp + 1 + scaleBits(priceBits >>> 48, MAX_AUCTION_MILLIS),
        FIRST_ID
            + ((bits & 3) > 0
                ? findHotId(block)
                : selectId(block, ACTIVE_PERSON_COUNT, bits >>> 32)),
        10 + scaleBits(bits >>> 48, 5),
        selectString(AUCTION_EXTRAS, bits >>> 14));
  }

  /** One of two bids is for the hot auction, and three of four are by the hot bidder. */
  private static Bid createBid(long block, long timestamp, long bits) {
    long lastAuction = (block + 1) * AUCTIONS_PER_BLOCK - 1;
    long auction = selectId(lastAuction, OPEN_AUCTION_COUNT + 1, bits >>> 8);
    long bidder = selectId(block, ACTIVE_PERSON_COUNT, bits >>> 24);
    // Arithmetic instead of branches, whose mispredictions would dominate the cheapest queries.
    auction += (findHotId(lastAuction) - auction) * (bits & 1);
    bidder += (findHotId(block) + 1 - bidder) * ((bits >>> 1 | bits >>> 2) & 1);
    return new Bid(
        FIRST_ID + auction,
        FIRST_ID + bidder,
        selectPrice(bits >>> 40),
        timestamp,
        selectString(BID_EXTRAS, bits >>> 3));
  }

  private static long findHotId(long lastId) {
    return lastId / HOT_ID_INTERVAL * HOT_ID_INTERVAL;
  }

  /** Returns one of the newest {@code activeCount} ids, or of the next few. Uses 16 bits. */
  private static long selectId(long lastId, int activeCount, long bits) {
    int count = (int) Math.min(lastId + 1, activeCount);
    return lastId + 1 - count + scaleBits(bits, count + ID_LEAD);
  }

  /** Returns a price in cents. Uses 24 bits. */
  private static long selectPrice(long bits) {
    int range = (int) (bits >>> 16) & 0xFF;
    return PRICE_BOUNDS[range] + scaleBits(bits, PRICE_BOUNDS[range + 1] - PRICE_BOUNDS[range]);
  }

  /** Maps the lowest 16 bits to a number below {@code bound}. */
  private static int scaleBits(long bits, int bound) {
    return (int) ((bits & 0xFFFF) * bound >>> 16);
  }

  private static String selectString(String[] pool, long bits) {
    return pool[(int) bits & (STRING_POOL_SIZE - 1)];
  }

  private static String[] createTextPool(int averageLength) {
    return createPool(
        random ->
            createText(random, random.nextInt(averageLength * 4 / 5, averageLength * 6 / 5 + 1)));
  }

  private static String[] createPool(Function<Random, String> createString) {
    return Stream.generate(() -> createString.apply(POOL_RANDOM))
        .limit(STRING_POOL_SIZE)
        .toArray(String[]::new);
  }

  private static String createText(Random random, int length) {
    return new String(random.ints(length, 'a', 'z' + 1).toArray(), 0, length);
  }
}
