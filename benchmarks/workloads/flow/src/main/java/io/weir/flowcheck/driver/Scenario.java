package io.weir.flowcheck.driver;

import io.weir.flowcheck.job.RunDirectory.Flag;
import java.io.IOException;
import java.util.Locale;

/** The scenarios, with the cluster size and fault duration of their full-length runs. */
public enum Scenario {
  SLOW_TASK(4, 600),
  STOPPED_TASK(4, 120),
  STOPPED_SINK(4, 120),
  LARGE_RECORDS(4, 120),
  SILENT_READINGS(4, 600),
  SILENT_FEEDER_EVENTS(4, 600),
  BLOCKED_EDGE_TCP(2, 12),
  BLOCKED_EDGE_SHM(2, 12),
  SLEEPING_FUNCTION(2, 12),
  DELAYED_CHANNEL(2, 12),
  DELAYED_CHANNEL_UNKEYED(2, 12),
  CONNECTION_RESETS(4, 60),
  PLUGIN_TRANSPORT(2, 0),
  TRANSPORT_COST(1, 8);

  final int workerCount;
  final int faultSeconds;

  Scenario(int workerCount, int faultSeconds) {
    this.workerCount = workerCount;
    this.faultSeconds = faultSeconds;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public Report runScenario(Cluster cluster, Load load) throws IOException {
    var report = new Report(toString());
    var backpressure = new BackpressureScenarios(cluster, load, report);
    var isolation = new IsolationScenarios(cluster, load, report);
    var transports = new TransportScenarios(cluster, load, report);
    switch (this) {
      case SLOW_TASK -> backpressure.runSlowTask();
      case STOPPED_TASK -> backpressure.runStoppedTask();
      case STOPPED_SINK -> backpressure.runStoppedSink();
      case LARGE_RECORDS -> backpressure.runLargeRecords();
      case SILENT_READINGS -> backpressure.runSilentPartition("readings");
      case SILENT_FEEDER_EVENTS -> backpressure.runSilentPartition("feeder-events");
      case BLOCKED_EDGE_TCP -> isolation.runBlockedEdge("tcp", Flag.STOP_TASK);
      case BLOCKED_EDGE_SHM -> isolation.runBlockedEdge("shm", Flag.STOP_TASK);
      case SLEEPING_FUNCTION -> isolation.runBlockedEdge("shm", Flag.SLEEP_IN_CALLS);
      case DELAYED_CHANNEL -> isolation.runDelayedMerge();
      case DELAYED_CHANNEL_UNKEYED -> isolation.runDelayedChannel();
      case CONNECTION_RESETS -> transports.runConnectionResets();
      case TRANSPORT_COST -> transports.runCostComparison();
      case PLUGIN_TRANSPORT -> transports.runPluginTransport();
    }
    return report;
  }
}
