/** Helpers for tests of jobs and extensions. See docs/testing.md. */
package io.weir.testing;
