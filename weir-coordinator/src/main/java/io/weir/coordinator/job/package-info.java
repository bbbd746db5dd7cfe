/** A job as a whole: its regions, their common stored record, and the requests that span them. */
package io.weir.coordinator.job;
