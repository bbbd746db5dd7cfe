/**
 * Stages a sink shard's output in checkpoints, checks the destination's progress against it, and
 * publishes it exactly once.
 */
package io.weir.runtime.operator.sink;
