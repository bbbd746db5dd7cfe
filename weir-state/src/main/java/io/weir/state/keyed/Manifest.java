package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Codecs;
import io.weir.state.file.Run;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.ListParts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a store's namespaces as of one checkpoint. Its version also covers the formats of
 * runs and deltas.
 */
public record Manifest(List<NamespaceRuns> namespaces) {
  /** Version 2 is a subset without lists in parts, and version 1 also lacks packed sections. */
  private static final byte FORMAT_VERSION = 3;

  /**
   * One namespace.
   *
   * @param runs newest first
   * @param drainedThrough the last key that has been polled
   */
  public record NamespaceRuns(NamespaceId id, List<Run> runs, @Nullable StoredKey drainedThrough) {}

  /** Identifies a namespace within a store. */
  public record NamespaceId(String table, int maxListLength, long namespace) {
    /** Returns {@code listOrder} for a table of lists. Values have no parts. */
    ListParts selectParts(ListParts listOrder) {
      return maxListLength == KeyedStore.NO_LIST ? ListParts.WHOLE : listOrder;
    }
  }

  public static Manifest readFrom(byte[] bytes) {
    var input = new ByteReader(bytes);
    byte version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          "keyed state has formatVersion="
              + version
              + ", and this release reads 1 to "
              + FORMAT_VERSION);
    }
    return Codecs.forType(Manifest.class).readValue(input);
  }

  /** Returns the files that the runs lie in. */
  public Set<String> listFiles() {
    return namespaces.stream()
        .flatMap(namespace -> namespace.runs().stream())
        .map(Run::file)
        .collect(Collectors.toSet());
  }

  Manifest replaceRuns(BiFunction<NamespaceId, List<Run>, List<Run>> replacement) {
    return new Manifest(
        namespaces.stream()
            .map(
                stored ->
                    new NamespaceRuns(
                        stored.id(),
                        replacement.apply(stored.id(), stored.runs()),
                        stored.drainedThrough()))
            .toList());
  }

  /**
   * Returns a manifest with the runs of {@code newer} above those of this one. Neither may drain.
   */
  public Manifest addRuns(Manifest newer) {
    var runsById = new LinkedHashMap<NamespaceId, List<Run>>();
    Stream.concat(newer.namespaces.stream(), namespaces.stream())
        .forEach(
            stored ->
                runsById
                    .computeIfAbsent(stored.id(), _ -> new ArrayList<>())
                    .addAll(stored.runs()));
    return fromRuns(runsById);
  }

  static Manifest fromRuns(Map<NamespaceId, List<Run>> runsById) {
    return new Manifest(
        runsById.entrySet().stream()
            .map(runs -> new NamespaceRuns(runs.getKey(), runs.getValue(), null))
            .toList());
  }

  public byte[] toBytes() {
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    Codecs.forType(Manifest.class).writeValue(this, output);
    return output.toByteArray();
  }
}
