package io.weir.protocol.format;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The version of all control messages and stored data. A node reads every version up to its
 * release's latest, and writes the cluster's <em>active</em> one, which only {@code weir cluster
 * finalize} raises. A node that learns of that late writes a version that all others still read.
 * See journal/rolling-upgrade.md.
 */
public final class FormatVersion {
  /** The first version that has messages, and that later releases can write. */
  public static final int FIRST_ROLLING = 4;

  private static final int LATEST = 5;
  private static final AtomicInteger ACTIVE = new AtomicInteger(LATEST);

  private FormatVersion() {}

  public static int getLatest() {
    return LATEST;
  }

  public static int getActive() {
    return ACTIVE.get();
  }

  /** Returns true if this process may write the data and messages that {@code version} adds. */
  public static boolean isActive(int version) {
    return getActive() >= version;
  }

  /** Takes the version of the cluster's store, before this process writes or sends anything. */
  public static void initializeActive(int version) {
    checkSupported(Release.CURRENT, version);
    ACTIVE.set(version);
  }

  /** Takes the evidence that the cluster has reached at least {@code version}. */
  public static void raiseActive(int version) {
    if (!isActive(version)) {
      checkSupported(Release.CURRENT, version);
      ACTIVE.accumulateAndGet(version, Math::max);
    }
  }

  /** Throws an IllegalStateException if {@code release} cannot join a cluster of that version. */
  public static void checkSupported(Release release, int clusterVersion) {
    if (clusterVersion > release.formatVersion()) {
      throw new IllegalStateException(
          "the cluster has been finalized at formatVersion=%d, and release=%s supports only formatVersion=%d: start this node with the cluster's release"
              .formatted(clusterVersion, release.name(), release.formatVersion()));
    }
  }
}
