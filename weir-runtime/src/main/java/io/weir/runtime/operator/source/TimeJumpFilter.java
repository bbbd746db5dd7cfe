package io.weir.runtime.operator.source;

import io.weir.api.EventTime;
import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Advances the log time of one partition. A time beyond the jump limit starts a <em>run</em>, which
 * the following records confirm or refute. The decisions depend only on the sequence of entries.
 */
final class TimeJumpFilter {
  /** The time of a record that has none, such as a malformed one. */
  static final long NO_TIME = Long.MIN_VALUE;

  static final int MIN_CONFIRMATION_COUNT = 4;

  /** One batch of a producer with a wrong clock has many records, but spans little time. */
  static final long MIN_CONFIRMATION_SPAN_MILLIS = 5_000;

  static final int MAX_RUN_LENGTH = 1_000;

  /** Shorter pauses are common in any producer. */
  private static final long MIN_JUMP_MILLIS = 1_000;

  private static final long MAX_HELD_BYTES = 4 * 1024 * 1024;

  /**
   * The settings that a source's partitions share.
   *
   * @param minJumpMillis a larger advance is a jump if the {@link StepHistory} makes it implausible
   * @param minTrustedFirstTime a first record with a lower time awaits the second
   * @param submissionMillis replaces the log time in the jump limit of a partition that has none
   * @param output emits a held record at the current log time of the partition
   */
  record Settings(
      long minJumpMillis,
      long maxJumpMillis,
      long latenessMillis,
      long minTrustedFirstTime,
      long submissionMillis,
      BiConsumer<SourcePartition, Entry> output) {
    static Settings deriveSettings(SourceSetup setup, BiConsumer<SourcePartition, Entry> output) {
      SourceRules rules = setup.rules();
      EventTime<Object> eventTime = setup.read().eventTime();
      long maxJumpMillis = rules.maxJumpMillis();
      boolean adaptive = eventTime.maxJumpMillis() == 0 && maxJumpMillis != Long.MAX_VALUE;
      long submissionMillis = setup.context().deployment().job().sequence();
      return new Settings(
          adaptive
              ? Math.clamp(eventTime.latenessMillis(), MIN_JUMP_MILLIS, maxJumpMillis)
              : maxJumpMillis,
          maxJumpMillis,
          eventTime.latenessMillis(),
          // A source that holds records would never emit the only record of a partition.
          adaptive && !rules.holdsJumpRecords() ? submissionMillis - maxJumpMillis : NO_TIME,
          submissionMillis,
          output);
    }
  }

  /** The time of a record, and the record unless it has been emitted. A stored form. */
  record Entry(long time, @Nullable HeldRecord record) {}

  private final SourcePartition partition;
  private final Settings settings;
  private List<Entry> run = new ArrayList<>();
  private StepHistory history = StepHistory.EMPTY;
  private int jumpCount;
  private long minJumpTime = Times.END;
  private long maxJumpTime = Times.UNKNOWN;
  private long heldBytes;

  TimeJumpFilter(SourcePartition partition, Settings settings) {
    this.partition = partition;
    this.settings = settings;
  }

  boolean isJump(long time) {
    return Math.min(time, SourcePartition.MAX_LOG_TIME) > getJumpLimit();
  }

  /** Returns the largest time that advances the log time without confirmation. */
  private long getJumpLimit() {
    return Times.addMillis(
        partition.logTime == Times.UNKNOWN ? settings.submissionMillis() : partition.logTime,
        findMaxStep());
  }

  private long findMaxStep() {
    return history.findMaxStep(partition.logTime, settings);
  }

  StepHistory getHistory() {
    return history;
  }

  void restoreHistory(StepHistory stored) {
    history = stored;
  }

  /**
   * Returns true if the next record, at {@code time}, starts a backlog. It is then no entry, and
   * becomes the log time unless the following record is far behind it.
   */
  boolean deferFirstTime(long time) {
    if (time == NO_TIME || partition.logTime != Times.UNKNOWN) {
      return false;
    }
    decideFirstTime(time);
    if (partition.logTime != Times.UNKNOWN
        || time >= settings.minTrustedFirstTime()
        || !isFarBehind(0, time)) {
      return false;
    }
    refuteRun();
    history = history.withFirstTime(time);
    return true;
  }

  /** A heartbeat exists to end a silence, so only {@code maxJumpMillis} limits its advance. */
  void acceptHeartbeat(long time) {
    decideFirstTime(time);
    boolean first = partition.logTime == Times.UNKNOWN;
    if (first
        ? !isJump(time)
        : isJump(time) && time - partition.logTime <= settings.maxJumpMillis()) {
      confirmRunThrough(time);
      advanceLogTime(time);
    }
  }

  List<Entry> getRun() {
    return run;
  }

  boolean hasHeldRecords() {
    return heldBytes > 0;
  }

  /** Returns the offset of the first held record, or {@code Long.MAX_VALUE}. */
  long findFirstHeldOffset() {
    for (int index = 0; heldBytes > 0 && index < run.size(); index++) {
      HeldRecord record = run.get(index).record();
      if (record != null) {
        return record.offset();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the log time of the next record, at {@code jumpTime}, should the run be confirmed. */
  long predictLogTime(long jumpTime) {
    long limit = Times.addMillis(jumpTime, findMaxStep());
    return SourcePartition.clampTime(
        maxJumpTime <= limit ? Math.max(jumpTime, maxJumpTime) : jumpTime);
  }

  void addEntry(Entry entry) {
    long time = Math.min(entry.time(), SourcePartition.MAX_LOG_TIME);
    if (isJump(time)) {
      jumpCount++;
      minJumpTime = Math.min(minJumpTime, time);
      maxJumpTime = Math.max(maxJumpTime, time);
      extendRun(entry);
    } else if (!run.isEmpty() && !refutesRun(time)) {
      if (entry.record() != null) {
        extendRun(entry);
      }
    } else {
      refuteRun();
      if (time != NO_TIME) {
        advanceLogTime(time);
      }
      emitEntry(entry);
    }
    partition.minFilteredTime =
        run.isEmpty()
                && partition.logTime != Times.UNKNOWN
                && (history.isComplete() || !isAdaptive())
            ? computeMinFilteredTime()
            : NO_TIME;
  }

  /** Lets the bypass follow the log time, so that dense input never reaches this filter. */
  void extendBypass() {
    if (partition.minFilteredTime != NO_TIME) {
      partition.minFilteredTime = computeMinFilteredTime();
    }
  }

  private long computeMinFilteredTime() {
    return Times.addMillis(
        partition.logTime,
        isAdaptive() ? StepHistory.getMinGap(settings) : settings.maxJumpMillis());
  }

  /** Advances the log time to a {@code time} that needs no confirmation. */
  void advanceTrustedTime(long time) {
    decideFirstTime(time);
    confirmRunThrough(Times.addMillis(time, findMaxStep()));
    advanceLogTime(time);
  }

  void confirmRunThrough(long time) {
    while (!run.isEmpty() && minJumpTime <= time) {
      confirmRun();
    }
  }

  private boolean isAdaptive() {
    return settings.minJumpMillis() < settings.maxJumpMillis();
  }

  private void advanceLogTime(long time) {
    long previousTime = partition.logTime;
    partition.advanceLogTime(time);
    if (partition.logTime != previousTime && isAdaptive()) {
      history = history.addStep(previousTime, partition.logTime, settings);
    }
  }

  private void decideFirstTime(long nextTime) {
    long firstTime = history.firstTime();
    if (firstTime != NO_TIME) {
      history = history.withFirstTime(NO_TIME);
      if (!isFarBehind(nextTime, firstTime)) {
        advanceLogTime(firstTime);
      }
    }
  }

  /** A time far behind the log time proves nothing: it can come from a stopped clock. */
  private boolean refutesRun(long time) {
    return !isFarBehind(time, partition.logTime);
  }

  private boolean isFarBehind(long time, long logTime) {
    long watermark = Times.subtractMillis(logTime, settings.latenessMillis());
    return time <= Times.subtractMillis(watermark, settings.maxJumpMillis());
  }

  private void extendRun(Entry entry) {
    run.add(entry);
    heldBytes += entry.record() == null ? 0 : entry.record().getSizeBytes();
    boolean full = run.size() >= MAX_RUN_LENGTH || heldBytes > MAX_HELD_BYTES;
    if (jumpCount < MIN_CONFIRMATION_COUNT) {
      if (full && run.size() >= MIN_CONFIRMATION_COUNT) {
        refuteRun();
      }
    } else if (full
        || partition.logTime == Times.UNKNOWN
        || maxJumpTime - minJumpTime >= MIN_CONFIRMATION_SPAN_MILLIS) {
      confirmRun();
    }
  }

  /** Confirms the run's lowest time. The entries that are far ahead of it form the next run. */
  private void confirmRun() {
    advanceLogTime(minJumpTime);
    takeRun().forEach(this::addEntry);
  }

  private void refuteRun() {
    if (!run.isEmpty()) {
      takeRun().forEach(this::emitEntry);
    }
  }

  private List<Entry> takeRun() {
    List<Entry> entries = run;
    run = new ArrayList<>();
    jumpCount = 0;
    minJumpTime = Times.END;
    maxJumpTime = Times.UNKNOWN;
    heldBytes = 0;
    return entries;
  }

  private void emitEntry(Entry entry) {
    if (entry.record() != null) {
      settings.output().accept(partition, entry);
    }
  }
}
