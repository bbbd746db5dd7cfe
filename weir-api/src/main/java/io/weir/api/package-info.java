/**
 * Declares a job: a {@link io.weir.api.Job} adds sources, operators and sinks to a {@link
 * io.weir.api.Graph}. See docs/guide/api.md.
 */
package io.weir.api;
