package io.weir.coordinator.job;

import io.weir.coordinator.region.Outcome;
import io.weir.coordinator.state.RegionRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns a request's outcomes into the job's next records. The result completes in the mailbox. */
public interface RecordFactory {
  RecordFactory UNCHANGED_REGIONS =
      (outcomes, attempt) ->
          CompletableFuture.completedFuture(
              outcomes.stream()
                  .map(outcome -> outcome.region().createRecord(outcome, attempt))
                  .toList());

  CompletableFuture<List<RegionRecord>> createRecords(List<Outcome> outcomes, int attempt);
}
