package io.weir.coordinator.leader;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import io.weir.state.checkpoint.StoredAdjustments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Equalizes the offset bases of a source's copies, whose shared decisions on time jumps have
 * ordered offsets. A savepoint has unequal bases if a repair was pending in only some regions.
 */
final class OffsetBaseFloors {
  private OffsetBaseFloors() {}

  /**
   * Returns one repair for each shared source whose bases differ among {@code donors}. Blocking.
   */
  static List<Repair> readFloors(Collection<StateTransfer.Donor> donors, PlannedRegions planned)
      throws IOException {
    var sourceIds = new TreeSet<String>();
    planned.regions().forEach(region -> sourceIds.addAll(region.spec().region().sharedSourceIds()));
    var floors = new ArrayList<Repair>();
    for (String sourceId : sourceIds) {
      var distinctBases = new HashSet<Map<Integer, Long>>();
      for (StateTransfer.Donor donor : donors) {
        JobPlan plan = donor.base().plan();
        int index = plan.findVertex(sourceId);
        if (index >= 0 && plan.vertices().get(index).kind() == JobPlan.VertexKind.SOURCE) {
          distinctBases.add(
              StoredAdjustments.readOffsetBases(donor.store(), donor.jobId(), donor.base(), index));
        }
      }
      if (distinctBases.size() > 1) {
        var maxBases = new TreeMap<Integer, Long>();
        distinctBases.forEach(
            copy -> copy.forEach((partition, base) -> maxBases.merge(partition, base, Math::max)));
        floors.add(
            Repair.createBaseFloor(
                sourceId, maxBases.lastKey(), Collections.max(maxBases.values())));
      }
    }
    return floors;
  }
}
