package io.weir.runtime.bootstrap;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.StoredFormat;
import io.weir.state.keyed.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the state files that one run of a bootstrap has written. It is stored after them. */
record SavepointPart(String jobName, List<OperatorState> operators) {
  static final String OBJECT_PREFIX = "parts/";

  /** The manifest of each task of {@code vertex}. */
  record OperatorState(JobPlan.Vertex vertex, List<Manifest> manifests) {}

  /** Returns null if the part is absent or unfinished. */
  static @Nullable SavepointPart readFrom(ObjectStore store, int partIndex) throws IOException {
    try {
      return StoredFormat.decodeValue(
          SavepointPart.class, store.readObject(OBJECT_PREFIX + partIndex));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  void writeTo(ObjectStore store, int partIndex) throws IOException {
    String name = OBJECT_PREFIX + partIndex;
    byte[] bytes = StoredFormat.encodeValue(SavepointPart.class, this);
    if (!store.putIfAbsent(name, bytes) && !Arrays.equals(store.readObject(name), bytes)) {
      throw new IllegalArgumentException(
          "part=" + partIndex + " exists: another run has finished it");
    }
  }
}
