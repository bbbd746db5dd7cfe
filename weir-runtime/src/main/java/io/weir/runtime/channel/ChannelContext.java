package io.weir.runtime.channel;

import io.weir.api.transport.EdgeLog;
import io.weir.protocol.net.Link;
import io.weir.state.JobStorage;
import org.jspecify.annotations.Nullable;

/**
 * What a channel needs from its task.
 *
 * @param log the edge's log, if its transport has one
 * @param wakeUp thread-safe; schedules the task
 */
public record ChannelContext(
    ChannelId id,
    Link link,
    @Nullable EdgeLog log,
    JobStorage storage,
    TaskSignals signals,
    Runnable wakeUp) {
  public ChannelContext withLink(Link replacement) {
    return new ChannelContext(id, replacement, log, storage, signals, wakeUp);
  }
}
