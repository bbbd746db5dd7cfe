package io.weir.format.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.Timestamp;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.format.registry.RegistryEncoder;
import io.weir.format.registry.RegistrySchema;
import io.weir.format.registry.SchemaRegistry;
import io.weir.testing.server.SchemaRegistryServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The message indexes of the wire format, and the versions of a message type. */
final class ProtobufTest {
  private static final String POWER = "field { name: 'power' number: 1 type: TYPE_INT32 }";

  @AutoClose private final SchemaRegistryServer server = new SchemaRegistryServer();
  private final SchemaRegistry registry =
      SchemaRegistry.fromParameters(Map.of("schema-registry.url", server.getUrl()));

  ProtobufTest() throws IOException {}

  @Test
  void writesTheIndexesOfTheMessageType() throws Exception {
    assertThat(encodeMessage(Timestamp.newBuilder().setSeconds(3).build()))
        .containsExactly(0, 0, 0, 0, 1, 0, 8, 3);

    var nested = DescriptorProto.ReservedRange.newBuilder().setStart(5).build();
    byte[] bytes = encodeMessage(nested);
    assertThat(bytes).containsExactly(0, 0, 0, 0, 2, 4, 4, 2, 8, 5);
    assertThat(createDecoder(nested).decodeValue(bytes, 0, bytes.length)).isEqualTo("start: 5");
    assertThatThrownBy(
            () ->
                createDecoder(DescriptorProto.ExtensionRange.getDefaultInstance())
                    .decodeValue(bytes, 0, bytes.length))
        .isInstanceOf(MalformedRecordException.class)
        .hasMessageContaining("its message type is not");
    assertThatThrownBy(
            () -> createDecoder(Timestamp.getDefaultInstance()).decodeValue(bytes, 0, bytes.length))
        .hasMessageContaining("has no message type google.protobuf.Timestamp");
  }

  /** The second version moves the type in its file, renames a field and adds an imported one. */
  @Test
  void readsAnotherVersionOfTheType() throws Exception {
    FileDescriptor common = buildFile("name: 'grid/common.proto' message_type { name: 'Tag' }");
    Descriptor first =
        buildFile("name: 'r.proto' message_type { name: 'Reading' %s }".formatted(POWER))
            .findMessageTypeByName("Reading");
    Descriptor second =
        buildFile(
                """
                name: 'r.proto' dependency: 'grid/common.proto' message_type { name: 'Other' }
                message_type { name: 'Reading' %s
                  field { name: 'tag' number: 2 type: TYPE_MESSAGE type_name: '.grid.Tag' } }"""
                    .formatted(POWER.replace("power", "watts")),
                common)
            .findMessageTypeByName("Reading");
    Decoder<Object> decoder =
        Protobuf.createDecoder(
            registry,
            DynamicMessage.getDefaultInstance(first),
            message -> message.getField(first.findFieldByName("power")));

    for (byte[] bytes :
        new byte[][] {encodeText(first, "power: 7"), encodeText(second, "watts: 7 tag {}")}) {
      assertThat(decoder.decodeValue(bytes, 0, bytes.length)).isEqualTo(7);
    }
    assertThat(server.listSchemas("grid/common.proto")).hasSize(1);
  }

  /** The compiler lists the entry type of a map field at the position of that field. */
  @Test
  void countsTheEntryTypeOfAnEarlierMapField() throws Exception {
    Descriptor inner =
        buildFile(
                """
                name: 'm.proto' message_type { name: 'Outer'
                  nested_type { name: 'TagsEntry' options { map_entry: true }
                    field { name: 'key' number: 1 type: TYPE_STRING }
                    field { name: 'value' number: 2 type: TYPE_STRING } }
                  nested_type { name: 'Inner' %s } }"""
                    .formatted(POWER))
            .findMessageTypeByName("Outer")
            .findNestedTypeByName("Inner");

    byte[] bytes = encodeText(inner, "power: 7");

    assertThat(bytes).containsExactly(0, 0, 0, 0, 1, 4, 0, 2, 8, 7);
    assertThat(
            createDecoder(DynamicMessage.getDefaultInstance(inner))
                .decodeValue(bytes, 0, bytes.length))
        .isEqualTo("power: 7");
  }

  @Test
  void rejectsNothingIfTheRegistryReturnsText() {
    var output = new ByteWriter();
    var schema = new RegistrySchema("PROTOBUF", "message Timestamp {}", List.of());
    new RegistryEncoder<String>(registry, "value", schema, (_, payload) -> payload.writeByte(0))
        .encodeValue("", output);
    byte[] bytes = output.toByteArray();

    assertThatThrownBy(
            () -> createDecoder(Timestamp.getDefaultInstance()).decodeValue(bytes, 0, bytes.length))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("format=serialized");
  }

  @Test
  void rejectsDamagedValuesAndThrowsNothingElse() {
    FileDescriptorProto message = Timestamp.getDescriptor().getFile().toProto();
    byte[] intact = encodeMessage(message);
    Decoder<String> decoder = createDecoder(message);
    var random = new Random(1);
    int rejectCount = 0;
    for (int count = 0; count < 2000; count++) {
      byte[] bytes = Arrays.copyOf(intact, random.nextInt(6, intact.length));
      bytes[random.nextInt(5, bytes.length)] = (byte) random.nextInt();
      try {
        var _ = decoder.decodeValue(bytes, 0, bytes.length);
      } catch (MalformedRecordException _) {
        rejectCount++;
      }
    }
    assertThat(rejectCount).isGreaterThan(1000);
  }

  private static FileDescriptor buildFile(String text, FileDescriptor... imports) throws Exception {
    return FileDescriptor.buildFrom(
        TextFormat.parse("syntax: 'proto3' package: 'grid' " + text, FileDescriptorProto.class),
        imports);
  }

  private Decoder<String> createDecoder(Message prototype) {
    return Protobuf.createDecoder(registry, prototype, message -> message.toString().strip());
  }

  private byte[] encodeText(Descriptor type, String text) throws IOException {
    DynamicMessage.Builder builder = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, builder);
    return encodeMessage(builder.build());
  }

  private byte[] encodeMessage(Message message) {
    var output = new ByteWriter();
    Protobuf.<Message, Message>createEncoder(registry, "value", message, value -> value)
        .encodeValue(message, output);
    return output.toByteArray();
  }
}
