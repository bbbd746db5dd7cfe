package io.weir.state.memory;

/** How a cursor over a memory table returns a list above {@link Entry#LIST_PART_BYTES}. */
public enum ListParts {
  /** As one entry. The only choice for a table of values. */
  WHOLE,

  /** In the order of a run. */
  NEWEST_FIRST,

  /** In the order of a delta. */
  OLDEST_FIRST
}
