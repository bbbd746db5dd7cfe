/** The commands that run a cluster of processes on one machine. */
package io.weir.cli.cluster;
