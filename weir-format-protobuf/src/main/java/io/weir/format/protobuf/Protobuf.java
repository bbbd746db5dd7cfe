package io.weir.format.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.format.registry.RegistryDecoder;
import io.weir.format.registry.RegistryEncoder;
import io.weir.format.registry.RegistrySchema;
import io.weir.format.registry.SchemaRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decoders and encoders of Protobuf messages in a schema registry's wire format. A payload starts
 * with the indexes of its message type in the schema's file. Weir's streams carry records, so a
 * function converts each message.
 */
public final class Protobuf {
  private static final String SCHEMA_TYPE = "PROTOBUF";

  private Protobuf() {}

  /**
   * Returns a decoder of the messages whose type has the full name of {@code prototype}, in any
   * version of its schema. Others are malformed, and so is one for which {@code converter} throws
   * an IllegalArgumentException.
   *
   * @param prototype the {@code getDefaultInstance()} of a generated class or a dynamic message
   */
  public static <M extends Message, T> Decoder<T> createDecoder(
      SchemaRegistry registry, M prototype, Function<? super M, ? extends T> converter) {
    String typeName = prototype.getDescriptorForType().getFullName();
    return new RegistryDecoder<>(
        registry,
        SCHEMA_TYPE,
        schema -> {
          int[] indexes = getIndexes(parseFile(schema), typeName);
          return (array, offset, length) -> {
            try {
              var input = CodedInputStream.newInstance(array, offset, length);
              if (!matchIndexes(input, indexes)) {
                throw new MalformedRecordException("its message type is not " + typeName);
              }
              return converter.apply(parseMessage(prototype, input));
            } catch (IOException | IllegalArgumentException exception) {
              throw new MalformedRecordException(String.valueOf(exception.getMessage()));
            }
          };
        });
  }

  /**
   * Returns an encoder that registers the file of {@code prototype} in {@code subject}, and each of
   * its imports in the subject of that file's name.
   *
   * @param subject by convention the topic's name with {@code -value}
   */
  public static <M extends Message, T> Encoder<T> createEncoder(
      SchemaRegistry registry, String subject, M prototype, Function<? super T, M> converter) {
    Descriptor type = prototype.getDescriptorForType();
    return new RegistryEncoder<>(
        registry,
        subject,
        describeFile(type.getFile()),
        type.getFullName(),
        registered -> encodeIndexes(findRegisteredIndexes(registered, type)),
        (T value, ByteWriter output) -> {
          M message = converter.apply(value);
          if (!message.getDescriptorForType().getFullName().equals(type.getFullName())) {
            throw new IllegalArgumentException(
                "messageType=%s is not the registered %s"
                    .formatted(message.getDescriptorForType().getFullName(), type.getFullName()));
          }
          output.writeBytes(message.toByteArray());
        });
  }

  private static FileDescriptorProto parseFile(RegistrySchema schema) {
    try {
      return FileDescriptorProto.parseFrom(Base64.getDecoder().decode(schema.text()));
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      throw new UncheckedIOException(
          new IOException(
              "the schema registry has not returned a Protobuf schema in format=serialized",
              exception));
    }
  }

  /**
   * A registry that normalizes a schema moves the entry types of its map fields, so only its own
   * descriptor tells the indexes. One that returns only text, or refuses the request, can serve a
   * type that follows none.
   */
  private static int[] findRegisteredIndexes(Optional<RegistrySchema> registered, Descriptor type) {
    String cause = "the registry refuses to return its schema with format=serialized";
    if (registered.isPresent()) {
      try {
        return getIndexes(parseFile(registered.get()), type.getFullName());
      } catch (UncheckedIOException exception) {
        cause = String.valueOf(exception.getMessage());
      }
    }
    if (followsMapEntry(type)) {
      throw new IllegalArgumentException(
          "the indexes of messageType=%s, which follows a map field, are unknown: %s"
              .formatted(type.getFullName(), cause));
    }
    return getIndexes(type.getFile().toProto(), type.getFullName());
  }

  private static boolean followsMapEntry(Descriptor type) {
    Descriptor parent = type.getContainingType();
    return parent != null
        && (followsMapEntry(parent)
            || parent.getNestedTypes().subList(0, type.getIndex()).stream()
                .anyMatch(sibling -> sibling.getOptions().getMapEntry()));
  }

  private static int[] getIndexes(FileDescriptorProto file, String typeName) {
    int[] indexes = findIndexes(file.getMessageTypeList(), file.getPackage(), typeName, List.of());
    if (indexes == null) {
      throw new IllegalArgumentException("the registered schema has no message type " + typeName);
    }
    return indexes;
  }

  /**
   * Returns the path of {@code typeName} among {@code messages} and their nested types, or null.
   * The entry types of map fields count, as in Confluent's serializers. For a schema that was
   * registered as text, which has none, the registry appends them to the declared types.
   */
  private static int @Nullable [] findIndexes(
      List<DescriptorProto> messages, String scope, String typeName, List<Integer> parentIndexes) {
    for (int index = 0; index < messages.size(); index++) {
      String name = (scope.isEmpty() ? "" : scope + ".") + messages.get(index).getName();
      var indexes = new ArrayList<>(parentIndexes);
      indexes.add(index);
      if (name.equals(typeName)) {
        return indexes.stream().mapToInt(Integer::intValue).toArray();
      }
      if (typeName.startsWith(name + ".")) {
        return findIndexes(messages.get(index).getNestedTypeList(), name, typeName, indexes);
      }
    }
    return null;
  }

  /** The count and the indexes are zigzag varints. A count of 0 stands for the single index 0. */
  private static boolean matchIndexes(CodedInputStream input, int[] expected) throws IOException {
    int count = input.readSInt32();
    if (count == 0) {
      return expected.length == 1 && expected[0] == 0;
    }
    boolean matches = count == expected.length;
    for (int index = 0; matches && index < count; index++) {
      matches = input.readSInt32() == expected[index];
    }
    return matches;
  }

  private static byte[] encodeIndexes(int[] indexes) {
    if (indexes.length == 1 && indexes[0] == 0) {
      return new byte[1];
    }
    var output = new ByteWriter();
    output.writeVarInt(indexes.length << 1);
    for (int index : indexes) {
      output.writeVarInt(index << 1);
    }
    return output.toByteArray();
  }

  @SuppressWarnings("unchecked")
  private static <M extends Message> M parseMessage(M prototype, CodedInputStream input)
      throws IOException {
    var message = (M) prototype.getParserForType().parseFrom(input);
    input.checkLastTagWas(0);
    return message;
  }

  /** A registry knows the files of protobuf-java itself. */
  private static RegistrySchema describeFile(FileDescriptor file) {
    return new RegistrySchema(
        SCHEMA_TYPE,
        Base64.getEncoder().encodeToString(file.toProto().toByteArray()),
        file.getDependencies().stream()
            .filter(imported -> !imported.getName().startsWith("google/protobuf/"))
            .map(
                imported ->
                    new RegistrySchema.Reference(
                        imported.getName(), imported.getName(), describeFile(imported)))
            .toList());
  }
}
