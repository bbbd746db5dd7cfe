/** Derives the status of jobs, tasks and workers from the workers' reports. */
package io.weir.http.status;
