/** Runs a job in a test, with inputs and outputs in memory and a manual clock. */
package io.weir.testing.job;
