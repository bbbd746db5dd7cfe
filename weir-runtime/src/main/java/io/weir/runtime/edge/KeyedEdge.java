package io.weir.runtime.edge;

import io.weir.protocol.job.JobPlan;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.operator.RecordEncoder;
import org.jspecify.annotations.Nullable;

/** Sends each record to the task that owns its key, or to all tasks on a broadcast edge. */
public final class KeyedEdge extends OutputEdge {
  private final RecordEncoder encoder;
  private final boolean broadcast;
  private final boolean leavesSource;

  KeyedEdge(EdgeSetup setup, ProgressSource progress) {
    super(setup, progress);
    encoder = setup.createEncoder();
    broadcast = setup.getPlannedEdge().routing() == JobPlan.Routing.BROADCAST;
    leavesSource = setup.context().vertex().kind() == JobPlan.VertexKind.SOURCE;
  }

  /**
   * A source's frontier is cheap to compute, and this edge holds no records outside its batches.
   */
  @Override
  boolean updatesFrontierBetweenMarkers() {
    return leavesSource;
  }

  @Override
  void writeRecord(Object value) {
    routeRecord(encoder.encodeKey(value).hash, value);
  }

  /** Deletes {@code key} from the versions of a temporal join. */
  public void writeDeletion(Object key) {
    routeRecord(encoder.encodeSelectedKey(key).hash, null);
  }

  private void routeRecord(long hash, @Nullable Object value) {

    if (broadcast) {
      for (OutputChannel channel : channels) {
        appendRecord(channel, value);
      }
    } else {
      appendRecord(selectChannel(hash), value);
    }
  }

  private void appendRecord(OutputChannel channel, @Nullable Object value) {
    encoder.writeRecord(value, channel.getBatch());
    finishRecord(channel);
  }
}
