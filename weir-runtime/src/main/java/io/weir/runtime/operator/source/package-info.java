/** Reads a source's partitions, derives their log time, and stores their positions. */
package io.weir.runtime.operator.source;
