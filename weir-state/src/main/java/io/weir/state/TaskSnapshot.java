package io.weir.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One task's part of a checkpoint.
 *
 * @param metadata small operator state, written whole; it refers to {@code blobs} by position
 */
@SuppressWarnings("ArrayRecordComponent")
public record TaskSnapshot(
    int vertexIndex,
    int taskIndex,
    byte[] metadata,
    List<Blob> blobs,
    @Nullable KeyedSnapshot keyedState) {
  /** Returns {@code blobs} and those of {@code keyedState}. */
  public Stream<Blob> streamAllBlobs() {
    return keyedState == null
        ? blobs.stream()
        : Stream.of(blobs, List.of(keyedState.manifest()), keyedState.deltas())
            .flatMap(List::stream);
  }

  public void retainBlobs() {
    blobs.forEach(Blob::retainBlob);
  }

  public void releaseBlobs() {
    blobs.forEach(Blob::releaseBlob);
  }
}
