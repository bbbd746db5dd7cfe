package io.weir.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.transport.CheckpointLog;
import io.weir.api.transport.LogTransportProvider;
import io.weir.coordinator.Fixtures;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An update names another address for the checkpoint log. */
final class LogRecoveryTest {
  private static final String PROVIDER_NAME = "stub";

  private final List<String> openedAddresses = new ArrayList<>();
  private boolean ownAddressFails;

  /** The update's address may be silent, or belong to a cluster without the log. */
  @Test
  void usesOnlyTheAttemptsAddressWhileItWorks() {
    LogRecovery recovery = createRecovery();

    assertThat(recovery.checkLog()).isCompleted();
    recovery.deleteLog();

    assertThat(openedAddresses).containsExactly("own", "own");
  }

  @Test
  void usesTheUpdatesAddressAfterAFailure() {
    ownAddressFails = true;

    createRecovery().deleteLog();

    assertThat(openedAddresses).containsExactly("own", "updated");
  }

  private LogRecovery createRecovery() {
    LogTransportProvider provider =
        createProxy(
            LogTransportProvider.class,
            (_, method, arguments) ->
                method.getName().equals("getName")
                    ? PROVIDER_NAME
                    : openLog(String.valueOf(((Map<?, ?>) arguments[1]).get("address"))));
    ReplicatedLog unusedLog = createProxy(ReplicatedLog.class, (_, _, _) -> null);
    Deployment template = Fixtures.createDeployment(1, 1);
    return new LogRecovery(
            new LeadershipPeriod(new DirectScheduler(), unusedLog, new Mailbox(Runnable::run), 1),
            new JobStore(new MemoryStore(() -> {}), List.of(provider)),
            new Deployment(createSpec("own"), 1, template.plan(), template.placement(), null))
        .withSettingsOf(createSpec("updated"));
  }

  private CheckpointLog openLog(String address) {
    openedAddresses.add(address);
    return createProxy(
        CheckpointLog.class,
        (_, method, _) -> {
          if (ownAddressFails && address.equals("own") && method.getName().equals("deleteLog")) {
            throw new IOException("injected");
          }
          return null;
        });
  }

  private static JobSpec createSpec(String address) {
    JobSpec spec = Fixtures.createDeployment(1, 1).job();
    return spec.withRegion(spec.createRegionId("alerts", 1), new RegionRole("alerts", List.of()))
        .withParameters(
            Map.of(RuntimeParameters.CHECKPOINT_LOG, PROVIDER_NAME, "address", address));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
