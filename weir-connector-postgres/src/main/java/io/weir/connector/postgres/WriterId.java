package io.weir.connector.postgres;

import java.util.UUID;

/**
 * A writer's id is a random UUID of version 8, in which 12 bits count the numeric components that
 * it writes to intervals without a unit. No successor may write more of them. That distinguishes an
 * altered column from a job that release 0.2.0 accepted, whose ids have version 4, and needs no
 * change of {@code weir_progress}, which the sink's role may not own.
 */
final class WriterId {
  private static final int MAX_UNITLESS_COUNT = 0xFFF;
  private static final int VERSION = 8;

  private WriterId() {}

  static UUID createId(int unitlessCount) {
    UUID random = UUID.randomUUID();
    return new UUID(
        (random.getMostSignificantBits() & ~0xFFFFL) | (VERSION << 12) | unitlessCount,
        random.getLeastSignificantBits());
  }

  static int getUnitlessCount(UUID id) {
    return id.version() == VERSION
        ? (int) (id.getMostSignificantBits() & MAX_UNITLESS_COUNT)
        : MAX_UNITLESS_COUNT;
  }
}
