package gridcheck.workload.measured;

/** The measured load with 5% of alerts, so that 40,000 readings/s have the full size's alerts. */
public final class FrequentAlertLoad extends MeasuredLoad {
  @Override
  double getAlertProbability(long elapsedMs) {
    return 0.05;
  }
}
