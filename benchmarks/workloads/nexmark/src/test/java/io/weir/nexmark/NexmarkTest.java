package io.weir.nexmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.weir.nexmark.job.NexmarkJob;
import io.weir.nexmark.model.Bid;
import io.weir.nexmark.model.Digest;
import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Generator;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.tool.Reference;
import io.weir.testing.job.JobTestDriver;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class NexmarkTest {
  private static final int EVENT_COUNT = 100_000;

  @Test
  void generatesTheStandardProportionsAndSkew() {
    List<Event> events = LongStream.range(0, EVENT_COUNT).mapToObj(Generator::createEvent).toList();
    List<Bid> bids = events.stream().map(Event::bid).filter(Objects::nonNull).toList();
    List<Event.Auction> auctions =
        events.stream().map(Event::auction).filter(Objects::nonNull).toList();
    assertThat(bids).hasSize(EVENT_COUNT / 50 * 46);
    assertThat(auctions).hasSize(EVENT_COUNT / 50 * 3);
    assertFraction(bids.stream().filter(bid -> bid.auction() % 100 == 0).count(), bids.size(), 0.5);
    assertFraction(bids.stream().filter(bid -> bid.bidder() % 100 == 1).count(), bids.size(), 0.75);
    assertFraction(
        auctions.stream().filter(auction -> auction.seller() % 100 == 0).count(),
        auctions.size(),
        0.75);
  }

  /** Whole partitions arrive one after the other, so most bids precede their auctions. */
  @ParameterizedTest
  @EnumSource
  void matchesTheReference(Query query) {
    Map<String, String> parameters = Map.of("query", query.name(), "output-directory", "unused");
    var digest = new Digest();
    try (var driver =
        new JobTestDriver(
            new NexmarkJob(), parameters, Map.of("events", Generator.PARTITION_COUNT))) {
      for (int partition = 0; partition < Generator.PARTITION_COUNT; partition++) {
        for (long offset = 0; offset < Generator.computeEndOffset(EVENT_COUNT); offset++) {
          driver.pipeInputAt("events", partition, 0, Generator.createEvent(partition, offset));
        }
      }
      driver.finishInput();
      List<Result> results = driver.readOutput("results", Result.class);
      assertThat(results).isNotEmpty();
      results.forEach(digest::addResult);
    }
    assertThat(digest).hasToString(Reference.computeDigest(query, EVENT_COUNT).toString());
  }

  private static void assertFraction(long count, long totalCount, double expected) {
    assertThat((double) count / totalCount).isCloseTo(expected, within(0.02));
  }
}
