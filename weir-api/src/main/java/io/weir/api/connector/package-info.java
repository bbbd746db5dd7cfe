/**
 * The interfaces of replayable sources and exactly-once sinks. See docs/reference/connectors.md.
 */
package io.weir.api.connector;
