/**
 * The checkpoint protocol among a region's workers: triggers, writes, acknowledgments and garbage
 * collection. The pacing package has its timing rules.
 */
package io.weir.runtime.checkpoint;
