package gridcheck.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import gridcheck.job.JobParameters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DispatchStateTest {
  private final DispatchState state = new DispatchState(new JobParameters(10, 3, 1, 1, 1));

  @Test
  void ranksTheFeedersOfTheNewestCompleteWindow() {
    state.setExpectedResultCount(0, 2);
    addWindow(0, "old", "m0", 999L);
    addWindow(10, "a", "m1", 500L);
    addWindow(10, "a", "m2", 100L);
    addWindow(20, "incomplete", "m1", 999L);
    addWindow(10, "b", "m3", 400L);
    addWindow(10, "unscored", "m5", null);
    assertThat(state.createSnapshot().feeders()).isEmpty();
    state.setExpectedResultCount(10, 4);
    addWindow(0, "late", "m4", 999L);
    assertThat(state.createSnapshot().windowStart()).isEqualTo(10);
    assertThat(state.createSnapshot().nextCloseMillis()).isEqualTo(33);
    assertThat(state.createSnapshot().feeders())
        .containsExactly(
            new DispatchState.Feeder("b", 1, 400, "m3", 400),
            new DispatchState.Feeder("a", 2, 600, "m1", 500));
  }

  /** Only each meter's results and each partition's readings keep their order. */
  @Test
  void ranksOnlyCompleteWindowsInAnyOrderOfArrival() {
    for (int seed = 0; seed < 50; seed++) {
      var random = new Random(seed);
      var parameters = new JobParameters(100, 20, 10, 1, 1);
      var dispatch = new DispatchState(parameters);
      var counter = new WindowResultCounter(parameters, 2, dispatch::setExpectedResultCount);
      var metersByStart = new TreeMap<Long, Set<String>>();
      var streams = new HashMap<String, Queue<Runnable>>();
      for (long time = 100; time < 1000; time += 10) {
        long logTime = time;
        long ts = logTime + random.nextInt(-30, 20);
        int partition = random.nextInt(2);
        String meter = "m" + random.nextInt(8);
        byte[] value =
            "{\"meter\":\"%s\",\"feeder\":\"f\",\"ts\":%d,\"power_w\":0,\"voltage_mv\":0}"
                .formatted(meter, ts)
                .getBytes(UTF_8);
        streams
            .computeIfAbsent("p" + partition, _ -> new ArrayDeque<>())
            .add(() -> counter.addRecord(partition, logTime, value));
        if (ts >= logTime - 20 && ts <= logTime + 10) {
          metersByStart.computeIfAbsent(ts / 100 * 100, _ -> new HashSet<>()).add(meter);
        }
      }
      metersByStart.forEach(
          (start, meters) ->
              meters.forEach(
                  meter ->
                      streams
                          .computeIfAbsent(meter, _ -> new ArrayDeque<>())
                          .add(() -> dispatch.addWindow(createResult(start, "f", meter, 1L)))));
      var pending = new ArrayList<>(streams.values());
      while (!pending.isEmpty()) {
        pending.get(random.nextInt(pending.size())).remove().run();
        pending.removeIf(Queue::isEmpty);
        DispatchState.Snapshot snapshot = dispatch.createSnapshot();
        for (DispatchState.Feeder feeder : snapshot.feeders()) {
          assertThat(feeder.meterCount())
              .as("seed=%d", seed)
              .isEqualTo(metersByStart.get(snapshot.windowStart()).size());
        }
      }
      counter.addRecord(0, 2000, "malformed".getBytes(UTF_8));
      counter.addRecord(1, 2000, null);
      assertThat(dispatch.createSnapshot().windowStart()).isEqualTo(metersByStart.lastKey());
    }
  }

  @Test
  void datesAnAlertFromTheFutureAtItsArrival() {
    long startMillis = System.currentTimeMillis();
    state.addAlert(JsonNodeFactory.instance.objectNode().put("ts", startMillis + 40_000));
    DispatchState.Snapshot snapshot = state.createSnapshot();
    assertThat(snapshot.newestReadingMillis()).isBetween(startMillis, snapshot.nowMillis());
  }

  private void addWindow(long start, String feeder, String meter, Long score) {
    state.addWindow(createResult(start, feeder, meter, score));
  }

  private static JsonNode createResult(long start, String feeder, String meter, Long score) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("start", start)
        .put("feeder", feeder)
        .put("meter", meter)
        .put("score", score);
  }
}
