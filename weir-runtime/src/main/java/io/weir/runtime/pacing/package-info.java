/**
 * Decides when checkpoints start and edges flush, and how much a task fires between two snapshots.
 * The rules take times and counts as parameters, and no result of a job depends on them. See
 * journal/pacing.md.
 */
package io.weir.runtime.pacing;
