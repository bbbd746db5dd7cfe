package io.weir.runtime.plan;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The maps and filters through which the records of a source reach {@code input}.
 *
 * @param steps in the order in which a record passes them
 */
record RecordPath(String sourceId, Operation.Read<?> read, List<Operation> steps, Input input) {
  /** Returns the paths to {@code port} of {@code node} that have no other operator. */
  static List<RecordPath> listPaths(Node node, int port) {
    var paths = new ArrayList<RecordPath>();
    for (Input input : node.inputs()) {
      if (input.port() == port) {
        collectPaths(input, List.of(), input, paths);
      }
    }
    return paths;
  }

  Class<?> getSourceType() {
    return read.source().getRecordType();
  }

  /** A source's type needs no codec if a map precedes each edge. */
  boolean hasSourceCodec() {
    return SourceRules.findTypeError(getSourceType()) == null;
  }

  /** Returns null if a filter drops {@code sourceRecord}, or if a step throws. */
  @SuppressWarnings("unchecked")
  @Nullable Object mapRecord(Object sourceRecord) {
    Object record = sourceRecord;
    try {
      for (Operation step : steps) {
        if (step instanceof Operation.Convert<?, ?> map) {
          record = ((Function<Object, ?>) map.function()).apply(record);
        } else if (step instanceof Operation.Filter<?> filter
            && !((Predicate<Object>) filter.function()).test(record)) {
          return null;
        }
      }
      return record;
    } catch (OutOfMemoryError error) {
      throw error;
    } catch (Throwable _) {
      // A repair may have skipped this record, or the source may have rejected it.
      return null;
    }
  }

  private static void collectPaths(
      Input input, List<Operation> laterSteps, Input keyedInput, List<RecordPath> paths) {
    if (input.output().tag() != null) {
      return;
    }
    Node producer = input.output().node();
    switch (producer.operation()) {
      case Operation.Read<?> read ->
          paths.add(new RecordPath(producer.name(), read, laterSteps, keyedInput));
      case Operation.Convert<?, ?> _, Operation.Filter<?> _ -> {
        var steps = new ArrayList<>(laterSteps);
        steps.addFirst(producer.operation());
        producer.inputs().forEach(upstream -> collectPaths(upstream, steps, keyedInput, paths));
      }
      default -> {}
    }
  }
}
