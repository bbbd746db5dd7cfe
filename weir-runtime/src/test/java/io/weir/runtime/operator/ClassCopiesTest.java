package io.weir.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ClassCopiesTest {
  @Test
  void sharesCopyOnlyBetweenChainsOfEqualClasses() {
    var calls = new ArrayList<String>();
    Consumer<Object> first = value -> calls.add("first " + value);
    Consumer<Object> second = value -> calls.add("second " + value);

    Consumer<Object> chain = Stages.combineConsumers(List.of(first, second, first));
    chain.accept(1);

    assertThat(calls).containsExactly("first 1", "second 1", "first 1");
    assertThat(chain)
        .hasSameClassAs(Stages.combineConsumers(List.of(first, second, first)))
        .doesNotHaveSameClassAs(Stages.combineConsumers(List.of(second, first, first)));
  }
}
