/** The entry point of the {@code weir} command. */
package io.weir.cli;
