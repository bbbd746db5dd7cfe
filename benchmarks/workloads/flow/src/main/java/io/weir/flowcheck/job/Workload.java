package io.weir.flowcheck.job;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import java.nio.file.Path;
import java.util.List;

/** A graph over generated input, with a batch computation of its expected output. */
public sealed interface Workload permits JoinWorkload, SumWorkload {
  /** What one sink should have published, and what it has. */
  record Comparison(String sink, Digest expected, Digest actual) {}

  static Workload fromParameters(Parameters parameters) {
    var directory = new RunDirectory(Path.of(parameters.getString("directory")));
    long startMillis = Long.parseLong(parameters.getString("start-ms"));
    return parameters.getChoice("workload", "join", "sum").equals("join")
        ? new JoinWorkload(directory, startMillis, parameters)
        : new SumWorkload(directory, startMillis, parameters);
  }

  void buildGraph(Graph graph);

  /** Compares the output of a finished job with the batch computation. */
  List<Comparison> compareOutput();
}
