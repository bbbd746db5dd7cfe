package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class NamePrefixesTest {
  @Test
  void matchesEachNameWithExactlyOnePrefix() {
    var random = new Random(1);
    for (int maxCount = 1; maxCount < 100; maxCount++) {
      List<String> names =
          random.ints(500, 0, 30_000).mapToObj(index -> "files/p" + index).toList();
      var prefixes = new NamePrefixes(maxCount);
      names.forEach(prefixes::addName);

      assertThat(prefixes.listPrefixes()).hasSizeBetween(1, maxCount);
      for (String name : names) {
        assertThat(prefixes.listPrefixes().stream().filter(name::startsWith)).hasSize(1);
      }
    }
  }

  @Test
  void keepsTheLongestPrefixesThatFit() {
    var prefixes = new NamePrefixes(3);
    List.of("files/p100", "files/p101", "files/p110", "files/p200").forEach(prefixes::addName);
    assertThat(prefixes.listPrefixes()).containsExactly("files/p10", "files/p11", "files/p20");
  }
}
