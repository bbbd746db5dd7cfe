package com.example;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.RevenueJob.Order;
import com.example.RevenueJob.Reject;
import com.example.RevenueJob.Revenue;
import io.weir.testing.job.JobTestDriver;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RevenueJobTest {
  private static final Map<String, String> PARAMETERS = Map.of("input", "/in", "output", "/out");

  @Test
  void sumsAMinuteOnceItHasPassed() {
    try (var driver = new JobTestDriver(new RevenueJob(), PARAMETERS)) {
      driver.pipeInput("orders", createOrder("09:00:01", 250), createOrder("09:00:59", 100));
      assertThat(driver.readOutput("revenue", Revenue.class)).isEmpty();

      driver.updateJob(new RevenueJob(), PARAMETERS);
      driver.pipeInput("orders", createOrder("09:01:05", 1), createOrder("09:00:02", 1));
      assertThat(driver.readOutput("revenue", Revenue.class))
          .containsExactly(new Revenue(Instant.parse("2027-01-04T09:00:00Z"), "Oslo", 350));
      assertThat(driver.readOutput("rejects", Reject.class))
          .extracting(Reject::reason)
          .containsExactly("LATE");
    }
  }

  private static Order createOrder(String timeOfDay, long cents) {
    return new Order(Instant.parse("2027-01-04T" + timeOfDay + "Z"), "Oslo", cents);
  }
}
