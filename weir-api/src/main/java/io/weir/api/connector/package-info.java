/** The interfaces of replayable sources and exactly-once sinks. See docs/connectors.md. */
package io.weir.api.connector;
