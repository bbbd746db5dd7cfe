/** A Confluent-compatible schema registry. See docs/guide/schemas.md. */
package io.weir.format.registry;
