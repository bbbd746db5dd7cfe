package gridcheck.workload.measured;

/** The measured load with half of the readings from its 8 sensors. */
public final class HotSensorLoad extends MeasuredLoad {
  @Override
  double getSensorShare() {
    return 0.5;
  }
}
