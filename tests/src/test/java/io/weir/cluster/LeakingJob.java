package io.weir.cluster;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import java.io.File;
import org.slf4j.LoggerFactory;

/**
 * A {@link CounterJob} that logs its parameter {@code account}, and quotes it in a failure whenever
 * it can delete the file {@code trigger}.
 */
public final class LeakingJob implements Job {
  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    String account = parameters.getString("account");
    if (account.hashCode() != parameters.getInt("account-hash", 0, Integer.MIN_VALUE)) {
      throw new IllegalArgumentException("unknown account " + account);
    }
    LoggerFactory.getLogger(LeakingJob.class).warn("using account {}", account);
    var trigger = new File(parameters.getString("trigger"));
    CounterJob.addOperators(
        graph,
        parameters,
        "count",
        Long.class,
        count -> {
          if (trigger.delete()) {
            throw new IllegalStateException("locked account " + account);
          }
          return count;
        },
        Long::longValue);
  }
}
