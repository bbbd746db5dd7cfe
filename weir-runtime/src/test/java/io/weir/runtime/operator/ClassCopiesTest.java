package io.weir.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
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

  @Test
  void releasesTheClassLoaderOfAJob() throws InterruptedException {
    var collected = new ReferenceQueue<ClassLoader>();
    var reference = new WeakReference<>(runJobInOwnLoader(), collected);

    for (int round = 0; round < 20 && collected.remove(50) == null; round++) {
      System.gc();
    }

    assertThat(reference.get()).isNull();
  }

  /** Calls a class of the job both before and after a class that is never unloaded. */
  @SuppressWarnings("unchecked")
  private static ClassLoader runJobInOwnLoader() {
    var loader = new ClassLoader(ClassCopiesTest.class.getClassLoader()) {};
    var function =
        (Consumer<Object>)
            Proxy.newProxyInstance(loader, new Class<?>[] {Consumer.class}, (_, _, _) -> null);
    assertThat(function.getClass().getClassLoader()).isSameAs(loader);
    Consumer<Object> edge = _ -> {};
    Stages.combineConsumers(List.of(function, edge, function)).accept(1);
    Stages.combineConsumers(List.of(edge, function, edge)).accept(1);
    return loader;
  }
}
