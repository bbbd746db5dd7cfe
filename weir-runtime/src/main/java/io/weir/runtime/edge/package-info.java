/** A task's outgoing edges, which encode its records and route them to channels. */
package io.weir.runtime.edge;
