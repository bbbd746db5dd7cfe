package io.weir.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"SameNameButDifferent", "UnusedNestedClass"}) // Versions share type names.
class SchemaEvolutionTest {
  private interface Version1 {
    enum State {
      OPEN,
      CLOSED
    }

    sealed interface Event {}

    record Started(int count) implements Event {}

    record Stopped(State state) implements Event {}
  }

  private interface Version2 {
    enum State {
      UNKNOWN,
      CLOSED,
      OPEN
    }

    sealed interface Event {}

    record Paused() implements Event {}

    record Started(String owner, long count) implements Event {}

    record Stopped(State state) implements Event {}
  }

  record WithDefaults(int id, String unit, long limit) {
    @DefaultFor("unit")
    static final String DEFAULT_UNIT = "kW";

    @DefaultFor("limit")
    static final long NO_LIMIT = -1;
  }

  @Test
  void compilesOneReaderForEachStoredSchema() {
    assertThat(Codecs.forStoredSchema(WithDefaults.class, "record(id:int)"))
        .isSameAs(Codecs.forStoredSchema(WithDefaults.class, "record(id:int)"))
        .isNotSameAs(
            Codecs.forStoredSchema(WithDefaults.class, Codecs.getSchema(WithDefaults.class)));
  }

  @Test
  void givesAnAddedComponentItsDeclaredDefault() {
    var output = new ByteWriter();
    Codecs.forType(Integer.class).writeValue(7, output);
    assertThat(
            Codecs.forStoredSchema(WithDefaults.class, "record(id:int)")
                .readValue(
                    new ByteReader().wrapRange(output.toByteArray(), 0, output.getPosition())))
        .isEqualTo(new WithDefaults(7, "kW", -1));
  }

  @Test
  void ignoresRecordClassNames() {
    record Stored(int count, String name) {}
    record Current(int count, String name) {}
    assertThat(Codecs.getSchema(Current.class)).isEqualTo(Codecs.getSchema(Stored.class));
  }

  @Test
  void matchesReorderedComponentsByName() {
    record Stored(int first, int second, int third, String fourth, String fifth) {}
    record Current(String fifth, int third, int first, String fourth, int second) {}
    assertThat(upgradeValue(Stored.class, new Stored(1, 2, 3, "4", "5"), Current.class))
        .isEqualTo(new Current("5", 3, 1, "4", 2));
  }

  @Test
  void setsAddedScalarsToZeroOrNull() {
    record Stored(int kept) {}
    record Current(long total, String name, int kept, boolean flag, double ratio, Long boxed) {}
    assertThat(upgradeValue(Stored.class, new Stored(7), Current.class))
        .isEqualTo(new Current(0, null, 7, false, 0, null));
  }

  @Test
  void setsAddedCollectionsToEmpty() {
    record Stored(int count) {}
    record Current(List<String> tags, int count, Set<Long> ids, Map<String, Long> totals) {}
    assertThat(upgradeValue(Stored.class, new Stored(1), Current.class))
        .isEqualTo(new Current(List.of(), 1, Set.of(), Map.of()));
  }

  @Test
  void skipsRemovedComponentsOfEveryKind() {
    record Stored(
        long total,
        String name,
        int first,
        Version1.State state,
        Map<String, List<Version1.Event>> events,
        Set<Double> ratios,
        Long boxed,
        int last) {}
    record Current(int first, int last) {}
    var stored =
        new Stored(
            1,
            "€",
            2,
            Version1.State.CLOSED,
            Map.of(
                "a", List.of(new Version1.Started(3), new Version1.Stopped(Version1.State.OPEN))),
            Set.of(0.5),
            null,
            4);
    assertThat(upgradeValue(Stored.class, stored, Current.class)).isEqualTo(new Current(2, 4));
  }

  @Test
  void widensIntegersWithSignExtension() {
    record Stored(int plain, int boxed, Integer absent, Map<Integer, List<Integer>> nested) {}
    record Current(long plain, Long boxed, Long absent, Map<Long, List<Long>> nested) {}
    assertThat(
            upgradeValue(
                Stored.class, new Stored(-1, -2, null, Map.of(-3, List.of(-4))), Current.class))
        .isEqualTo(new Current(-1, -2L, null, Map.of(-3L, List.of(-4L))));
    assertThat(upgradeValue(Integer.class, -5, Long.class)).isEqualTo(-5L);
  }

  @Test
  void matchesConstantsAndSubtypesByName() {
    assertThat(upgradeValue(Version1.Event.class, new Version1.Started(3), Version2.Event.class))
        .isEqualTo(new Version2.Started(null, 3));
    assertThat(
            upgradeValue(
                Version1.Event.class,
                new Version1.Stopped(Version1.State.OPEN),
                Version2.Event.class))
        .isEqualTo(new Version2.Stopped(Version2.State.OPEN));
  }

  @Test
  void reportsLossyComponentChanges() {
    record Stored(Long count) {}
    record Narrowed(Integer count) {}
    record Unboxed(long count) {}
    record Retyped(String count) {}
    for (Class<?> type : List.of(Narrowed.class, Unboxed.class, Retyped.class)) {
      assertThat(Codecs.findIncompatibility(Codecs.getSchema(Stored.class), type))
          .contains(type.getSimpleName() + ".count");
    }
  }

  @Test
  void reportsRemovedConstantsAndSubtypes() {
    assertThat(
            Codecs.findIncompatibility(
                Codecs.getSchema(Version2.State.class), Version1.State.class))
        .contains("UNKNOWN");
    assertThat(
            Codecs.findIncompatibility(
                Codecs.getSchema(Version2.Event.class), Version1.Event.class))
        .contains("Paused");
  }

  @Test
  void findsRemovedComponentsInCollectionsAndSubtypesOnlyOnce() {
    String stored =
        "record(old:int,events:map(:record(id:int),:list(:union(Started:record(count:int)))))";
    String later =
        "record(events:map(:record(key:int),:list(:union(Paused:record,Started:record))))";
    RemovedComponents removed = RemovedComponents.findRemoved(stored, later);
    assertThat(removed.paths()).containsExactly("old", "events[].id", "events[][].Started.count");
    assertThat(RemovedComponents.findRemoved(removed.markedSchema(), later))
        .isEqualTo(new RemovedComponents(List.of(), removed.markedSchema()));
  }

  private static <S, T> T upgradeValue(Class<S> storedType, S value, Class<T> type) {
    String schema = Codecs.getSchema(storedType);
    assertThat(Codecs.findIncompatibility(schema, type)).isNull();
    var input = new ByteReader(Codecs.forType(storedType).toBytes(value));
    T result = Codecs.forStoredSchema(type, schema).readValue(input);
    assertThat(input.getRemaining()).isZero();
    return result;
  }
}
