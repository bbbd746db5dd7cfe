/** A node's JVM options, memory limits, logging and file mode. */
package io.weir.cli.process;
