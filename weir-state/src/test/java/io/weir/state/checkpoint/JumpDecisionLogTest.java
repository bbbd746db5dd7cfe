package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectStore;
import io.weir.state.checkpoint.JumpDecisionLog.Decision;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

final class JumpDecisionLogTest {
  private final MemoryStore store = new MemoryStore(() -> {});
  private final JumpDecisionLog log = new JumpDecisionLog(store, "job", "source", 0);

  @Test
  void returnsTheFirstProposalForEachOffset() throws IOException {
    var confirmation = new Decision(11, true, 1);
    var backlog = new Decision(50, false, 2);
    assertThat(log.decideOffset(10, confirmation, 0)).isEqualTo(confirmation);
    assertThat(log.decideOffset(10, backlog, 0)).isEqualTo(confirmation);
    assertThat(log.decideOffset(11, backlog, 0)).isEqualTo(backlog);
    assertThat(log.decideOffset(49, new Decision(50, true, 3), 0)).isEqualTo(backlog);
    assertThat(log.decideOffset(3, backlog, 0)).isEqualTo(confirmation);
  }

  @Test
  void decidesWhileTheStoreRefusesDeletions() throws IOException {
    var refusing =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("deleteObjects")) {
                    throw new IOException("injected refusal");
                  }
                  return method.invoke(store, arguments);
                });
    var refusedLog = new JumpDecisionLog(refusing, "job", "source", 0);
    for (int offset = 0; offset < 100; offset++) {
      var proposal = new Decision(offset + 1, true, offset);
      assertThat(refusedLog.decideOffset(offset, proposal, offset)).isEqualTo(proposal);
    }
  }

  @Test
  void deletesOnlyOldDecisionsThatAllRegionsHavePassed() throws IOException {
    for (int offset = 0; offset < 200; offset++) {
      log.decideOffset(offset, new Decision(offset + 1, true, offset), Math.min(offset, 100));
    }
    assertThat(store.listObjects("", "")).hasSize(163);
    assertThat(log.decideOffset(100, new Decision(500, false, 0), 0))
        .isEqualTo(new Decision(101, true, 100));
  }
}
