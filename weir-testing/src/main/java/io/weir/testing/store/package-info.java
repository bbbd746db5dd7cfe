/** The contract tests for object stores. */
package io.weir.testing.store;
