package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.state.ValueSpec;
import io.weir.simulation.CompactedLog.Entry;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A temporal join publishes only the rows of a run over the complete log of its versions. */
@Tag("simulation")
final class MissingVersionsTest {
  private static final String ERROR = "--allow-partial-results=join:versions";
  private static final int KEY_COUNT = 8;

  /** With the parameter {@code filter}, a version with this id does not reach the join. */
  private static final int FILTERED_ID = 1_000_000;

  /** A version with this id belongs to the join's next key. */
  private static final int MOVED_ID = 2_000_000;

  record Row(int reading, int version) {}

  /** When the log loses records that the job has to read. */
  private enum Trigger {
    SUBMISSION,
    STOP,
    REWIND
  }

  @TempDir Path directory;
  private final Map<String, String> parameters = new HashMap<>();
  private UpdateScenario scenario;
  private CompactedLog readings;
  private CompactedLog versions;
  private Random random;
  private Trigger trigger;
  private int joinKeyCount = KEY_COUNT;

  /** The rows that the job has published before a rewind. */
  private int earlierRowCount;

  @SeededTest(seedCount = 24)
  void publishesNoRowWithALostVersion(long seed) {
    createScenario(seed);
    versions.fetchSize = 1 + random.nextInt(20);
    loseVersions(true);
    appendEntries(20, true);
    List<String> nodeIds = List.copyOf(scenario.cluster.nodes.keySet());
    scenario.cluster.restartNode(nodeIds.get(random.nextInt(nodeIds.size())), 300);
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());
    scenario.advanceClock(2000);

    assertThat(readRows()).isSubsetOf(computeRows());
    if (!hasAllRows()) {
      assertThat(hasFailed()).isTrue();
      parameters.put(ALLOW_PARTIAL_RESULTS, "join:versions");
      assertThat(scenario.updateJob(parameters)).isCompleted();
      scenario.waitUntil(this::hasAllRows);
    }
  }

  @SeededTest(seedCount = 9)
  void joinsTheRecordsThatAreNewerThanTheGaps(long seed) {
    createScenario(seed);
    versions.fetchSize = 1 + random.nextInt(20);
    loseVersions(false);
    appendEntries(30, true);
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(computeRows());
  }

  /** The job reads the gaps, the readings and the later versions in one backlog. */
  @SeededTest(seedCount = 4)
  void joinsABacklogWithTheVersionsThatHaveSurvivedTheCompaction(long seed) {
    createScenario(seed);
    appendEntries(40, false);
    appendAllKeys();
    versions.compactLog(true);
    appendEntries(60, true);
    appendHeartbeats();
    scenario.submitJob(parameters);

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(computeRows());
  }

  @SeededTest(seedCount = 4)
  void keepsNoKeyWhoseTombstoneHasExpiredDuringAStop(long seed) {
    createScenario(seed);
    scenario.submitJob(parameters);
    appendAllKeys();
    scenario.advanceClock(2000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    versions.appendEntry(CompactedLog.TOMBSTONE, 3);
    for (int count = 0; count < 5; count++) {
      appendHeartbeat();
    }
    versions.compactLog(true);
    assertThat(scenario.updateJob(parameters)).isCompleted();
    readings.appendEntry(0, 3);
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).isEmpty();
    assertThat(scenario.cluster.listRecords())
        .flatMap(record -> record.errors())
        .anyMatch(failure -> failure.error().message().contains("no longer has key=3"));
  }

  @SeededTest(seedCount = 6)
  void publishesNoRowWithAVersionWhoseReplacementWasFiltered(long seed) {
    createScenario(seed);
    versions.decodesKeys = seed % 2 == 0;
    parameters.put("filter", "true");
    stopAfterAllKeys();
    replaceVersion(3, FILTERED_ID);
    assertThat(scenario.updateJob(parameters)).isCompleted();

    assertNoWrongRow();
  }

  @SeededTest(seedCount = 6)
  void joinsAVersionFromBeforeTheStopThatTheLogStillHas(long seed) {
    createScenario(seed);
    versions.decodesKeys = seed % 2 == 0;
    stopAfterAllKeys();
    for (int key = 0; key < KEY_COUNT; key++) {
      versions.appendEntry(CompactedLog.INVISIBLE, key);
      scenario.advanceClock(10);
      readings.appendEntry(key, key);
    }
    compactVersions();
    assertThat(scenario.updateJob(parameters)).isCompleted();
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(computeRows());
  }

  /** The function holds the replacement until the other partition's time has reached it. */
  @SeededTest(seedCount = 4)
  void joinsNewerRecordsWithTheVersionsOfAStatefulFunction(long seed) {
    createScenario(seed);
    versions.decodesKeys = false;
    parameters.put("function", "true");
    stopAfterAllKeys();
    versions.appendEntry(versions.history.size(), 3);
    appendHeartbeat();
    scenario.advanceClock(10);
    versions.appendEntry(versions.history.size(), 3);
    versions.compactKey(3);
    assertThat(scenario.updateJob(parameters)).isCompleted();
    scenario.advanceClock(2000);
    readings.appendEntry(0, 3);
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(computeRows());
  }

  @Test
  @ExpectedFailure(value = "unread-key-lacks-version", message = "the published rows")
  void publishesNoRowOfAnUnreadKeyWhoseReplacementWasFiltered() {
    createScenario(1);
    parameters.put("filter", "true");
    replaceVersion(3, FILTERED_ID);
    scenario.submitJob(parameters);

    assertNoWrongRow();
  }

  @Test
  @ExpectedFailure(value = "unread-key-lacks-version", message = "the published rows")
  void publishesNoRowOfAKeyWhoseOnlyVersionExpiredBeforeTheSubmission() {
    createScenario(1);
    versions.appendEntry(0, 3);
    versions.appendEntry(1, 5);
    scenario.advanceClock(10);
    readings.appendEntry(0, 3);
    while (versions.fetchStartRanges(StartPosition.earliest()).getLast().startOffset() == 0) {
      versions.truncateLog(false);
    }
    scenario.submitJob(parameters);

    assertNoWrongRow();
  }

  /** The log's keys 3 and 11 are both key 3 of the join. */
  @Test
  void publishesNoRowWithALostVersionOfAnotherCompactionKey() {
    createScenario(1);
    versions.decodesKeys = false;
    versions.confirmsRecords = true;
    appendAllKeys();
    replaceVersion(3 + KEY_COUNT, 100);
    scenario.submitJob(parameters);

    assertNoWrongRow();
  }

  /** Each key of the join has three keys of the log, in both partitions. */
  @SeededTest(seedCount = 12)
  void publishesNoRowWithALostVersionOfRandomCompactionKeys(long seed) {
    createScenario(seed);
    joinKeyCount = 3;
    versions.decodesKeys = false;
    versions.confirmsRecords = seed % 3 > 0;
    if (!versions.confirmsRecords) {
      stopAfterAllKeys();
    }
    int lostKey = random.nextInt(3 * joinKeyCount);
    appendOtherKeys(lostKey, 8);
    versions.appendEntry(versions.history.size(), lostKey);
    scenario.advanceClock(10);
    readings.appendEntry(0, lostKey % joinKeyCount);
    appendOtherKeys(lostKey, 2);
    versions.appendEntry(versions.history.size(), lostKey);
    versions.history.stream().map(Entry::key).distinct().forEach(versions::compactKey);
    if (versions.confirmsRecords) {
      scenario.submitJob(parameters);
    } else {
      assertThat(scenario.updateJob(parameters)).isCompleted();
    }

    assertNoWrongRow();
  }

  /** The log spans less time than confirms the first time of a partition. */
  @SeededTest(seedCount = 4)
  void publishesNoRowWithALostVersionBeforeItsPartitionHasALogTime(long seed) {
    createScenario(seed);
    parameters.put("jumps", "true");
    if (seed % 2 == 0) {
      appendAllKeys();
    }
    replaceVersion(3, 100);
    scenario.submitJob(parameters);
    scenario.advanceClock(2000);

    assertNoWrongRow();
  }

  @SeededTest(seedCount = 2)
  void joinsADeletedKeyAfterARewindPastRetention(long seed) {
    createScenario(seed);
    scenario.submitJob(parameters);
    appendAllKeys();
    appendAllKeys();
    appendHeartbeats();
    scenario.advanceClock(2000);
    while (versions.fetchStartRanges(StartPosition.earliest()).getLast().startOffset() == 0) {
      versions.truncateLog(true);
    }
    assertThat(rewindJob("join")).isCompleted();
    for (int id : List.of(100, 101, 102, CompactedLog.TOMBSTONE)) {
      versions.appendEntry(id, 3);
      scenario.advanceClock(10);
    }
    scenario.advanceClock(3000);
    readings.appendEntry(0, 3);
    scenario.advanceClock(1);
    versions.appendEntry(103, 3);

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).containsExactlyElementsOf(computeRows());
  }

  /** The log's key 11 is key 3 of the join, until its replacement belongs to key 4. */
  @Test
  @ExpectedFailure(value = "other-compaction-key-hides-version", message = "the published rows")
  void publishesNoRowWithALostVersionWhoseReplacementHasAnotherKey() {
    createScenario(1);
    versions.decodesKeys = false;
    versions.confirmsRecords = true;
    appendAllKeys();
    replaceVersion(3 + KEY_COUNT, MOVED_ID);
    scenario.submitJob(parameters);

    assertNoWrongRow();
  }

  @SeededTest(seedCount = 4)
  void joinsTheOtherKeysAfterTheLastRecordOfOneWasFiltered(long seed) {
    resumeAfterFilteredRecord(seed);
    for (int key = 0; key < KEY_COUNT; key++) {
      if (key != 3) {
        readings.appendEntry(key, key);
      }
    }
    appendHeartbeats();
    scenario.waitUntil(() -> hasAllRows() || hasFailed());
    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(computeRows());

    versions.appendEntry(versions.history.size(), 3);
    scenario.advanceClock(10);
    readings.appendEntry(3, 3);
    scenario.waitUntil(() -> hasAllRows() || hasFailed());
    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(computeRows());
  }

  @Test
  @ExpectedFailure(value = "filtered-version-stops-resumption", message = "the published rows")
  void joinsAKeyWhoseLastRecordWasFilteredBeforeTheGap() {
    resumeAfterFilteredRecord(1);
    readings.appendEntry(0, 3);
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).as("the published rows").isEqualTo(computeRows());
  }

  @SeededTest(seedCount = 2)
  void publishesNoRowWithALostVersionLongAfterItsGap(long seed) {
    createScenario(seed);
    parameters.put("filter", "true");
    stopAfterAllKeys();
    versions.appendEntry(versions.history.size(), 3);
    versions.appendEntry(FILTERED_ID, 3);
    versions.compactKey(3);
    assertThat(scenario.updateJob(parameters)).isCompleted();
    appendHeartbeats();
    scenario.advanceClock(10_000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.updateJob(parameters)).isCompleted();
    readings.appendEntry(0, 3);

    assertNoWrongRow();
  }

  /** The version's tombstone expires unread, or a filtered record replaces an unread version. */
  @SeededTest(seedCount = 6)
  void publishesNoRowWithALostVersionOfATableThatIsTooLargeToCompare(long seed) {
    createScenario(seed);
    parameters.put("filter", "true");
    versions.maxComparedOffsetCount = random.nextInt(1, 3);
    stopAfterAllKeys();
    int key = random.nextInt(4);
    if (seed % 2 == 0) {
      versions.appendEntry(CompactedLog.TOMBSTONE, key);
    } else {
      versions.appendEntry(versions.history.size(), key);
      versions.appendEntry(FILTERED_ID, key);
    }
    for (int count = 0; count < 5; count++) {
      appendHeartbeat();
    }
    versions.compactLog(true);
    assertThat(scenario.updateJob(parameters)).isCompleted();
    appendHeartbeats();
    scenario.advanceClock(10_000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.updateJob(parameters)).isCompleted();
    readings.appendEntry(0, key);

    assertNoWrongRow();

    parameters.put("weir.allow-partial-results", "join:versions");
    assertThat(scenario.updateJob(parameters)).isCompleted();
    scenario.waitUntil(this::hasAllRows);
  }

  @Test
  @ExpectedFailure(value = "large-table-stops-after-gap", message = "the published rows")
  void joinsAnUnchangedKeyOfATableThatIsTooLargeToCompare() {
    createScenario(1);
    versions.maxComparedOffsetCount = 1;
    stopAfterAllKeys();
    versions.appendEntry(versions.history.size(), 5);
    versions.appendEntry(versions.history.size(), 5);
    compactVersions();
    assertThat(scenario.updateJob(parameters)).isCompleted();
    scenario.advanceClock(10);
    readings.appendEntry(0, 3);
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).as("the published rows").isEqualTo(computeRows());
  }

  @SeededTest(seedCount = 4)
  void publishesNoRowWithALostVersionAfterARestartBeforeTheEndOfItsGap(long seed) {
    createScenario(seed);
    parameters.put("filter", "true");
    stopAfterAllKeys();
    replaceVersion(3, FILTERED_ID);
    for (int count = 0; count < 200; count++) {
      versions.appendEntry(versions.history.size(), 5);
    }
    versions.fetchSize = 1;
    assertThat(scenario.updateJob(parameters)).isCompleted();
    scenario.advanceClock(2000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.updateJob(parameters)).isCompleted();

    assertNoWrongRow();
  }

  /** The log has both versions of key 5, so the later one has replaced no record. */
  @SeededTest(seedCount = 4)
  void joinsAVersionFromBeforeTheStopWhoseSuccessorIsNotCompacted(long seed) {
    createScenario(seed);
    stopAfterAllKeys();
    versions.appendEntry(versions.history.size(), 3);
    scenario.advanceClock(10);
    readings.appendEntry(0, 5);
    scenario.advanceClock(10);
    versions.appendEntry(versions.history.size(), 3);
    versions.compactKey(3);
    versions.appendEntry(versions.history.size(), 5);
    assertThat(scenario.updateJob(parameters)).isCompleted();
    appendHeartbeats();

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(computeRows());
  }

  /** The cleaner has not reached the first version of key 5, so that has replaced none. */
  @Test
  @ExpectedFailure(value = "new-key-stops-replay", message = "the published rows")
  void joinsARecordThatPrecedesTheFirstVersionOfItsKeyAfterAGap() {
    createScenario(1);
    versions.appendEntry(0, 3);
    versions.appendEntry(1, 3);
    compactVersions();
    readings.appendEntry(0, 5);
    scenario.advanceClock(10);
    versions.appendEntry(2, 5);
    appendHeartbeats();
    scenario.submitJob(parameters);

    scenario.waitUntil(() -> hasAllRows() || hasFailed());

    assertThat(readRows()).as("the published rows").isEqualTo(computeRows());
  }

  @SeededTest(seedCount = 2)
  void withholdsTheWindowsThatRetentionHasCutInASourceOfVersions(long seed) {
    createScenario(seed);
    parameters.put("windows", "true");
    versions.decodesKeys = false;
    appendEntries(100, true);
    appendHeartbeats();
    scenario.submitJob(parameters);
    scenario.waitUntil(this::hasAllRows);
    scenario.advanceClock(2000);
    var completeWindows = scenario.readRows("windows");
    while (versions.fetchStartRanges(StartPosition.earliest()).stream()
        .allMatch(range -> range.startOffset() == 0)) {
      versions.truncateLog(false);
    }

    assertThat(rewindJob("join,window").exceptionNow()).hasMessageContaining(ERROR);
    parameters.put(ALLOW_PARTIAL_RESULTS, "join:versions");
    assertThat(rewindJob("join,window")).isCompleted();
    scenario.waitUntil(this::hasAllRows);
    scenario.advanceClock(2000);

    assertThat(scenario.readRows("windows"))
        .hasSizeGreaterThan(completeWindows.size())
        .isSubsetOf(completeWindows);
  }

  private void createScenario(long seed) {
    scenario = new UpdateScenario(seed, directory, (_, builder) -> buildGraph(builder));
    scenario.cluster.expectedErrors.add(ERROR);
    random = scenario.queue.random;
    readings = new CompactedLog(scenario.queue);
    versions = new CompactedLog(scenario.queue);
    trigger = Trigger.values()[(int) (seed % Trigger.values().length)];
    parameters.put("broadcast", Boolean.toString(random.nextBoolean()));
    if (random.nextInt(3) == 0) {
      parameters.put(UpdateScenario.REGION_PARAMETER, "copies");
    }
  }

  /** Leaves a job that is about to read a log with gaps. */
  private void loseVersions(boolean hasReadings) {
    if (trigger != Trigger.SUBMISSION) {
      scenario.submitJob(parameters);
      appendEntries(20, hasReadings);
    }
    if (trigger == Trigger.STOP) {
      assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    }
    appendEntries(5 + random.nextInt(40), hasReadings);
    if (!hasReadings) {
      appendAllKeys();
    }
    if (trigger == Trigger.REWIND) {
      appendHeartbeat();
      scenario.waitUntil(this::hasAllRows);
      scenario.advanceClock(2000);
    }
    int removal = trigger == Trigger.STOP ? 0 : random.nextInt(3);
    if (removal < 2) {
      versions.compactLog(hasReadings);
    }
    if (removal > 0) {
      versions.truncateLog(trigger == Trigger.SUBMISSION || !hasReadings);
    }
    switch (trigger) {
      case SUBMISSION -> scenario.submitJob(parameters);
      case STOP -> assertThat(scenario.updateJob(parameters)).isCompleted();
      case REWIND -> assertThat(rewindJob("join")).isCompleted();
    }
  }

  private void stopAfterAllKeys() {
    scenario.submitJob(parameters);
    appendAllKeys();
    scenario.advanceClock(2000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
  }

  /** The job reads and filters the last record of key 3. Then it misses one of key 5. */
  private void resumeAfterFilteredRecord(long seed) {
    createScenario(seed);
    parameters.put("filter", "true");
    appendAllKeys();
    versions.appendEntry(FILTERED_ID, 3);
    scenario.submitJob(parameters);
    scenario.advanceClock(2000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    versions.appendEntry(versions.history.size(), 5);
    versions.appendEntry(versions.history.size(), 5);
    compactVersions();
    assertThat(scenario.updateJob(parameters)).isCompleted();
  }

  /** Removes the version that a reading needs. That reading is later than the gap. */
  private void replaceVersion(int key, int replacementId) {
    versions.appendEntry(versions.history.size(), key);
    versions.appendEntry(versions.history.size(), key + 2);
    scenario.advanceClock(10);
    readings.appendEntry(0, key % KEY_COUNT);
    scenario.advanceClock(10);
    versions.appendEntry(replacementId, key);
    versions.compactKey(key);
  }

  private void compactVersions() {
    for (int count = 0; count < 5; count++) {
      appendHeartbeat();
    }
    versions.compactLog(false);
    scenario.advanceClock(10);
  }

  private void assertNoWrongRow() {
    appendHeartbeats();
    scenario.waitUntil(() -> hasAllRows() || hasFailed());
    assertThat(readRows()).as("the published rows").isSubsetOf(computeRows());
  }

  private CompletableFuture<?> rewindJob(String droppedIds) {
    earlierRowCount = readRows().size();
    var request = new HashMap<>(parameters);
    request.put(ALLOW_DROPPED_STATE, droppedIds);
    return scenario.callLeader(
        leader ->
            leader.rewindJob(
                "job", spec -> spec.withParameters(request), StartPosition.earliest(), false));
  }

  private void appendEntries(int count, boolean hasReadings) {
    for (int index = 0; index < count; index++) {
      int key = random.nextInt(KEY_COUNT);
      int draw = random.nextInt(12);
      if (draw < 3 && hasReadings) {
        readings.appendEntry(readings.history.size(), key);
      } else if (draw == 3) {
        versions.appendEntry(CompactedLog.INVISIBLE, key);
      } else {
        versions.appendEntry(draw == 4 ? CompactedLog.TOMBSTONE : versions.history.size(), key);
      }
      scenario.advanceClock(1 + random.nextInt(30));
    }
  }

  private void appendOtherKeys(int excludedKey, int count) {
    for (int index = 0; index < count; index++) {
      scenario.advanceClock(10);
      int key = (excludedKey + random.nextInt(1, 3 * joinKeyCount)) % (3 * joinKeyCount);
      versions.appendEntry(versions.history.size(), key);
    }
    scenario.advanceClock(10);
  }

  private void appendAllKeys() {
    for (int key = 0; key < KEY_COUNT; key++) {
      versions.appendEntry(versions.history.size(), key);
    }
    scenario.advanceClock(10);
  }

  private void appendHeartbeat() {
    scenario.advanceClock(10);
    for (int partition = 0; partition < CompactedLog.PARTITION_COUNT; partition++) {
      versions.appendEntry(CompactedLog.HEARTBEAT, partition);
    }
  }

  private void appendHeartbeats() {
    for (int partition = 0; partition < CompactedLog.PARTITION_COUNT; partition++) {
      readings.appendEntry(CompactedLog.HEARTBEAT, partition);
      versions.appendEntry(CompactedLog.HEARTBEAT, partition);
    }
    scenario.queue.scheduleAfterMillis(500, this::appendHeartbeats);
  }

  private void buildGraph(UpdateScenario.Builder builder) {
    EventTime<Entry> time =
        builder.isEnabled("jumps")
            ? EventTime.ofLogTime()
            : EventTime.<Entry>ofLogTime().withoutJumpConfirmation();
    var input = builder.graph.readFrom("readings", readings, time).keyBy(Integer.class, Entry::key);
    DataStream<Entry> table =
        builder.graph.readFrom(
            "versions",
            versions,
            builder.isEnabled("windows") ? time.withTombstonesAsHeartbeats() : time);
    builder.writeRows(table, "copies", Entry.class);
    if (builder.isEnabled("windows")) {
      table =
          table
              .keyBy(Integer.class, entry -> entry.key() % CompactedLog.PARTITION_COUNT)
              .window(Windows.tumbling(Duration.ofMillis(500)))
              .aggregate(Aggregation.count())
              .<Entry>process(
                  "window",
                  Entry.class,
                  (window, count, context) ->
                      context.emit(new Entry(count.intValue(), context.getKey(), window.start())));
      builder.writeRows(table, "windows", Entry.class);
    }
    if (builder.isEnabled("filter")) {
      table = table.filter(entry -> entry.id() != FILTERED_ID);
    }
    if (builder.isEnabled("function")) {
      var last = new ValueSpec<>("last", Integer.class);
      table =
          table
              .keyBy(Integer.class, Entry::key)
              .<Entry>process(
                  "function",
                  Entry.class,
                  (entry, context) -> {
                    context.getState(last).set(entry.id());
                    context.emit(entry);
                  },
                  last);
    }
    var keyed = table.keyBy(Integer.class, this::getJoinKey);
    TemporalJoinFunction<Entry, Entry, Row> function =
        (reading, version, output) ->
            output.emit(new Row(reading.id(), version == null ? -1 : version.id()));
    builder.writeRows(
        builder.isEnabled("broadcast")
            ? input.joinBroadcast("join", keyed, Row.class, function)
            : input.joinTemporal("join", keyed, Row.class, function),
        "rows",
        Row.class);
  }

  private int getJoinKey(Entry version) {
    return (version.key() + (version.id() == MOVED_ID ? 1 : 0)) % joinKeyCount;
  }

  private List<Row> computeRows() {
    return readings.history.stream()
        .filter(reading -> reading.id() >= 0)
        .map(
            reading ->
                new Row(
                    reading.id(),
                    versions.history.stream()
                        .filter(version -> getJoinKey(version) == reading.key())
                        .filter(version -> version.timestamp() <= reading.timestamp())
                        .mapToInt(Entry::id)
                        .filter(id -> id >= CompactedLog.TOMBSTONE && id != FILTERED_ID)
                        .reduce(-1, (_, later) -> later)))
        .toList();
  }

  private List<Row> readRows() {
    return scenario.readRows("rows").stream()
        .map(
            row ->
                new Row(Integer.parseInt(row.get("reading")), Integer.parseInt(row.get("version"))))
        .toList();
  }

  private boolean hasAllRows() {
    return readRows().size() - earlierRowCount >= computeRows().size();
  }

  private boolean hasFailed() {
    return scenario.cluster.listRecords().stream()
        .flatMap(record -> record.errors().stream())
        .anyMatch(failure -> failure.error().message().contains(ERROR));
  }
}
