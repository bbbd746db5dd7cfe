package gridcheck.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import org.junit.jupiter.api.Test;

class DispatchStateTest {
  private final DispatchState state = new DispatchState();

  @Test
  void ranksTheFeedersOfTheNewestScoredWindow() {
    addWindow(0, "old", "m0", 999L);
    addWindow(10, "a", "m1", 500L);
    addWindow(10, "a", "m2", 100L);
    addWindow(10, "b", "m3", 400L);
    addWindow(0, "late", "m4", 999L);
    addWindow(20, "unscored", "m5", null);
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

  private void addWindow(long start, String feeder, String meter, Long score) {
    state.addWindow(
        JsonNodeFactory.instance
            .objectNode()
            .put("start", start)
            .put("feeder", feeder)
            .put("meter", meter)
            .put("score", score));
  }
}
