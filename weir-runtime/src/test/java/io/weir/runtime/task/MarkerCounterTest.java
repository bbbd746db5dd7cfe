package io.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.channel.Marker;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class MarkerCounterTest {
  @Test
  void wakesForTheLastMarkerAndForEachThatRequiresEmptyChannels() {
    var counter = new MarkerCounter(2);
    long unlimited = Marker.UNLIMITED_ALIGNMENT;
    assertThat(
            LongStream.of(1, 1, unlimited, unlimited, 1, 1)
                .mapToObj(alignment -> counter.countMarker(new Marker(1, alignment, 0, 0))))
        .containsExactly(false, true, true, true, false, true);
  }
}
