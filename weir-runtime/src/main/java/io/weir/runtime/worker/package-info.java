/** Loads jobs on a worker, and starts, restores and stops the tasks of their attempts. */
package io.weir.runtime.worker;
