package io.weir.coordinator.commit;

import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.SourceDirective;
import java.util.List;

/** How the other regions of a job constrain the commits and the sources of one. */
public interface CommitGroup {
  /** Returns false while all commits wait for some region's first checkpoint after a transfer. */
  boolean allowsCommit();

  /** Returns a directive for each source that {@code region} shares with another. */
  List<SourceDirective> createDirectives(RegionRole region);
}
