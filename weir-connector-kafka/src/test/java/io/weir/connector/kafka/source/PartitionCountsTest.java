package io.weir.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.connector.kafka.source.PartitionCounts.View;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

/** The first response comes from a broker with stale metadata. */
final class PartitionCountsTest {
  private static final Node STALE = new Node(1, "127.0.0.1", 1);
  private static final Node SECOND = new Node(2, "127.0.0.1", 2);
  private static final Node THIRD = new Node(3, "127.0.0.1", 3);
  private static final Set<Node> ALL = Set.of(STALE, SECOND, THIRD);

  @Test
  void findsAPartitionOnABrokerThatTheFirstResponseOmits() throws IOException {
    assertThat(
            findCount(
                new View(1, Set.of(STALE, SECOND)),
                Map.of(SECOND, new View(1, ALL), THIRD, new View(2, ALL))))
        .isEqualTo(2);
  }

  @Test
  void waitsForAnUnreachableBrokerUntilItIsFenced() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> findCount(new View(1, ALL), Map.of(SECOND, new View(1, ALL))))
        .withMessageContaining("broker=" + THIRD);
    assertThat(findCount(new View(1, ALL), Map.of(SECOND, new View(2, Set.of(SECOND)))))
        .isEqualTo(2);
  }

  private static int findCount(View first, Map<Node, View> others) throws IOException {
    return PartitionCounts.findMaxCount(
        first,
        brokers -> {
          var views = new HashMap<>(others);
          views.put(STALE, first);
          views.keySet().retainAll(brokers);
          return views;
        });
  }
}
