/** The contract tests for sources and sinks. */
package io.weir.testing.connector;
