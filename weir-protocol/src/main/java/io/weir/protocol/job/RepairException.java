package io.weir.protocol.job;

/**
 * Refuses a {@link Repair} that does not fit the restored state. A task must throw it before its
 * first snapshot, so that no checkpoint contains a part of the repair when the coordinator
 * withdraws it.
 */
public final class RepairException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int repairId;

  public RepairException(Repair repair, String reason) {
    super(reason);
    repairId = repair.id();
  }

  public int getRepairId() {
    return repairId;
  }
}
