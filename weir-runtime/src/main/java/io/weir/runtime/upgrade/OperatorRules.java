package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.Keyed;
import io.weir.protocol.job.OperatorDescription.Kind;
import io.weir.protocol.job.OperatorDescription.Port;
import io.weir.protocol.job.OperatorDescription.RemovedSource;
import io.weir.protocol.job.OperatorDescription.Sink;
import io.weir.protocol.job.OperatorDescription.Source;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the event-time settings, inputs, destinations and ids of a graph's operators. */
public final class OperatorRules {

  private final JobPlan previous;

  private final List<OperatorDescription> operators;
  private final List<String> untimedSourceIds;
  private final List<String> newKeyedIds;
  private final UpdateRefusals refusals;

  private OperatorRules(
      JobPlan previous,
      List<OperatorDescription> operators,
      List<String> untimedSourceIds,
      UpdateRefusals refusals) {
    this.untimedSourceIds = untimedSourceIds;
    this.previous = previous;
    this.operators = operators;
    this.refusals = refusals;
    newKeyedIds =
        operators.stream()
            .filter(
                operator ->
                    operator instanceof Keyed && previous.findOperator(operator.id()) == null)
            .map(OperatorDescription::id)
            .toList();
  }

  /**
   * Checks {@code operators}, and returns them with the ids that must stay reserved.
   *
   * @param untimedSourceIds the sources whose logs store no timestamps
   */
  public static List<OperatorDescription> continueOperators(
      List<OperatorDescription> operators,
      List<String> untimedSourceIds,
      @Nullable JobPlan previous,
      UpdateRefusals refusals) {
    if (previous == null || !previous.isDescribed()) {
      return operators;
    }
    operators.forEach(
        new OperatorRules(previous, operators, untimedSourceIds, refusals)::checkOperator);
    var result = new ArrayList<>(operators);
    previous.operators().stream()
        .filter(old -> old instanceof Source || old instanceof RemovedSource)
        .filter(old -> operators.stream().noneMatch(operator -> operator.id().equals(old.id())))
        .forEach(old -> result.add(new RemovedSource(old.id())));
    return result;
  }

  private void checkOperator(OperatorDescription operator) {
    switch (previous.findOperator(operator.id())) {
      case null -> {
        if (operator instanceof Keyed join && join.kind() == Kind.TEMPORAL_JOIN) {
          checkNewTemporalJoin(join);
        } else if (operator instanceof Keyed keyed && combinesRecords(keyed)) {
          checkCompleteInput(keyed);
        }
      }
      case Source old when operator instanceof Source source -> checkSource(old, source);
      case Keyed old when operator instanceof Keyed keyed -> checkKeyed(old, keyed);
      case Sink old when operator instanceof Sink sink -> checkSink(old, sink);
      case RemovedSource _ ->
          throw createRefusal(
              operator,
              "an earlier update removed the source with this id and its positions",
              "choose another id; a source then reads its log from the start");
      default ->
          throw createRefusal(
              operator, "the id belongs to another kind of operator", "choose another id");
    }
  }

  private void checkSource(Source old, Source source) {
    if (old.bounded() && !source.bounded()) {
      throw createRefusal(
          source,
          "it was bounded, and would skip the further records of each partition that has finished",
          "keep it bounded, or " + adviseNewId(source));
    }
    // Without timestamps, the stored log time is 0, from which the records' own times can continue.
    boolean gainsTime = source.logTimeFromValues() && untimedSourceIds.contains(source.id());
    if (old.logTimeFromValues() != source.logTimeFromValues() && !gainsTime) {
      throw createRefusal(
          source,
          "its stored log times come from the timestamps of "
              + (old.logTimeFromValues() ? "the records" : "the log")
              + ", and the new EventTime has logTimeFromValues="
              + source.logTimeFromValues(),
          "keep the kind of EventTime, or " + adviseNewId(source));
    }
  }

  private static void checkSink(Sink old, Sink sink) {
    if (!old.destination().isEmpty() && !old.destination().equals(sink.destination())) {
      throw createRefusal(
          sink,
          "its destination changed from " + old.destination() + " to " + sink.destination(),
          "submit a new job from a savepoint, or " + adviseNewId(sink));
    }
  }

  private void checkKeyed(Keyed old, Keyed keyed) {
    if (old.kind() != keyed.kind() || old.ports().size() != keyed.ports().size()) {
      throw createRefusal(
          keyed,
          "it changed from kind=%s with inputCount=%d to kind=%s with inputCount=%d"
              .formatted(old.kind(), old.ports().size(), keyed.kind(), keyed.ports().size()),
          adviseNewId(keyed));
    }

    if (old.usesEventTime() || keyed.usesEventTime()) {
      for (int port = 0; port < keyed.ports().size(); port++) {
        checkPort(keyed, old.ports().get(port), keyed.ports().get(port));
      }
    }
    if (keyed.kind() == Kind.TEMPORAL_JOIN) {
      for (OperatorDescription operator : operators) {
        if (operator instanceof Keyed added
            && combinesRecords(added)
            && newKeyedIds.contains(added.id())
            && keyed.ports().getLast().upstreamIds().contains(added.id())) {
          checkVersionTime(old, added);
        }
      }
    }
  }

  /**
   * The results of a window or interval join follow its watermark. The stored time of {@code
   * join}'s versions is that low only for the sources that have passed such an operator before.
   */
  private void checkVersionTime(Keyed join, Keyed added) {
    List<String> combinedIds =
        join.ports().getLast().upstreamIds().stream()
            .flatMap(
                id ->
                    previous.findOperator(id) instanceof Keyed old && combinesRecords(old)
                        ? old.ports().stream()
                        : Stream.empty())
            .flatMap(port -> port.upstreamIds().stream())
            .toList();
    for (Port port : added.ports()) {
      for (String id : port.upstreamIds()) {
        if (previous.findOperator(id) instanceof Source source
            && source.latenessMillis() > 0
            && !combinedIds.contains(id)) {
          throw createRefusal(
              join,
              "versions from its new input %s may be behind the stored watermark by latenessMillis=%d of source %s"
                  .formatted(added.id(), source.latenessMillis(), id),
              "send them to a new join, and read them with a source that has a new id");
        }
      }
    }
  }

  /**
   * The stored watermark is a lower bound only for the operators that it has waited for. A new
   * keyed operator holds no records, and passes on only those of its own inputs.
   */
  private void checkPort(Keyed keyed, Port old, Port port) {
    for (String id : port.upstreamIds()) {
      if (!old.upstreamIds().contains(id) && !newKeyedIds.contains(id)) {
        throw createRefusal(
            keyed,
            "its new input " + id + " may have records behind the stored watermark",
            "send that input to a new operator, or " + adviseNewId(keyed));
      }
    }
    if (port.latenessMillis() < old.latenessMillis() && !acceptsLowerLateness(keyed, old)) {
      throw createRefusal(
          keyed,
          "its timers or waiting records could be late after a change from latenessMillis=%d to latenessMillis=%d"
              .formatted(old.latenessMillis(), port.latenessMillis()),
          "keep the lateness, or " + adviseNewId(keyed));
    }
  }

  /**
   * A temporal join holds its watermark back for the records that it has restored, but not for
   * those that another operator releases later.
   */
  private boolean acceptsLowerLateness(Keyed keyed, Port old) {
    return switch (keyed.kind()) {
      case WINDOW, INTERVAL_JOIN -> true;
      case TEMPORAL_JOIN ->
          old.upstreamIds().stream().allMatch(id -> previous.findOperator(id) instanceof Source);
      case PROCESS -> false;
    };
  }

  private static boolean combinesRecords(OperatorDescription operator) {
    return operator instanceof Keyed keyed
        && (keyed.kind() == Kind.WINDOW || keyed.kind() == Kind.INTERVAL_JOIN);
  }

  private void checkCompleteInput(Keyed added) {
    for (Port port : added.ports()) {
      for (String id : port.upstreamIds()) {
        if (previous.findOperator(id) instanceof Source) {
          refusals.addFailure(
              UpdateCheck.EARLIER_RECORDS,
              added.id(),
              "the first results of operator %s would lack the records that source %s has already read: read them with a source that has a new id"
                  .formatted(added.id(), id));
        }
      }
    }
  }

  private void checkNewTemporalJoin(Keyed join) {
    for (OperatorDescription old : previous.operators()) {
      if (old instanceof Keyed replaced && replaced.vertexId().equals(join.vertexId())) {
        throw createRefusal(
            join,
            "it would restore the state of broadcast join " + replaced.id(),
            "keep that id, or remove that join in one update and add this one in the next");
      }
      if (old instanceof Source && join.ports().getLast().upstreamIds().contains(old.id())) {
        throw createRefusal(
            join,
            "the new join would lack the versions that source " + old.id() + " has already read",
            "read the versions with a source that has a new id");
      }
    }
  }

  private static String adviseNewId(OperatorDescription operator) {
    return "start it empty under a new id, with "
        + UpdateCheck.DROPPED_STATE.formatOption(operator.id());
  }

  private static IllegalArgumentException createRefusal(
      OperatorDescription operator, String cause, String advice) {
    return new IllegalArgumentException(
        "cannot update operator " + operator.id() + ", because " + cause + ": " + advice);
  }
}
