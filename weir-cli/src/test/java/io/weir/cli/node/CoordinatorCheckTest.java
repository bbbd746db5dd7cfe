package io.weir.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CoordinatorCheckTest {
  private final List<Integer> fullCheckSeconds = new ArrayList<>();
  private int nowSeconds;
  private int failureSeconds = -1;
  private final CoordinatorCheck check =
      new CoordinatorCheck(
          () -> TimeUnit.SECONDS.toNanos(nowSeconds),
          _ -> {
            if (nowSeconds == failureSeconds) {
              throw new IOException("injected");
            }
          },
          _ -> fullCheckSeconds.add(nowSeconds));

  @Test
  void runsEveryNinthRegularCheckInFull() throws IOException {
    for (int seconds = 0; seconds < 20; seconds++) {
      runCheck(seconds);
    }
    assertThat(fullCheckSeconds).containsExactly(0, 9, 18);
  }

  @Test
  void runsAFullCheckAfterAPauseOrAFailure() throws IOException {
    failureSeconds = 5;
    runCheck(0);
    runCheck(4);
    assertThatIOException().isThrownBy(() -> runCheck(5));
    runCheck(6);
    runCheck(7);
    assertThat(fullCheckSeconds).containsExactly(0, 4, 6);
  }

  private void runCheck(int seconds) throws IOException {
    nowSeconds = seconds;
    check.checkStore(null);
  }
}
