package gridcheck.workload.measured;

/** The storm: the measured load, with 30% of the readings alerting from second 60 to second 100. */
public final class AlertBurstLoad extends MeasuredLoad {
  @Override
  double getAlertProbability(long elapsedMs) {
    return elapsedMs >= 60_000 && elapsedMs < 100_000 ? 0.3 : super.getAlertProbability(elapsedMs);
  }
}
