package io.weir.state;

import io.weir.protocol.job.KeyGroupRange;
import java.util.List;

/**
 * A keyed store at a checkpoint: sorted files, and the changes since they were written.
 *
 * @param manifest lists the files' runs
 * @param deltas at least one for each checkpoint with changes, oldest first
 * @param pendingFiles being written for a later manifest; the collector spares them
 */
public record KeyedSnapshot(
    KeyGroupRange range, Blob manifest, List<Blob> deltas, List<String> pendingFiles) {}
