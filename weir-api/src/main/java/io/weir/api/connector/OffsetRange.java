package io.weir.api.connector;

/** The lowest and the highest offset at which a reader can start a partition. */
public record OffsetRange(long startOffset, long endOffset) {}
