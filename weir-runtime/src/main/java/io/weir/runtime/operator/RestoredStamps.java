package io.weir.runtime.operator;

import io.weir.api.graph.Node;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Retention;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.StreamProperties;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import java.util.function.UnaryOperator;

/**
 * Makes the stamps of restored records comparable after an update. The methods return the same
 * array if nothing changes.
 */
public final class RestoredStamps {
  private RestoredStamps() {}

  /** Returns the function for the records that wait in {@code join}. */
  public static UnaryOperator<byte[]> selectJoinRule(
      Deployment deployment, PhysicalGraph graph, Node join) {
    if (!graph.receivesStamps(join)) {
      // After a later update, a record without a stamp would overtake an earlier one that kept its.
      return records -> Records.hasAnyStamp(records) ? Records.removeStamps(records) : records;
    }
    boolean lacksUpdates =
        graph.getInputProperties(join, 0).updates() == StreamProperties.Updates.NONE;
    return records -> replaceStamps(deployment, records, lacksUpdates);
  }

  /**
   * An assembled checkpoint can have the stamps of several regions. This orders the records that no
   * stateful operator has emitted by their offsets, in a round between the rounds of those regions
   * and the rounds of this attempt. The others derive from earlier records, unless paths merge.
   */
  public static byte[] replaceStamps(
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
        int copyStart = output.getPosition();
        Records.copyWithoutStamp(records, start, output);
        Records.finishStampedRecord(
            output, copyStart, new Stamp(base.checkpointId(), Records.getOffset(records, start)));
      }
    }
    return output.toByteArray();
  }
}
