package io.weir.coordinator.job;

/** Whether a request needs the regions at equal offsets. See {@link CutSearch}. */
public enum CutPolicy {
  UNUSED,
  PREFERRED,
  /** Like {@link #REQUIRED}, but accepts times that remain different at equal offsets. */
  EQUAL_OFFSETS,
  REQUIRED;

  public boolean requiresEqualOffsets() {
    return this == EQUAL_OFFSETS || this == REQUIRED;
  }
}
