package io.weir.cluster;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.graph.Operation;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import java.nio.file.Path;

/** {@link ReleaseJob} with a broadcast join, and with its sinks in a declared region. */
public final class RegionalReleaseJob implements Job {
  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setOperationInterceptor(
        (_, operation) ->
            operation instanceof Operation.TemporalJoin<?, ?, ?> join
                ? new Operation.TemporalJoin<>(join.function(), true)
                : operation);
    ReleaseJob.declareOperators(graph, parameters)
        .writeTo(
            "costs",
            FileSink.of(
                Path.of(parameters.getString("costs-directory")),
                FileFormat.ofJsonLines(ReleaseJob.Row.class, JsonNaming.SNAKE_CASE)));
    graph.addRegion("rows", "file", "kafka", "postgres");
  }
}
