/** Turns a logical graph into regions, vertices and edges with their parallelism and transports. */
package io.weir.runtime.plan;
