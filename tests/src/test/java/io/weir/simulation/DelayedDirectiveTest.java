package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.net.Network;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deposed leader's directive that reaches the root after one of its successor. */
@Tag("simulation")
final class DelayedDirectiveTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @CsvSource({"false,false,false", "true,false,false", "false,true,false", "false,false,true"})
  void keepsTheOffsetsAndLimitsOfTheNewLeader(boolean oldCut, boolean newCut, boolean logsLost) {
    String jobId = cluster.submitJob("job");
    RegionRecord original = cluster.getJob(jobId).record();
    sendDirective(original, 10, oldCut);
    if (logsLost) {
      cluster.discardLogs();
    } else {
      cluster.changeLeader();
    }
    RegionRecord adopted = cluster.getJob(jobId).record();
    assertThat(adopted.deployment().attempt()).isEqualTo(original.deployment().attempt());

    sendDirective(adopted, 30, newCut);
    sendDirective(adopted, 40, newCut);
    sendDirective(original, 20, oldCut);

    assertThat(cluster.workers.getFirst().sourceDirectives).isEqualTo(createSources(40, newCut));
  }

  private void sendDirective(RegionRecord record, long offset, boolean cut) {
    var directive =
        new ControlMessage.Directive(
            record.getRegionId(),
            record.deployment().attempt(),
            0,
            record.version() << Integer.SIZE,
            false,
            createSources(offset, cut));
    cluster
        .nodes
        .get(cluster.raft.getLeaderId())
        .getLink(record.deployment().placement().workers().getFirst(), Network.AUTO_TRANSPORT)
        .sendMessage(directive.encodeMessage());
    cluster.advanceClock(100);
  }

  private static List<SourceDirective> createSources(long offset, boolean cut) {
    Map<Integer, Long> offsets = Map.of(0, offset);
    return List.of(
        new SourceDirective("source", offsets, Map.of(), Map.of(), 1, cut ? offsets : null));
  }
}
