package io.weir.api.graph;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A job's operators as the runtime receives them. Jobs do not use this package.
 *
 * @param nodes each after its inputs
 * @param metrics read the job's own metrics in this instance of the graph
 */
public record LogicalGraph(
    List<Node> nodes,
    Map<String, Integer> parallelismById,
    Map<String, Map<String, String>> stateSettingsById,
    @Nullable Duration checkpointInterval,
    List<RegionDeclaration> regions,
    List<Supplier<MetricValue>> metrics) {}
