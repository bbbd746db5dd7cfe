package io.weir.runtime.channel;

import io.weir.api.transport.EdgeLog;
import io.weir.protocol.net.Link;
import io.weir.state.checkpoint.JobStorage;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a channel needs from its task.
 *
 * @param usesNetwork false if the frames stay in the memory of one host
 * @param log the edge's log, if its transport has one
 * @param wakeUp thread-safe; schedules the task
 */
public record ChannelContext(
    ChannelId id,
    Link link,
    boolean usesNetwork,
    FrameDeferral.Policy deferral,
    LongSupplier nanoClock,
    @Nullable EdgeLog log,
    JobStorage storage,
    TaskSignals signals,
    Runnable wakeUp) {
  public ChannelContext withLink(Link replacement) {
    return new ChannelContext(
        id, replacement, usesNetwork, deferral, nanoClock, log, storage, signals, wakeUp);
  }
}
