package io.weir.runtime.operator.source;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceRecord;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Times;
import io.weir.runtime.record.VersionGap;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log times of the gaps in a source of versions. From a partition's first gap on, it
 * holds the source's time until the joins have both the {@link VersionGap} and every record that
 * can have replaced a missing one. See journal/missing-versions.md.
 */
final class SourceGaps {
  private static final String SECTION = "source-gaps";

  /**
   * The stored form.
   *
   * @param openGaps those whose end the source has not read
   * @param closedGaps those that the joins have not acknowledged
   */
  record State(List<StoredGap> openGaps, List<VersionGap> closedGaps) {}

  /** The fields of an {@link OpenGap}. */
  record StoredGap(
      int partition,
      long firstOffset,
      long lastOffset,
      long endOffset,
      long intactOffset,
      long uniqueEndOffset,
      long firstTime,
      long followingOffset,
      long lastTime,
      RetainedOffsets retained,
      LogGaps.@Nullable FetchedRecords fetched) {}

  private final OperatorContext context;
  private final IntFunction<SourcePartition> getPartition;
  private final Map<Integer, OpenGap> openGaps = new TreeMap<>();
  private final List<VersionGap> closedGaps = new ArrayList<>();

  /** The prefix of {@link #closedGaps} that the trigger of {@link #announcedId} has contained. */
  private int announcedCount;

  private long announcedId;

  SourceGaps(
      OperatorContext context, boolean feedsVersions, IntFunction<SourcePartition> getPartition) {
    this.context = context;
    this.getPartition = getPartition;
    for (var section : context.restored().readSections(SECTION, State.class)) {
      section.value().openGaps().stream()
          .filter(gap -> feedsVersions && context.ownsPartition(gap.partition()))
          .forEach(gap -> openGaps.put(gap.partition(), new OpenGap(gap)));
      section.value().closedGaps().stream()
          .filter(gap -> feedsVersions && context.ownsPartition(Origins.getPartition(gap.origin())))
          .forEach(closedGaps::add);
    }
  }

  /** Returns the argument of {@link io.weir.api.connector.SourceReader#requestGapReports}. */
  Map<Integer, LogGaps> listOpenGaps() {
    var result = new TreeMap<Integer, LogGaps>();
    openGaps.forEach(
        (partition, gap) ->
            result.put(
                partition,
                new LogGaps(
                    OrderedOffsets.getLogOffset(gap.firstOffset),
                    OrderedOffsets.getLogOffset(gap.lastOffset),
                    OrderedOffsets.getLogOffset(gap.endOffset),
                    OrderedOffsets.getLogOffset(gap.intactOffset),
                    OrderedOffsets.getLogOffset(gap.uniqueEndOffset),
                    gap.fetched)));
    return result;
  }

  /** Implements {@link io.weir.api.connector.SourceOutput#reportGaps}. */
  void addGaps(SourcePartition partition, LogGaps gaps) {
    OpenGap gap = openGaps.get(partition.index);
    if (gap == null) {
      if (gaps.lastOffset() < partition.nextOffset && partition.logTime != Times.UNKNOWN) {
        // Only a repair moves the position past unreported gaps, and it accepts their loss.
        return;
      }
      gap = new OpenGap();
      openGaps.put(partition.index, gap);
    }
    gap.extendGap(gaps, partition.offsetBase);
    gap.observePosition(partition, partition.nextOffset);
  }

  /** Implements {@link io.weir.api.connector.SourceOutput#reportRetainedOffsets}. */
  void addRetainedOffsets(SourcePartition partition, RetainedOffsets offsets) {
    if (openGaps.get(partition.index) instanceof OpenGap gap) {
      gap.retained = offsets.shiftOffsets(partition.offsetBase);
    }
  }

  /** Must precede each change of the position of {@code partition} without a record. */
  void observePosition(SourcePartition partition, long nextOffset) {
    if (openGaps.get(partition.index) instanceof OpenGap gap) {
      gap.observePosition(partition, nextOffset);
    }
  }

  /** Must precede each record that {@link #wrapCursor} does not see. */
  void observeRecord(SourcePartition partition, SourceRecord record) {
    if (!openGaps.isEmpty() && openGaps.get(partition.index) instanceof OpenGap gap) {
      gap.observeRecord(partition, record);
    }
  }

  /** Returns {@code cursor}, which updates {@code record}, with {@link #observeRecord}. */
  SourceCursor wrapCursor(SourcePartition partition, SourceCursor cursor, SourceRecord record) {
    if (openGaps.isEmpty() || !(openGaps.get(partition.index) instanceof OpenGap gap)) {
      return cursor;
    }
    return () -> {
      boolean advanced = cursor.advanceRecord();
      if (advanced) {
        gap.observeRecord(partition, record);
      }
      return advanced;
    };
  }

  /** Closes the gaps whose end the source has emitted. */
  void closeGaps() {
    if (!openGaps.isEmpty()) {
      openGaps.entrySet().removeIf(entry -> closeGap(entry.getKey(), entry.getValue()));
    }
  }

  /** Returns the log time that the source must not pass, or {@link Times#END}. */
  long findTimeLimit() {
    long limit = Times.END;
    if (!openGaps.isEmpty() || !closedGaps.isEmpty()) {
      for (OpenGap gap : openGaps.values()) {
        limit = Math.min(limit, gap.firstTime);
      }
      for (VersionGap gap : closedGaps) {
        limit = Math.min(limit, gap.firstTime());
      }
    }
    return limit;
  }

  /** Returns true if the source's time waits for further records of {@code partition}. */
  boolean awaitsRecords(int partition) {
    return !openGaps.isEmpty()
        && openGaps.get(partition) instanceof OpenGap gap
        && gap.firstTime != Times.END;
  }

  boolean awaitsAcknowledgment() {
    return !closedGaps.isEmpty();
  }

  List<VersionGap> listAnnouncedGaps() {
    return List.copyOf(closedGaps);
  }

  /**
   * Takes the announcements in the trigger of {@code checkpointId}. Returns true if {@link
   * #findTimeLimit} may have risen.
   */
  boolean applyAnnouncements(long checkpointId, GapAnnouncements announcements) {
    boolean acknowledged = announcedCount > 0 && announcements.acknowledgedId() >= announcedId;
    if (acknowledged) {
      closedGaps.subList(0, announcedCount).clear();
      announcedCount = 0;
    }
    if (announcedCount == 0) {
      announcedCount = (int) closedGaps.stream().takeWhile(announcements.gaps()::contains).count();
      announcedId = checkpointId;
    }
    return acknowledged;
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    if (!openGaps.isEmpty() || !closedGaps.isEmpty()) {
      var stored = new ArrayList<StoredGap>();
      openGaps.forEach((partition, gap) -> stored.add(gap.toStored(partition)));
      snapshot.putSection(SECTION, State.class, new State(stored, List.copyOf(closedGaps)));
    }
  }

  private boolean closeGap(int index, OpenGap gap) {
    SourcePartition partition = getPartition.apply(index);
    gap.observePosition(partition, partition.nextOffset);
    boolean reachedEnd = partition.findFrontierOffset() >= gap.endOffset;
    if (!reachedEnd && !partition.finished) {
      return false;
    }
    long lastTime = gap.lastTime;
    if (!reachedEnd) {
      // A bounded source never reads the replacements after its end.
      lastTime = Times.END;
    } else if (lastTime == Times.END) {
      // No record follows the missing ones, which were written before now.
      lastTime = Math.max(getMaxEmittedTime(partition), context.scheduler().getEpochMillis());
    }
    closedGaps.add(
        new VersionGap(
            partition.origin,
            gap.firstOffset,
            gap.lastOffset,
            gap.intactOffset,
            gap.uniqueEndOffset,
            Math.min(gap.firstTime, partition.logTime),
            lastTime,
            Math.max(lastTime, getMaxEmittedTime(partition)),
            gap.retained));
    return true;
  }

  /** A partition emits its first records at their own times before it has a log time. */
  private static long getMaxEmittedTime(SourcePartition partition) {
    return partition.logTime == Times.UNKNOWN
        ? partition.jumps.getMaxJumpTime()
        : partition.logTime;
  }

  /** The merged reports of one partition. A value that is still unknown is the largest long. */
  private static final class OpenGap {
    long firstOffset = Long.MAX_VALUE;
    long lastOffset = -1;
    long endOffset;
    long intactOffset;
    long uniqueEndOffset;
    long firstTime = Times.END;

    /** That of the first record after {@link #lastOffset}, which gives {@link #lastTime}. */
    long followingOffset = Long.MAX_VALUE;

    long lastTime = Times.END;
    RetainedOffsets retained = RetainedOffsets.UNKNOWN;
    LogGaps.@Nullable FetchedRecords fetched;

    OpenGap() {}

    OpenGap(StoredGap stored) {
      firstOffset = stored.firstOffset();
      lastOffset = stored.lastOffset();
      endOffset = stored.endOffset();
      intactOffset = stored.intactOffset();
      uniqueEndOffset = stored.uniqueEndOffset();
      firstTime = stored.firstTime();
      followingOffset = stored.followingOffset();
      lastTime = stored.lastTime();
      retained = stored.retained();
      fetched = stored.fetched();
    }

    void extendGap(LogGaps gaps, long offsetBase) {
      firstOffset = Math.min(firstOffset, offsetBase + gaps.firstOffset());
      if (offsetBase + gaps.lastOffset() > lastOffset) {
        lastOffset = offsetBase + gaps.lastOffset();
        followingOffset = Long.MAX_VALUE;
        lastTime = Times.END;
        retained = RetainedOffsets.UNKNOWN;
      }
      endOffset = Math.max(endOffset, offsetBase + gaps.endOffset());
      intactOffset = offsetBase + gaps.intactOffset();
      uniqueEndOffset = offsetBase + gaps.uniqueEndOffset();
      fetched = gaps.fetched();
    }

    void observePosition(SourcePartition partition, long nextOffset) {
      if (firstTime == Times.END && partition.offsetBase + nextOffset > firstOffset) {
        firstTime = partition.logTime;
      }
      if (lastTime == Times.END && partition.findFrontierOffset() > followingOffset) {
        lastTime = getMaxEmittedTime(partition);
      }
    }

    void observeRecord(SourcePartition partition, SourceRecord record) {
      observePosition(partition, record.offset);
      if (partition.offsetBase + record.offset > lastOffset) {
        followingOffset = Math.min(followingOffset, partition.offsetBase + record.offset);
      }
    }

    StoredGap toStored(int partition) {
      return new StoredGap(
          partition,
          firstOffset,
          lastOffset,
          endOffset,
          intactOffset,
          uniqueEndOffset,
          firstTime,
          followingOffset,
          lastTime,
          retained,
          fetched);
    }
  }
}
