package io.weir.runtime.operator.join;

import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.record.CurrentRecord;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the records that a broadcast join takes by direct call, so that their lookups overlap.
 */
final class LookupBatch {

  private final CurrentRecord current;
  private final VersionTable versions;
  private final BiConsumer<Object, @Nullable Object> join;
  private final KeyBatch keys;
  private final CurrentRecord[] records;
  private final Object[] values;
  private final long[] times = new long[KeyBatch.MAX_SIZE];
  private final @Nullable Object[] versionValues = new Object[KeyBatch.MAX_SIZE];
  private final CurrentRecord interrupted = new CurrentRecord(0);

  LookupBatch(
      KeyBatch keys,
      CurrentRecord current,
      VersionTable versions,
      BiConsumer<Object, @Nullable Object> join) {
    this.current = current;
    this.versions = versions;
    this.join = join;
    this.keys = keys;
    values = new Object[KeyBatch.MAX_SIZE];
    records =
        Stream.generate(() -> new CurrentRecord(0))
            .limit(values.length)
            .toArray(CurrentRecord[]::new);
  }

  void addRecord(Object key, Object value) {
    int index = keys.getCount();
    records[index].copyFrom(current);
    times[index] = TemporalJoinOperator.getLookupTime(current);
    values[index] = value;
    if (keys.addKey(key)) {
      joinRecords();
    }
  }

  /** Joins the collected records, each as the current record. */
  void joinRecords() {
    int count = keys.getCount();
    interrupted.copyFrom(current);
    versions.findValues(keys, times, versionValues);
    for (int index = 0; index < count; index++) {
      current.copyFrom(records[index]);
      join.accept(values[index], versionValues[index]);
    }
    current.copyFrom(interrupted);
    Arrays.fill(values, 0, count, null);
    keys.finishBatch();
  }
}
