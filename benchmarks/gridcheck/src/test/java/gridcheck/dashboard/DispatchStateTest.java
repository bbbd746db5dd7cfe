package gridcheck.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import org.junit.jupiter.api.Test;

class DispatchStateTest {
  private final DispatchState state = new DispatchState(2);

  @Test
  void ranksTheFeedersOfTheNewestCompleteWindow() {
    addWindow(0, 0, "old", "m0", 999L);
    addWindow(0, 10, "a", "m1", 500L);
    addWindow(0, 10, "a", "m2", 100L);
    addWindow(0, 20, "incomplete", "m1", 999L);
    assertThat(state.createSnapshot().feeders()).isEmpty();
    addWindow(1, 10, "b", "m3", 400L);
    assertThat(state.createSnapshot().windowStart()).isZero();
    addWindow(1, 20, "unscored", "m5", null);
    addWindow(1, 0, "late", "m4", 999L);
    assertThat(state.createSnapshot().windowStart()).isEqualTo(10);
    assertThat(state.createSnapshot().feeders())
        .containsExactly(
            new DispatchState.Feeder("b", 1, 400, "m3", 400),
            new DispatchState.Feeder("a", 2, 600, "m1", 500));
  }

  @Test
  void datesAnAlertFromTheFutureAtItsArrival() {
    long startMillis = System.currentTimeMillis();
    state.addAlert(JsonNodeFactory.instance.objectNode().put("ts", startMillis + 40_000));
    DispatchState.Snapshot snapshot = state.createSnapshot();
    assertThat(snapshot.newestReadingMillis()).isBetween(startMillis, snapshot.nowMillis());
  }

  private void addWindow(int partition, long start, String feeder, String meter, Long score) {
    state.addWindow(
        partition,
        JsonNodeFactory.instance
            .objectNode()
            .put("start", start)
            .put("feeder", feeder)
            .put("meter", meter)
            .put("score", score));
  }
}
