package io.weir.format.registry;

import java.util.List;

/**
 * A schema in a registry.
 *
 * @param type {@code AVRO}, {@code PROTOBUF} or {@code JSON}
 * @param text for Protobuf, a serialized {@code FileDescriptorProto} in Base64
 */
public record RegistrySchema(String type, String text, List<Reference> references) {
  /** A schema that another one imports under {@code name}, with the subject that has it. */
  public record Reference(String name, String subject, RegistrySchema schema) {}
}
