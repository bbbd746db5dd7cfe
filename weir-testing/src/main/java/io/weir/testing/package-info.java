/** Helpers for tests of jobs and extensions. See docs/guide/testing.md. */
package io.weir.testing;
