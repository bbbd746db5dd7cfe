package gridcheck.workload.measured;

/** The measured load, with 5% of the readings raising an alert from second 60 to second 120. */
public final class AlertBurstLoad extends MeasuredLoad {
  @Override
  double getAlertProbability(long elapsedMs) {
    return elapsedMs >= 60_000 && elapsedMs < 120_000 ? 0.05 : super.getAlertProbability(elapsedMs);
  }
}
