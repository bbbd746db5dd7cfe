package io.weir.flowcheck.job;

/** An output record. The results of one {@code key} must arrive in order of {@code position}. */
record Result(long key, long position, long value) {}
