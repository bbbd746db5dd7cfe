package io.weir.format.avro;

import io.weir.api.io.MalformedRecordException;
import org.jspecify.annotations.Nullable;

/** Reads one value of a writer's schema as a Java value. */
@FunctionalInterface
interface ValueReader {
  @Nullable Object readValue(AvroInput input) throws MalformedRecordException;
}
