package io.weir.coordinator.leader;

import io.weir.protocol.job.Retention;
import io.weir.protocol.job.RuntimeParameters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A temporal join whose consumers need the emission order of a stateful function's results only
 * after an update. The results that already wait in it have no stamps, so that order is unknown.
 */
record UnstampedJoin(StateTransfer.Donor donor, String joinId) {
  static List<UnstampedJoin> listJoins(
      RegionPlans plans, Map<String, StateTransfer.Donor> donors, JobChange target) {
    var joins = new ArrayList<UnstampedJoin>();
    if ("true".equals(target.spec().parameters().get(RuntimeParameters.ALLOW_PARTIAL_RESULTS))) {
      return joins;
    }
    for (RegionPlans.Selection selection : plans.selectVertices(target)) {
      StateTransfer.Donor donor = donors.get(selection.regionName());
      if (donor != null
          && Retention.findValues(selection.vertex(), Retention.UNSTAMPED_RESULTS) != null
          && Retention.listStampedIds(target.plan()).contains(selection.vertex().id())) {
        joins.add(new UnstampedJoin(donor, selection.vertex().id()));
      }
    }
    return joins;
  }

  /** Blocking. */
  void checkWaitingRecords() throws IOException {
    if (donor.base().plan().findVertex(joinId) >= 0 && donor.readVertex(joinId).hasBlobs(0)) {
      throw new RefusalException(
          "results of a stateful function wait in join %s without their emission order, which a new consumer needs: repeat the command once the versions have passed all records, or pass --allow-partial-results to accept any order between their input partitions"
              .formatted(joinId));
    }
  }
}
