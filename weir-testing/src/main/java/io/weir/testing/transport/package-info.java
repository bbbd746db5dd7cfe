/** The contract tests for transports. */
package io.weir.testing.transport;
