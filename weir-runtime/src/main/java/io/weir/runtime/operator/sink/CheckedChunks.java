package io.weir.runtime.operator.sink;

import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * Records that a shard's chunks have passed the {@link ProgressCheck} after a savepoint stored them
 * with a {@link PublicationLimit}. The record names their content, since a store from a backup
 * reuses attempts and sequences. Blocking.
 */
record CheckedChunks(OperatorContext context, String jobId, List<ChunkPack> packs) {
  boolean isRecorded() throws IOException {
    return context.storage().hasMarker(computeMarkerName());
  }

  void recordCheck() throws IOException {
    context.storage().putMarker(computeMarkerName());
  }

  private String computeMarkerName() {
    return StoreLayout.getCheckedChunksObject(jobId, computeDigest());
  }

  UUID computeDigest() {
    var key = new StringBuilder(context.vertex().id() + "/" + context.getTaskIndex());
    for (ChunkPack pack : packs) {
      key.append("/" + pack.lastSequence() + "/" + UUID.nameUUIDFromBytes(pack.blob().readBytes()));
    }
    return UUID.nameUUIDFromBytes(key.toString().getBytes(StandardCharsets.UTF_8));
  }
}
