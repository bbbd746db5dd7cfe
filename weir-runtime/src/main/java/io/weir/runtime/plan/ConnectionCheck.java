package io.weir.runtime.plan;

import io.weir.api.connector.ServerIdProvider;
import io.weir.api.graph.Operation;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.SecretMask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects to the servers of a region's sources, sinks and log transports. */
public final class ConnectionCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionCheck.class);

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
    for (LogTransportProvider provider : listTransports(graph, job, logTransports)) {
      provider.checkConnection(job.parameters());
    }
  }

  /**
   * Returns the ids of the region's servers by address, with that of its checkpoint log. A server
   * that does not answer is omitted, since the planning has decided whether it must. May block.
   */
  public static Map<String, String> fetchServerIds(
      PhysicalGraph graph, JobSpec job, Map<String, LogTransportProvider> logTransports) {
    var providers = new ArrayList<ServerIdProvider>();
    for (PhysicalGraph.Vertex vertex : graph.getVertices()) {
      if (vertex.head().operation() instanceof Operation.Read<?> read
          && read.source() instanceof ServerIdProvider source) {
        providers.add(source);
      } else if (vertex.head().operation() instanceof Operation.Write<?> write
          && write.sink() instanceof ServerIdProvider sink) {
        providers.add(sink);
      }
    }
    var logs = new LinkedHashSet<>(listTransports(graph, job, logTransports));
    if (CheckpointLogs.isSelected(job)) {
      logs.add(CheckpointLogs.findProvider(logTransports.values(), job));
    }
    logs.forEach(log -> providers.add(() -> log.fetchServerIds(job.parameters())));
    var ids = new TreeMap<String, String>();
    for (ServerIdProvider provider : providers) {
      try {
        provider.fetchServerIds().forEach(ids::putIfAbsent);
      } catch (IOException exception) {
        LOGGER.warn(
            "job={} stores no id of a server until its next update: {}",
            job.name(),
            new SecretMask(job.parameters()).maskText(String.valueOf(exception.getMessage())));
      }
    }
    return ids;
  }

  private static List<LogTransportProvider> listTransports(
      PhysicalGraph graph, JobSpec job, Map<String, LogTransportProvider> logTransports) {
    var transports = TransportChoice.createForJob(job, graph.listRegionGraphs());
    return graph.getEdges().stream()
        .map(transports::chooseTransport)
        .distinct()
        .flatMap(name -> Stream.ofNullable(logTransports.get(name)))
        .toList();
  }
}
