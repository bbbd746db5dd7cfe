/** Authenticated links between nodes, which deliver messages in order across reconnections. */
package io.weir.network;
