/** The logical graph that the stream classes build and the planner reads. */
package io.weir.api.graph;
