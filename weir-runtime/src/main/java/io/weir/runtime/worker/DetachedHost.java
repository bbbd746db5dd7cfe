package io.weir.runtime.worker;

import io.weir.api.transport.EdgeLog;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.checkpoint.CheckpointSummary;
import io.weir.runtime.pacing.Urgency;
import io.weir.runtime.task.TaskHost;
import io.weir.state.TaskSnapshot;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The host of tasks outside an attempt. It passes their frames to {@code frameReceiver} only. */
record DetachedHost(JobSpec job, NodeAddress address, Consumer<byte[]> frameReceiver)
    implements TaskHost, Link {
  private static final Logger LOGGER = LoggerFactory.getLogger(DetachedHost.class);

  @Override
  public Link getLink(ChannelId channel) {
    return this;
  }

  @Override
  public @Nullable EdgeLog getEdgeLog(int edgeIndex) {
    return null;
  }

  @Override
  public void acceptSnapshot(long checkpointId, TaskSnapshot snapshot, CheckpointSummary summary) {
    snapshot.releaseBlobs();
  }

  @Override
  public void requestCheckpoint(long snapshotId, Urgency urgency) {}

  @Override
  public void reportCaughtUp(long snapshotId) {}

  @Override
  public void reportFailure(JobError error) {
    LOGGER.info(
        "job={} skips the warm-up of operator={}: {}",
        job.name(),
        error.operator(),
        new SecretMask(job.parameters()).maskText(error.message()));
  }

  @Override
  public NodeAddress getPeer() {
    return address;
  }

  @Override
  public String getTransportName() {
    return "none";
  }

  @Override
  public void sendMessage(byte[] message) {
    frameReceiver.accept(message);
  }
}
