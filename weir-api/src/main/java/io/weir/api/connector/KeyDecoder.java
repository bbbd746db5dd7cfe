package io.weir.api.connector;

import io.weir.api.io.Decoder;

/** Converts the key bytes of a tombstone to the key that a temporal join has for its versions. */
public record KeyDecoder<K>(Class<K> type, Decoder<K> decoder) {}
