/**
 * The life of one region: its attempts, the transitions between them, and its part in a request.
 */
package io.weir.coordinator.region;
