package io.weir.state.keyed;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.state.file.StoredKey;
import org.jspecify.annotations.Nullable;

/**
 * Precedes one namespace's changes in a delta. In the delta it is followed by {@code int byteCount}
 * and that many bytes of entries, or by {@link #PACKED} and the form of {@link EntryPacking}.
 *
 * @param dropped true if the namespace has been drained completely; later sections start it anew
 * @param drainedThrough the last key that has been polled; null leaves that unchanged
 */
record DeltaSection(Manifest.NamespaceId id, boolean dropped, @Nullable StoredKey drainedThrough) {
  static final int PACKED = -1;
  static final Codec<DeltaSection> CODEC = Codecs.forType(DeltaSection.class);
}
