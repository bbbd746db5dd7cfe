package io.weir.flowcheck.job;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;

/** Runs the workload that its parameters name. */
public final class FlowJob implements Job {
  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Workload.fromParameters(parameters).buildGraph(graph);
  }
}
