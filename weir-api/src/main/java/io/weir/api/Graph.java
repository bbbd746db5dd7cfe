package io.weir.api;

import io.weir.api.connector.Source;
import io.weir.api.graph.Input;
import io.weir.api.graph.LogicalGraph;
import io.weir.api.graph.MetricValue;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.graph.RegionDeclaration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects a job's operators.
 *
 * <p>Sources, keyed operators and sinks take an id of 1 to 64 letters, digits, dots, underscores
 * and hyphens. It is unique in the job and identifies the operator's state across upgrades.
 */
public final class Graph {
  private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Pattern REGION_PATTERN = Pattern.compile("[a-z][a-z0-9_-]{0,31}");
  private static final Pattern METRIC_PATTERN = Pattern.compile("[a-z][a-z0-9_]{0,63}");
  private static final int MAX_METRIC_COUNT = 100;

  private final Map<String, Supplier<MetricValue>> metricsByName = new TreeMap<>();
  private final List<Node> nodes = new ArrayList<>();
  private final Set<String> ids = new HashSet<>();
  private final Map<String, Integer> parallelismById = new TreeMap<>();
  private final Map<String, Map<String, String>> stateSettingsById = new TreeMap<>();
  private BiFunction<String, Operation, Operation> interceptor = (_, operation) -> operation;
  private final List<Region> regions = new ArrayList<>();
  private @Nullable String subgraphTransport;
  private @Nullable Duration checkpointInterval;

  /** Reads a {@code source} that feeds no window, join, timer or state with a time to live. */
  public <T> SourceStream<T> readFrom(String id, Source<T> source) {
    return readFrom(id, source, EventTime.createUndeclared());
  }

  /** Reads {@code source}, with timestamps and lateness as {@code eventTime} defines them. */
  public <T> SourceStream<T> readFrom(String id, Source<T> source, EventTime<T> eventTime) {
    Node node = addOperator(id, new Operation.Read<>(source, eventTime), List.of());
    return new SourceStream<>(this, node, source.getRecordType());
  }

  /**
   * Uses {@code transport} for the edges into the operators that {@code subgraph} declares, and
   * returns its result.
   */
  public <R> R withTransport(String transport, Supplier<R> subgraph) {
    String outerTransport = subgraphTransport;
    subgraphTransport = transport;
    try {
      return subgraph.get();
    } finally {
      subgraphTransport = outerTransport;
    }
  }

  /**
   * Fixes the task count of the source or keyed operator {@code id}, which is otherwise derived
   * from the cluster.
   */
  public void setParallelism(String id, int parallelism) {
    if (!ids.contains(id) || parallelism < 1) {
      throw new IllegalArgumentException(
          "cannot set parallelism=%d for id=%s: it must be at least 1, and the id one of %s"
              .formatted(parallelism, id, new TreeSet<>(ids)));
    }
    parallelismById.put(id, parallelism);
  }

  /**
   * Declares that the meaning of the state of the operator {@code id} depends on a setting, such as
   * a unit or the number of namespaces. An update, or a submission from a savepoint, with another
   * {@code value} is refused. Messages show the value.
   */
  public void declareStateSetting(String id, String name, String value) {
    if (!ids.contains(id)) {
      throw new IllegalArgumentException(
          "id=%s of setting %s is not one of %s".formatted(id, name, new TreeSet<>(ids)));
    }
    stateSettingsById.computeIfAbsent(id, _ -> new TreeMap<>()).put(name, value);
  }

  /**
   * Declares a counter for the job's functions, which the cluster sums over all tasks. It is not
   * state: it counts a record again after a rollback.
   *
   * @param name up to 64 lowercase letters, digits and underscores; unique among the job's metrics
   */
  public Counter createCounter(String name) {
    var counter = new Counter(name);
    addMetric(name, counter::readValue);
    return counter;
  }

  /** Like {@link #createCounter}, for a histogram with up to 32 increasing {@code upperBounds}. */
  public Histogram createHistogram(String name, double... upperBounds) {
    var histogram = new Histogram(name, upperBounds);
    addMetric(name, histogram::readValue);
    return histogram;
  }

  /** Sets the shortest time between checkpoints. A longer one costs less and delays output. */
  public void setCheckpointInterval(Duration interval) {
    checkpointInterval = checkInterval(interval);
  }

  /**
   * Puts sinks into a region of their own, so that their output waits for no checkpoint of the
   * other sinks' state. The region reads the sources again, and runs the functions before the sinks
   * a second time if other sinks need them too. Such shared operators must be sources without an
   * idle timeout, stateless operators or temporal joins. At least one sink must stay in the main
   * region.
   */
  public Region addRegion(String name, String... sinkIds) {
    if (!REGION_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "region name=\"" + name + "\" does not match " + REGION_PATTERN);
    }
    if (name.equals(RegionDeclaration.MAIN)
        || listRegions().stream().anyMatch(region -> region.name().equals(name))) {
      throw new IllegalArgumentException("region name=" + name + " is in use");
    }
    var freeSinkIds = new TreeSet<String>();
    nodes.stream()
        .filter(node -> node.operation() instanceof Operation.Write)
        .forEach(node -> freeSinkIds.add(node.name()));
    listRegions().forEach(region -> freeSinkIds.removeAll(region.sinkIds()));
    if (sinkIds.length == 0 || !freeSinkIds.containsAll(List.of(sinkIds))) {
      throw new IllegalArgumentException(
          "sinkIds=%s of region %s must be some of the sinks %s, which have no region yet"
              .formatted(List.of(sinkIds), name, freeSinkIds));
    }
    regions.add(new Region(name, List.of(sinkIds)));
    return regions.getLast();
  }

  /**
   * Passes each later source, keyed operator and sink, with its id, through {@code interceptor}.
   * The job test driver replaces connectors with it; jobs do not call it.
   */
  public void setOperationInterceptor(BiFunction<String, Operation, Operation> interceptor) {
    this.interceptor = interceptor;
  }

  /** Returns what has been declared, for the runtime. */
  public LogicalGraph toLogicalGraph() {
    return new LogicalGraph(
        nodes.stream().map(this::adaptSource).toList(),
        Map.copyOf(parallelismById),
        Map.copyOf(stateSettingsById),
        checkpointInterval,
        listRegions(),
        List.copyOf(metricsByName.values()));
  }

  private void addMetric(String name, Supplier<MetricValue> reader) {
    if (!METRIC_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "metric name=\"" + name + "\" does not match " + METRIC_PATTERN);
    }
    if (metricsByName.size() == MAX_METRIC_COUNT) {
      throw new IllegalArgumentException(
          "metric name=" + name + " exceeds the limit of " + MAX_METRIC_COUNT + " metrics");
    }
    if (metricsByName.putIfAbsent(name, reader) != null) {
      throw new IllegalArgumentException("metric name=" + name + " is used twice");
    }
  }

  private Node adaptSource(Node node) {
    return node.operation() instanceof Operation.Read<?> read
        ? new Node(
            node.index(),
            node.name(),
            adaptRead(read, node.index()),
            node.inputs(),
            node.transport())
        : node;
  }

  private <T> Operation adaptRead(Operation.Read<T> read, int nodeIndex) {
    var others = new ArrayList<Source<?>>();
    for (Node other : nodes) {
      if (other.index() != nodeIndex && other.operation() instanceof Operation.Read<?> otherRead) {
        others.add(otherRead.source());
      }
    }
    return new Operation.Read<>(read.source().withOtherSources(others), read.eventTime());
  }

  static Duration checkInterval(Duration interval) {
    if (interval.toMillis() < 1) {
      throw new IllegalArgumentException("checkpoint interval=" + interval + " is below 1 ms");
    }
    return interval;
  }

  Node addOperator(String id, Operation operation, List<Input> inputs) {
    if (!ID_PATTERN.matcher(id).matches()) {
      throw new IllegalArgumentException("operator id=\"" + id + "\" does not match " + ID_PATTERN);
    }
    if (!ids.add(id)) {
      throw new IllegalArgumentException("operator id=" + id + " is used twice");
    }
    return addNode(id, interceptor.apply(id, operation), inputs);
  }

  Node addNode(String name, Operation operation, List<Input> inputs) {
    var node = new Node(nodes.size(), name, operation, inputs, subgraphTransport);
    nodes.add(node);
    return node;
  }

  private List<RegionDeclaration> listRegions() {
    return regions.stream().map(Region::toDeclaration).toList();
  }
}
