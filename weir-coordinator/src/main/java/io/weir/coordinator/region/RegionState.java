package io.weir.coordinator.region;

import io.weir.coordinator.state.RegionRecord;
import java.util.Optional;

/**
 * The life of a region in one leadership period. A <em>transition</em> leads from one {@link
 * Settled} state to the next, and {@link #allowsSuccessor} lists its possible steps.
 *
 * <pre>
 * Running ──► AwaitingRestart
 * Running, AwaitingRestart, Stopped ──► Fencing ──► FindingBase ──► AwaitingSiblings ──► Saving
 * Saving ──► Running, Stopped, Ended
 * </pre>
 */
sealed interface RegionState {
  /** A state outside a transition, in which the region's record is in effect. */
  sealed interface Settled extends RegionState {}

  /** A step of a transition. The region ignores its workers' proposals and failures meanwhile. */
  sealed interface InTransition extends RegionState {
    Settled origin();
  }

  /** The attempt is deployed, and has not failed. */
  record Running() implements Settled {}

  /** The attempt has failed. It is not replaced before {@code restartMillis}. */
  record AwaitingRestart(RegionRecord.Failure failure, long restartMillis) implements Settled {}

  /** The region keeps its checkpoint without an attempt. Only a request starts a transition. */
  record Stopped(Optional<RegionRecord.Failure> transitionFailure) implements Settled {}

  /** The region is finished, cancelled or removed. */
  record Ended() implements Settled {}

  /** Waits for the log entry after which the attempt can commit no further checkpoint. */
  record Fencing(Settled origin) implements InTransition {}

  /** Waits for the newest durable checkpoint of the fenced attempt. */
  record FindingBase(Settled origin) implements InTransition {}

  /** Has passed its {@link Outcome} to a request, which saves those of all its regions together. */
  record AwaitingSiblings(Settled origin) implements InTransition {}

  /** Waits until the store and the log have the next record. */
  record Saving(Settled origin) implements InTransition {}

  /** Returns the state in which {@code record} takes effect. */
  static Settled createInitialState(RegionRecord record) {
    return switch (record.state()) {
      case RUNNING -> new Running();
      case STOPPED -> new Stopped(Optional.empty());
      case FINISHED, CANCELLED -> new Ended();
    };
  }

  /** Returns this state, or the one in which its transition has begun. */
  default Settled getLastSettled() {
    return switch (this) {
      case Settled settled -> settled;
      case InTransition step -> step.origin();
    };
  }

  /** Returns the failure that the region's stored record does not contain yet. */
  default Optional<RegionRecord.Failure> findFailure() {
    return switch (getLastSettled()) {
      case AwaitingRestart awaiting -> Optional.of(awaiting.failure());
      case Stopped stopped -> stopped.transitionFailure();
      case Running _, Ended _ -> Optional.empty();
    };
  }

  /** Returns the state after a failure of the attempt, or of the transition in progress. */
  default Settled createFailedState(RegionRecord.Failure failure, long restartMillis) {
    return getLastSettled() instanceof Stopped
        ? new Stopped(Optional.of(failure))
        : new AwaitingRestart(failure, restartMillis);
  }

  default boolean allowsSuccessor(RegionState next) {
    return switch (this) {
      case Running _, AwaitingRestart _ ->
          next instanceof AwaitingRestart || next instanceof Fencing;
      case Stopped _ -> next instanceof Fencing;
      case Ended _ -> false;
      // An end needs no base.
      case Fencing _ -> next instanceof FindingBase || next instanceof Saving;
      case FindingBase _ ->
          next instanceof AwaitingSiblings || next instanceof Saving || isFailedState(next);
      case AwaitingSiblings _ -> next instanceof Saving || isFailedState(next);
      case Saving _ -> next instanceof Settled && !isFailedState(next);
    };
  }

  private static boolean isFailedState(RegionState state) {
    return state instanceof Settled && state.findFailure().isPresent();
  }
}
