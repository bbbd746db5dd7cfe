package io.weir.format.protobuf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.MessageOptions;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpServer;
import io.weir.api.connector.ServerIdProvider;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.format.registry.SchemaRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The indexes of a message name its type in the schema that the registry has. */
final class MessageIndexTest {
  private final Random random = new Random(1);
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String url = "http://127.0.0.1:" + server.getAddress().getPort();

  /** The registry fails while it is empty. */
  private volatile String registeredText = "";

  private volatile boolean refusesReads;

  MessageIndexTest() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = "{\"id\":1,\"schemaType\":\"PROTOBUF\",\"schema\":\"%s\"}";
            boolean refused = refusesReads && exchange.getRequestMethod().equals("GET");
            exchange.sendResponseHeaders(registeredText.isEmpty() ? 503 : refused ? 403 : 200, 0);
            exchange.getResponseBody().write(body.formatted(registeredText).getBytes(UTF_8));
          }
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  /** Two sinks share each file, and their tasks have only what the submission has stored. */
  @Test
  void writesTheIndexesOfARandomlyReorderedSchema() throws Exception {
    for (int round = 0; round < 10; round++) {
      DescriptorProto root = createType("Root", 3);
      FileDescriptor local = buildFile(root.getNestedTypeList());
      FileDescriptor registered = buildFile(shuffleTypes(root.getNestedTypeList()));
      List<Message> messages = List.of(createMessage(local), createMessage(local));
      var parameters = new HashMap<>(Map.of("schema-registry.url", url));
      registeredText = Base64.getEncoder().encodeToString(registered.toProto().toByteArray());
      for (Message message : messages) {
        ((ServerIdProvider) createEncoder(message, Map.of("schema-registry.url", url)))
            .fetchServerIds()
            .forEach((name, id) -> parameters.put(ServerIdProvider.PARAMETER_PREFIX + name, id));
      }
      registeredText = "";

      for (Message message : messages) {
        var input = CodedInputStream.newInstance(encodeMessage(message, parameters));
        input.skipRawBytes(5);
        int count = input.readSInt32();
        Descriptor type = registered.getMessageTypes().get(count == 0 ? 0 : input.readSInt32());
        for (int depth = 1; depth < count; depth++) {
          type = type.getNestedTypes().get(input.readSInt32());
        }
        assertThat(type.getFullName()).isEqualTo(message.getDescriptorForType().getFullName());
        assertThat(DynamicMessage.parseFrom(type, input).toString()).isEqualTo(message.toString());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOnlyATypeAfterAMapFieldWithoutTheRegisteredDescriptor(boolean refusesReads)
      throws Exception {
    this.refusesReads = refusesReads;
    DescriptorProto entry =
        createType("TagsEntry", 0).toBuilder()
            .setOptions(MessageOptions.newBuilder().setMapEntry(true))
            .build();
    Descriptor outer =
        buildFile(
                List.of(
                    createType("Outer", 0).toBuilder()
                        .addAllNestedType(
                            List.of(createType("Before", 0), entry, createType("After", 0)))
                        .build()))
            .findMessageTypeByName("Outer");
    registeredText = "message Outer {}";
    Map<String, String> parameters = Map.of("schema-registry.url", url);

    assertThat(
            encodeMessage(
                DynamicMessage.getDefaultInstance(outer.findNestedTypeByName("Before")),
                parameters))
        .containsExactly(0, 0, 0, 0, 1, 4, 0, 0);
    Message after = DynamicMessage.getDefaultInstance(outer.findNestedTypeByName("After"));
    assertThatThrownBy(((ServerIdProvider) createEncoder(after, parameters))::fetchServerIds)
        .hasMessageContainingAll("grid.Outer.After", "format=serialized");
  }

  private DescriptorProto createType(String name, int depth) {
    var type =
        DescriptorProto.newBuilder()
            .setName(name)
            .addField(
                FieldDescriptorProto.newBuilder()
                    .setName("power")
                    .setNumber(random.nextInt(1, 1000))
                    .setType(FieldDescriptorProto.Type.TYPE_SINT64));
    for (int count = depth == 0 ? 0 : random.nextInt(2, 5); count > 0; count--) {
      type.addNestedType(createType("Type" + count, depth - 1));
    }
    return type.build();
  }

  private List<DescriptorProto> shuffleTypes(List<DescriptorProto> types) {
    var shuffled = new ArrayList<DescriptorProto>();
    for (DescriptorProto type : types) {
      shuffled.add(
          type.toBuilder()
              .clearNestedType()
              .addAllNestedType(shuffleTypes(type.getNestedTypeList()))
              .build());
    }
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private Message createMessage(FileDescriptor file) {
    Descriptor type = file.getMessageTypes().get(random.nextInt(2));
    for (int depth = random.nextInt(3); depth > 0; depth--) {
      type = type.getNestedTypes().get(random.nextInt(2));
    }
    return DynamicMessage.newBuilder(type)
        .setField(type.findFieldByName("power"), random.nextLong())
        .build();
  }

  private static FileDescriptor buildFile(List<DescriptorProto> types) throws Exception {
    return FileDescriptor.buildFrom(
        FileDescriptorProto.newBuilder()
            .setName("grid.proto")
            .setPackage("grid")
            .setSyntax("proto3")
            .addAllMessageType(types)
            .build(),
        new FileDescriptor[0]);
  }

  private static Encoder<Message> createEncoder(Message message, Map<String, String> parameters) {
    return Protobuf.createEncoder(
        SchemaRegistry.fromParameters(parameters), "value", message, value -> value);
  }

  private static byte[] encodeMessage(Message message, Map<String, String> parameters) {
    var output = new ByteWriter();
    createEncoder(message, parameters).encodeValue(message, output);
    return output.toByteArray();
  }
}
