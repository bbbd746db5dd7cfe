package io.weir.flowcheck.driver;

/**
 * The size of a scenario.
 *
 * @param rate the records per second of a paced source
 * @param warmupSeconds the time before the first measurement
 * @param faultSeconds the least duration of the fault
 * @param roundCount how often a throughput comparison alternates between no fault and the fault
 */
public record Load(long rate, int warmupSeconds, int faultSeconds, int roundCount) {}
