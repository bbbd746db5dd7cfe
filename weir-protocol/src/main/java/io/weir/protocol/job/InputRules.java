package io.weir.protocol.job;

/**
 * How a job of a release before 0.4.0 has read the sources whose EventTime does not specify it. Its
 * next graph must declare each rule that is false.
 *
 * @param confirmsTimeJumps false if any timestamp has advanced the log time at once
 * @param detectsTombstones false if a keyed record with a null value was a heartbeat
 */
public record InputRules(boolean confirmsTimeJumps, boolean detectsTombstones) {}
