package gridcheck.workload.measured;

import static java.nio.charset.StandardCharsets.UTF_8;

import gridcheck.workload.InputRecord;
import gridcheck.workload.PartitionSource;
import gridcheck.workload.Seeds;
import gridcheck.workload.Values;
import gridcheck.workload.WorkloadContext;
import gridcheck.workload.ZipfDistribution;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One {@code readings} partition of the measured load: evenly spaced readings of randomly chosen
 * devices.
 */
final class ReadingSource implements PartitionSource {
  /**
   * {@code devices} holds the partition's sensors, then its meters. A sensor number n is stored as
   * ~n.
   */
  record Plan(
      int partition, int[] devices, int sensorCount, double sensorProbability, long readingCount) {}

  private static final double SWITCH_PROBABILITY = 1e-4;

  /** The probability of each of malformed, late and future. */
  private static final double REJECT_PROBABILITY = 1e-5;

  private final WorkloadContext context;
  private final Plan plan;
  private final ZipfDistribution feederSizes;
  private final String[] feederIds;
  private final MeasuredLoad load;
  private final SplittableRandom random;
  private final double phase;
  private final int[] feederByDevice;
  private final FeederSchedule schedule;
  private final FeederSchedule.Event[] feederStates;
  private FeederSchedule.Event nextEvent;
  private long nextEventIndex;
  private long readingIndex;

  ReadingSource(
      WorkloadContext context,
      Plan plan,
      ZipfDistribution feederSizes,
      String[] feederIds,
      MeasuredLoad load) {
    this.load = load;
    this.context = context;
    this.plan = plan;
    this.feederSizes = feederSizes;
    this.feederIds = feederIds;
    this.random = Seeds.createRandom(context.seed(), "readings", plan.partition());
    this.phase = random.nextDouble(0.999);
    this.feederByDevice = new int[plan.devices().length];
    Arrays.setAll(feederByDevice, _ -> feederSizes.sampleIndex(random));
    this.schedule = new FeederSchedule(context);
    this.feederStates = new FeederSchedule.Event[context.feederCount()];
    this.nextEvent = schedule.getEvent(0);
    applyFeederEvents(context.startMs());
  }

  @Override
  public InputRecord nextRecord() {
    if (readingIndex == plan.readingCount()) {
      return null;
    }
    double progress = (readingIndex++ + phase) / plan.readingCount();
    long timeMs = context.startMs() + (long) (progress * context.getDurationMs());
    applyFeederEvents(timeMs);
    int deviceIndex =
        random.nextDouble() < plan.sensorProbability()
            ? random.nextInt(plan.sensorCount())
            : random.nextInt(plan.sensorCount(), plan.devices().length);
    if (random.nextDouble() < SWITCH_PROBABILITY) {
      feederByDevice[deviceIndex] = feederSizes.sampleIndex(random);
    }
    int device = plan.devices()[deviceIndex];
    int feeder = feederByDevice[deviceIndex];
    String meter = load.formatDeviceId(device);
    byte[] value =
        Values.formatReading(
            meter,
            feederIds[feeder],
            sampleTs(timeMs),
            samplePower(device),
            sampleVoltage(feederStates[feeder], timeMs));
    if (random.nextDouble() < REJECT_PROBABILITY) {
      value = Arrays.copyOf(value, random.nextInt(1, value.length));
    }
    return new InputRecord(timeMs, meter.getBytes(UTF_8), value);
  }

  private void applyFeederEvents(long timeMs) {
    while (nextEvent.timeMs() <= timeMs) {
      feederStates[nextEvent.feeder()] = nextEvent;
      nextEvent = schedule.getEvent(++nextEventIndex);
    }
  }

  private long sampleTs(long timeMs) {
    double sample = random.nextDouble();
    if (sample < REJECT_PROBABILITY) {
      return timeMs - context.job().latenessMs() - random.nextInt(1, 60_000);
    }
    if (sample < 2 * REJECT_PROBABILITY) {
      return timeMs + context.job().maxSkewMs() + random.nextInt(1, 60_000);
    }
    return timeMs;
  }

  /** Each device has a constant base load in [-500, 3500) W, plus noise. */
  private int samplePower(int device) {
    return Math.floorMod(device * 7919L, 4000) - 500 + random.nextInt(-300, 301);
  }

  private int sampleVoltage(FeederSchedule.Event state, long timeMs) {
    boolean alert = random.nextDouble() < load.getAlertProbability(timeMs - context.startMs());
    int nominalMv = state.nominalMv();
    if (!state.closed()) {
      return alert ? random.nextInt(nominalMv / 2 + 1, nominalMv) : random.nextInt(5000);
    }
    int deviation =
        alert ? random.nextInt(nominalMv / 10 + 1, nominalMv / 5) : random.nextInt(nominalMv / 25);
    return random.nextBoolean() ? nominalMv + deviation : nominalMv - deviation;
  }
}
