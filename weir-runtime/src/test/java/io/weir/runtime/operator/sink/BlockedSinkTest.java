package io.weir.runtime.operator.sink;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class BlockedSinkTest {
  @Test
  void reportsACallWhileItBlocks() {
    var nanos = new AtomicLong();
    var actions = new ArrayDeque<Runnable>();
    var operator = new AtomicReference<SinkOperator>();
    var causes = new ArrayList<String>();
    InvocationHandler getTime = (_, _, _) -> nanos.get();
    InvocationHandler addAction = (_, _, arguments) -> actions.add((Runnable) arguments[0]);
    InvocationHandler openSlowly =
        (_, _, _) -> {
          for (int count = 0; count < 2; count++) {
            nanos.addAndGet(TimeUnit.SECONDS.toNanos(4));
            causes.add(String.valueOf(operator.get().getStallCause()));
          }
          return createStub(SinkWriter.class, Map.of("getPublishedSequence", 0L));
        };
    operator.set(
        new SinkOperator(
            TestTasks.createContext(
                new RestoredState(List.of(), false),
                createStub(JobStorage.class, Map.of()),
                createStub(
                    Scheduler.class, Map.of("getNanoTime", getTime, "executeBlocking", addAction)),
                1024),
            createStub(Sink.class, Map.of("claimShard", openSlowly)),
            false));

    while (!actions.isEmpty()) {
      actions.remove().run();
    }

    assertThat(causes.getFirst()).isEqualTo("null");
    assertThat(causes.getLast()).contains("waited 8 s for its destination");
    assertThat(operator.get().getStallCause()).isNull();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void leavesOtherSinksTheirBudgetWhileACallBlocks() {
    var budget = new LargeValueBudget(1 << 28);
    var actions = new ArrayDeque<Runnable>();
    var finishedSinkIds = new ArrayList<String>();
    Runnable reserveBudget = () -> LargeValueBudget.reserveBytes(Integer.MAX_VALUE);
    InvocationHandler addAction = (_, _, arguments) -> actions.add((Runnable) arguments[0]);
    InvocationHandler awaitOtherActions =
        (_, _, _) -> {
          reserveBudget.run();
          Runnable otherAction =
              () -> {
                reserveBudget.run();
                LargeValueBudget.runSinkCall("other", reserveBudget);
                finishedSinkIds.add("other");
              };
          Thread.ofPlatform().daemon().start(() -> budget.runAction(otherAction)).join();
          return createStub(SinkWriter.class, Map.of("getPublishedSequence", 0L));
        };
    var _ =
        new SinkOperator(
            TestTasks.createContext(
                new RestoredState(List.of(), false),
                createStub(JobStorage.class, Map.of()),
                createStub(
                    Scheduler.class, Map.of("getNanoTime", 0L, "executeBlocking", addAction)),
                1024),
            createStub(Sink.class, Map.of("claimShard", awaitOtherActions)),
            false);

    while (!actions.isEmpty()) {
      budget.runAction(actions.remove());
    }

    assertThat(finishedSinkIds).containsExactly("other");
  }
}
