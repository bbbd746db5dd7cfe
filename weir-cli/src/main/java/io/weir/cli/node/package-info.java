/** The commands that assemble a worker or a coordinator, and prepare its store and certificates. */
package io.weir.cli.node;
