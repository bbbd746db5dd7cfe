/** Avro decoders and encoders of Java records. See docs/guide/schemas.md. */
package io.weir.format.avro;
