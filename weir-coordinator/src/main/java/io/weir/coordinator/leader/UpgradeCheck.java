package io.weir.coordinator.leader;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.format.Release;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The condition for finalizing an upgrade. */
final class UpgradeCheck {
  private static final int MAX_LISTED_NODE_COUNT = 8;

  private UpgradeCheck() {}

  /** Throws a RefusalException that names the nodes, unless all have one release. */
  static Release getCommonRelease(Map<String, Release> releaseByNodeId) {
    var idsByRelease = new LinkedHashMap<Release, List<String>>();
    releaseByNodeId.forEach(
        (id, release) -> idsByRelease.computeIfAbsent(release, _ -> new ArrayList<>()).add(id));
    if (idsByRelease.size() > 1) {
      throw new RefusalException(
          idsByRelease.entrySet().stream()
              .map(entry -> describeNodes(entry.getKey(), entry.getValue()))
              .collect(
                  Collectors.joining(
                      "; ",
                      "cannot finalize until all coordinators answer and all nodes have one release: ",
                      "")));
    }
    return idsByRelease.firstEntry().getKey();
  }

  private static String describeNodes(Release release, List<String> ids) {
    int omittedCount = ids.size() - MAX_LISTED_NODE_COUNT;
    return (release.equals(Release.UNKNOWN)
            ? "no answer from "
            : "release=%s with formatVersion=%d on "
                .formatted(release.name(), release.formatVersion()))
        + ids.stream().limit(MAX_LISTED_NODE_COUNT).collect(Collectors.joining(", "))
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
