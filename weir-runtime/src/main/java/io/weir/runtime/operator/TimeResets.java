package io.weir.runtime.operator;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.Repair;
import io.weir.runtime.plan.UpstreamSources;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The {@code reset-time} repairs that one operator must apply to its restored state. */
public final class TimeResets {
  public static final TimeResets NONE = new TimeResets(List.of(), 0, Set.of(), Map.of());

  private final List<Repair> repairs;
  private final List<Repair> recordResets;
  private final Map<String, Long> unresetTimes;
  private final long latenessMillis;

  /** The sources that a record without an origin can derive from. */
  private final Set<String> recordSourceIds;

  /** The highest log time of their partitions without a reset, whose results are correct. */
  private final long unresetTime;

  private TimeResets(
      List<Repair> repairs,
      long latenessMillis,
      Set<String> recordSourceIds,
      Map<String, Long> unresetTimes) {
    unresetTime =
        recordSourceIds.stream()
            .mapToLong(id -> unresetTimes.getOrDefault(id, Times.UNKNOWN))
            .reduce(Times.UNKNOWN, Math::max);
    this.recordSourceIds = recordSourceIds;
    this.unresetTimes = unresetTimes;
    this.recordResets = repairs.stream().filter(Repair::resetsRecordTime).toList();
    this.repairs =
        repairs.stream()
            .filter(Repair::resetsPartitionTime)
            .sorted(Comparator.comparingLong(TimeResets::getTime))
            .toList();
    this.latenessMillis = latenessMillis;
  }

  /** Returns the resets of the task's source. */
  public static TimeResets findForSource(OperatorContext context) {
    return selectResets(context.listRepairs());
  }

  /** Returns the resets among {@code repairs}, for records with an origin and no lateness. */
  public static TimeResets selectResets(List<Repair> repairs) {
    return new TimeResets(repairs, 0, Set.of(), Map.of());
  }

  /** Returns the resets of the sources whose time reaches {@code node}, for its port 0. */
  public static TimeResets findUpstream(OperatorContext context, Node node) {
    return findUpstream(context, node, 0);
  }

  /** Returns the same resets, for the stored records of {@code port}. */
  public static TimeResets findUpstream(OperatorContext context, Node node, int port) {
    var upstreamIds = UpstreamSources.collectNames(UpstreamSources.listTimeSources(node, 0));
    upstreamIds.addAll(UpstreamSources.collectNames(UpstreamSources.listTimeSources(node, 1)));
    long latenessMillis =
        (node.operation() instanceof Operation.TemporalJoin ? Stream.of(0) : Stream.of(0, 1))
            .flatMap(each -> UpstreamSources.listRecordSources(node, each).stream())
            .mapToLong(
                source -> ((Operation.Read<?>) source.operation()).eventTime().latenessMillis())
            .max()
            .orElse(0);
    return new TimeResets(
        context.deployment().repairs().stream()
            .filter(repair -> upstreamIds.contains(repair.operatorId()))
            .toList(),
        latenessMillis,
        UpstreamSources.collectNames(UpstreamSources.listRecordSources(node, port)),
        context.restored().getUnresetTimes());
  }

  /** Returns the resets of whole partitions in ascending order of their times. */
  public List<Repair> getRepairs() {
    return repairs;
  }

  /** Lowers {@code watermark}, if necessary, to one that no record after the resets is behind. */
  public long limitWatermark(long watermark) {
    return repairs.isEmpty()
        ? watermark
        : Math.min(watermark, Times.subtractMillis(getTime(repairs.getFirst()), latenessMillis));
  }

  /**
   * Lowers a {@code logTime} of the partition {@code origin} to the times of its resets. The result
   * of a window, a timer or an interval join can derive from any partition before it.
   */
  public long limitLogTime(int origin, long logTime) {
    long result = logTime;
    for (Repair repair : repairs) {
      if (origin == Origins.NONE
          ? recordSourceIds.contains(repair.operatorId())
          : coversOrigin(repair, origin)) {
        result =
            Math.min(
                result,
                Math.max(getTime(repair), origin == Origins.NONE ? unresetTime : Times.UNKNOWN));
      }
    }
    return result;
  }

  /** Returns {@code records} with the log times that {@link #limitLogTime} gives them. */
  public byte[] limitLogTimes(byte[] records) {
    if (repairs.isEmpty()) {
      return records;
    }
    byte[] result = records.clone();
    for (int start = 0; start < result.length; start += Records.getLength(result, start)) {
      Records.setLogTime(
          result,
          start,
          limitLogTime(Records.getOrigin(result, start), Records.getLogTime(result, start)));
    }
    return result;
  }

  /**
   * Returns {@code records} with those that a reset names by offset lowered to their partition's
   * log time in the restored checkpoint. No watermark is beyond that time, so none has to fall.
   */
  public byte[] applyRecordResets(byte[] records) {
    byte[] result = recordResets.isEmpty() ? records : records.clone();
    for (Repair repair : recordResets) {
      long partitionTime =
          unresetTimes.getOrDefault(
              formatPartitionId(repair.operatorId(), requireNonNull(repair.partition())),
              Times.END);
      long offset = requireNonNull(repair.offset());
      for (int start = 0; start < result.length; start += Records.getLength(result, start)) {
        if (coversOrigin(repair, Records.getOrigin(result, start))
            && OrderedOffsets.getLogOffset(Records.getOffset(result, start)) == offset) {
          Records.setLogTime(
              result, start, Math.min(Records.getLogTime(result, start), partitionTime));
        }
      }
    }
    return result;
  }

  /** Returns the key of a partition's log time in the restored state's unreset times. */
  public static String formatPartitionId(String sourceId, int partition) {
    return sourceId + "/" + partition;
  }

  private static boolean coversOrigin(Repair repair, int origin) {
    return origin != Origins.NONE
        && Origins.getSourceCode(origin) == Origins.computeSourceCode(repair.operatorId())
        && repair.coversPartition(Origins.getPartition(origin));
  }

  public static long getTime(Repair repair) {
    return Math.max(0, requireNonNull(repair.timeMillis()));
  }
}
