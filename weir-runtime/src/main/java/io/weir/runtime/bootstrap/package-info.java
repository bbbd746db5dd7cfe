/** Builds and merges savepoints of initial state without a cluster. */
package io.weir.runtime.bootstrap;
