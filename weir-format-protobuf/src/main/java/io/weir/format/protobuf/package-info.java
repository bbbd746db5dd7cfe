/** Protobuf decoders and encoders. See docs/guide/schemas.md. */
package io.weir.format.protobuf;
