package io.weir.runtime.operator;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Retention;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.StreamProperties;
import io.weir.runtime.plan.VersionOrder;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Makes the stamps of restored records comparable after an update. The rules return the same array
 * if nothing changes.
 */
public final class RestoredStamps {
  private static final long LOG_TIME_TICK = 1;

  /** A record that arrives without a stamp has waited upstream of those that a sorter held. */
  private static final long OFFSET_TICK = 2;

  private RestoredStamps() {}

  /** Returns the function for the records that wait in {@code join}, or in an asynchronous map. */
  public static UnaryOperator<byte[]> selectJoinRule(
      Deployment deployment, PhysicalGraph graph, Node join) {
    if (!graph.receivesStamps(join)) {
      // After a later update, a record without a stamp would overtake an earlier one that kept its.
      return records -> Records.hasAnyStamp(records) ? Records.removeStamps(records) : records;
    }
    if (followsRemovedSorter(deployment, graph, join)) {
      return RestoredStamps::stampByLogTime;
    }
    boolean lacksUpdates =
        graph.getInputProperties(join, 0).updates() == StreamProperties.Updates.NONE;
    // Calls finish in any order, so the buffers behind them hold later offsets, also without
    // stamps.
    boolean followsCalls =
        Stream.concat(Stream.of(join), VersionOrder.listOperatorsBefore(join).stream())
            .anyMatch(node -> node.operation() instanceof Operation.MapAsync);
    return records -> replaceStamps(deployment, records, lacksUpdates && !followsCalls);
  }

  /** Returns the function for the records in the reorder buffer of {@code node}. */
  public static UnaryOperator<byte[]> selectBufferRule(
      Deployment deployment, PhysicalGraph graph, Node node) {
    return graph.receivesStamps(node)
            && VersionOrder.listOperatorsBefore(node).stream()
                .filter(PhysicalGraph::delaysRecords)
                .anyMatch(join -> followsRemovedSorter(deployment, graph, join))
        ? RestoredStamps::stampByLogTime
        : records -> replaceStamps(deployment, records, false);
  }

  /**
   * Returns a copy of {@code records} with provisional stamps in the order that a removed sorter
   * would have given them. Their former stamps break ties.
   */
  public static byte[] stampByLogTime(byte[] records) {
    var output = new ByteWriter(records.length);
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      int origin = Records.getOrigin(records, start);
      Stamp former = Records.getStamp(records, start);
      Stamp stamp =
          Stamp.createProvisional(
              LOG_TIME_TICK,
              Records.isAggregationResult(records, start)
                  ? Times.UNKNOWN
                  : Records.getLogTime(records, start),
              origin == Origins.NONE ? Long.MAX_VALUE : origin,
              Records.getInputOffset(records, start),
              former.getRound(),
              former.getTick());
      Records.copyWithStamp(records, start, stamp, output);
    }
    return output.toByteArray();
  }

  /**
   * Returns a copy of the record at {@code start} with a provisional stamp that orders it by its
   * offset. All tasks thus agree on one order of the records of all partitions.
   */
  public static byte[] stampByOffset(byte[] array, int start) {
    var output = new ByteWriter();
    Records.copyWithStamp(
        array,
        start,
        Stamp.createProvisional(OFFSET_TICK, Records.getOffset(array, start)),
        output);
    return output.toByteArray();
  }

  /**
   * A function with a sorter stamps its results by its own clock. Without the sorter, it derives
   * their stamps from its input, so those that wait in {@code join} would follow later ones.
   */
  private static boolean followsRemovedSorter(
      Deployment deployment, PhysicalGraph graph, Node join) {
    Deployment.Base base = deployment.base();
    if (base == null) {
      return false;
    }
    List<String> functionIds =
        VersionOrder.listFunctionsBefore(join).stream().map(Node::name).toList();
    return base.plan().vertices().stream()
        .anyMatch(
            vertex ->
                functionIds.contains(vertex.id())
                    && Retention.findValues(vertex, Retention.SORTED_INPUT) != null
                    && !VersionOrder.findSortedOperators(graph).contains(vertex.id()));
  }

  /**
   * An assembled checkpoint can have the stamps of several regions. This orders the records that no
   * stateful operator has emitted by their offsets, in a round between the rounds of those regions
   * and the rounds of this attempt. The others derive from earlier records, unless paths merge.
   */
  private static byte[] replaceStamps(
      Deployment deployment, byte[] records, boolean includeUnstamped) {
    Deployment.Base base = deployment.base();
    if (base == null
        || !CheckpointIds.isAssembled(base.checkpointId())
        || Retention.hasMergedPaths(base.plan())
        || Retention.hasMergedPaths(deployment.plan())) {
      return records;
    }
    var output = new ByteWriter(records.length);
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      Stamp stamp = Records.getStamp(records, start);
      if (Records.getOrigin(records, start) == Origins.NONE
          || (stamp.isNone() ? !includeUnstamped : stamp.isChild())) {
        Records.copyRecord(records, start, output);
      } else {
        Records.copyWithStamp(
            records,
            start,
            new Stamp(base.checkpointId(), Records.getOffset(records, start)),
            output);
      }
    }
    return output.toByteArray();
  }
}
