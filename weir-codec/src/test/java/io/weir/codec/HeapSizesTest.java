package io.weir.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class HeapSizesTest {
  private sealed interface Body {}

  private record Text(String content) implements Body {}

  private record Amount(BigDecimal number, Instant time) implements Body {}

  private record Empty() implements Body {}

  private record Message(
      long id, DayOfWeek day, @Nullable String title, @Nullable Integer count, Body body) {}

  @Test
  void coversEachVariablePart() {
    var random = new Random(0);
    ToLongFunction<Object> estimator = HeapSizes.getEstimator(Message.class);
    for (int index = 0; index < 100; index++) {
      int titleLength = random.nextInt(2) * random.nextInt(10_000);
      int bodyBytes = index % 3 == 0 ? 0 : 2 * random.nextInt(5000);
      Body body =
          switch (index % 3) {
            case 0 -> new Empty();
            case 1 -> new Text("€".repeat(bodyBytes / 2));
            default ->
                new Amount(new BigDecimal(BigInteger.ONE.shiftLeft(8 * bodyBytes)), Instant.EPOCH);
          };
      String title = titleLength == 0 ? null : "€".repeat(titleLength);
      long contentBytes = 2L * titleLength + bodyBytes;

      assertThat(estimator.applyAsLong(new Message(1, DayOfWeek.MONDAY, title, null, body)))
          .isBetween(contentBytes + 32, contentBytes * 5 / 4 + 512);
    }
  }

  @Test
  void refusesAMutableType() {
    assertThatIllegalArgumentException().isThrownBy(() -> HeapSizes.getEstimator(byte[].class));
  }
}
