package io.weir.simulation;

import io.weir.protocol.job.JobHost;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Delays the plans of all workers, as a slow connector does. */
final class DelayedPlanning {
  int delayMillis;

  JobHost wrapHost(JobHost host, SimulatedNode node) {
    return (JobHost)
        Proxy.newProxyInstance(
            JobHost.class.getClassLoader(),
            new Class<?>[] {JobHost.class},
            (_, method, arguments) -> {
              Object result = method.invoke(host, arguments);
              if (delayMillis == 0 || !method.getName().equals("planJob")) {
                return result;
              }
              var delay = new CompletableFuture<Object>();
              node.scheduleAction(
                  TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> delay.complete(null));
              return delay.thenCompose(_ -> (CompletableFuture<?>) result);
            });
  }
}
