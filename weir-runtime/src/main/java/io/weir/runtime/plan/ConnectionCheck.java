package io.weir.runtime.plan;

import io.weir.api.graph.Operation;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.util.Map;

/** Connects to the servers of a region's sources, sinks and log transports. */
public final class ConnectionCheck {
  private ConnectionCheck() {}

  /** Throws the first failure. May block. */
  public static void checkRegion(
      PhysicalGraph graph, JobSpec job, Map<String, LogTransportProvider> logTransports)
      throws IOException {
    for (PhysicalGraph.Vertex vertex : graph.getVertices()) {
      if (vertex.head().operation() instanceof Operation.Read<?> read) {
        read.source().checkConnection();
      } else if (vertex.head().operation() instanceof Operation.Write<?> write) {
        write.sink().checkConnection();
      }
    }
    var transports = TransportChoice.createForJob(job, graph.listRegionGraphs());
    for (String name :
        graph.getEdges().stream().map(transports::chooseTransport).distinct().toList()) {
      LogTransportProvider provider = logTransports.get(name);
      if (provider != null) {
        provider.checkConnection(job.parameters());
      }
    }
  }
}
