package io.weir.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class NameGroupTest {
  @Test
  void assignsEachNameToTheOnlyGroupWithItsPrefix() {
    List<String> names =
        new Random(1)
            .ints(2000, 0, 30_000)
            .distinct()
            .mapToObj(index -> "files/p" + index + "-0")
            .sorted()
            .toList();
    List<NameGroup> groups = new NameGroup("", names).divideGroup(100);
    assertThat(groups.stream().flatMap(group -> group.names().stream()).sorted().toList())
        .isEqualTo(names.stream().sorted().toList());
    for (NameGroup group : groups) {
      assertThat(group.names())
          .hasSizeBetween(1, 100)
          .isEqualTo(names.stream().filter(name -> name.startsWith(group.prefix())).toList());
    }
  }

  @Test
  void keepsAGroupWhosePrefixIsAName() {
    List<String> names = List.of("a", "ab", "ac");
    assertThat(new NameGroup("", names).divideGroup(1)).containsExactly(new NameGroup("a", names));
  }
}
