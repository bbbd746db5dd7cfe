package io.weir.coordinator.update;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Deployment;
import io.weir.state.checkpoint.CheckpointAssembler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint of one region from which a transfer takes state, and where its objects are.
 *
 * @param attemptBase the checkpoint from which the region's last attempt has started, if known
 */
public record SourceCheckpoint(
    ObjectStore store,
    String regionId,
    Deployment.Base base,
    Deployment.@Nullable Base attemptBase) {
  /** Returns an assembler with only the vertex that has the state of {@code operatorId}. Blocks. */
  CheckpointAssembler readVertex(String operatorId) throws IOException {
    var reader = new CheckpointAssembler(store, regionId, 0);
    reader.addVertex(store, regionId, base, base.plan().findStateVertex(operatorId));
    return reader;
  }
}
