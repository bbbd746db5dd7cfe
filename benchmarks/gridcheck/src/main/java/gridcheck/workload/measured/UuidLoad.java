package gridcheck.workload.measured;

import java.util.SplittableRandom;
import java.util.UUID;

/** The measured load with ids of 36 characters, whose digits are random. */
public final class UuidLoad extends MeasuredLoad {
  @Override
  String formatId(char prefix, int number, int minDigitCount) {
    var random = new SplittableRandom((long) prefix << Integer.SIZE | number);
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }
}
