package io.weir.testing.job;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;

/** Each record reaches the sink directly, and again after it has waited in a join. */
record HeldOutputJob(boolean keyed) implements Job {
  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    DataStream<String> records =
        graph.readFrom(
            "records", new InputLog(1).createSource(String.class), EventTime.ofLogTime());
    DataStream<String> versions =
        graph.readFrom(
            "versions", new InputLog(1).createSource(String.class), EventTime.ofLogTime());
    records
        .keyBy(String.class, value -> value)
        .<String, String>joinTemporal(
            "join",
            versions.keyBy(String.class, value -> value),
            String.class,
            (value, _, output) -> output.emit(value + " joined"))
        .union(records.map(String.class, value -> value + " direct"))
        .writeTo(
            "output",
            new JobTestDriverTest.UnreachableSink() {
              @Override
              public boolean isKeyed() {
                return keyed;
              }
            });
  }

  static void pipeRecords(JobTestDriver driver, int count) {
    for (int index = 0; index < count; index++) {
      driver.pipeInputAt("records", 0, 1000L + index, "r" + index);
    }
  }
}
