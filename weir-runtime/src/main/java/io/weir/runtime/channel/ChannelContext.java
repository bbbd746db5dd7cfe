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
 * @param defersFrames true if {@link FrameDeferral} applies, which requires a link to a relay
 * @param log the edge's log, if its transport has one
 * @param wakeUp thread-safe; schedules the task
 */
public record ChannelContext(
    ChannelId id,
    Link link,
    boolean usesNetwork,
    boolean defersFrames,
    LongSupplier nanoClock,
    @Nullable EdgeLog log,
    JobStorage storage,
    TaskSignals signals,
    Runnable wakeUp) {
  public ChannelContext withLink(Link replacement) {
    return new ChannelContext(
        id, replacement, usesNetwork, defersFrames, nanoClock, log, storage, signals, wakeUp);
  }
}
