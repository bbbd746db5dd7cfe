package io.weir.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs.AddedValues;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"SameNameButDifferent", "UnusedNestedClass"}) // Versions share type names.
class EarlierSchemaTest {
  private interface Version1 {
    enum State {
      OPEN,
      CLOSED
    }

    sealed interface Event {}

    record Started(int count, String name) implements Event {}

    record Stopped(Map<String, State> states) implements Event {}

    record Batch(List<Event> events) {}
  }

  private interface Version2 {
    enum State {
      UNKNOWN,
      CLOSED,
      OPEN
    }

    sealed interface Event {}

    record Paused() implements Event {}

    record Started(String name, long limit, int count, List<String> tags) implements Event {
      @DefaultFor("limit")
      static final long NO_LIMIT = -1;
    }

    record Stopped(Map<String, State> states) implements Event {}

    record Batch(List<Event> events) {}
  }

  @Test
  void writesTheBytesOfTheEarlierType() {
    var random = new Random(1);
    Codec<Version2.Batch> codec = createCodec(AddedValues.REFUSE);
    for (int index = 0; index < 200; index++) {
      int count = random.nextInt();
      String name = Long.toString(random.nextLong());
      String state = random.nextBoolean() ? "OPEN" : "CLOSED";
      var earlier =
          new Version1.Batch(
              List.of(
                  new Version1.Started(count, name),
                  new Version1.Stopped(Map.of(name, Version1.State.valueOf(state)))));
      var current =
          new Version2.Batch(
              List.of(
                  new Version2.Started(name, Version2.Started.NO_LIMIT, count, List.of()),
                  new Version2.Stopped(Map.of(name, Version2.State.valueOf(state)))));
      byte[] bytes = codec.toBytes(current);
      assertThat(bytes).isEqualTo(Codecs.forType(Version1.Batch.class).toBytes(earlier));
      assertThat(codec.fromBytes(bytes)).isEqualTo(current);
    }
  }

  @Test
  void omitsOrRefusesTheValueOfAnAddedComponent() {
    var batch = new Version2.Batch(List.of(new Version2.Started("a", 5, 1, List.of())));
    assertThat(
            Codecs.forType(Version1.Batch.class)
                .fromBytes(createCodec(AddedValues.OMIT).toBytes(batch)))
        .isEqualTo(new Version1.Batch(List.of(new Version1.Started(1, "a"))));
    assertThatIllegalStateException()
        .isThrownBy(() -> createCodec(AddedValues.REFUSE).toBytes(batch))
        .withMessageContaining("Started.limit");
  }

  @Test
  void refusesAddedSubtypesAndConstants() {
    Codec<Version2.Batch> codec = createCodec(AddedValues.OMIT);
    assertThatIllegalStateException()
        .isThrownBy(() -> codec.toBytes(new Version2.Batch(List.of(new Version2.Paused()))))
        .withMessageContaining("Paused");
    var stopped = new Version2.Stopped(Map.of("a", Version2.State.UNKNOWN));
    assertThatIllegalStateException()
        .isThrownBy(() -> codec.toBytes(new Version2.Batch(List.of(stopped))))
        .withMessageContaining("UNKNOWN");
  }

  @Test
  void refusesRemovedAndWidenedComponents() {
    for (String schema : List.of("record(name:string,owner:string)", "record(limit:int)")) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> Codecs.forEarlierSchema(Version2.Started.class, schema, AddedValues.OMIT));
    }
  }

  private static Codec<Version2.Batch> createCodec(AddedValues addedValues) {
    return Codecs.forEarlierSchema(
        Version2.Batch.class, Codecs.getSchema(Version1.Batch.class), addedValues);
  }
}
