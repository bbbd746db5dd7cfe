package io.weir.runtime.pacing;

/** Why a task requests a checkpoint, in ascending order of priority. */
public enum Urgency {
  NONE,
  /** It bounds a replay, acknowledges input or records progress, and so may wait for a close. */
  ROUTINE,
  /** Output, input or memory waits for it. */
  IMMEDIATE,
  /** Windows have fired, and it should carry all results of their close. */
  CLOSE;

  public boolean exceeds(Urgency other) {
    return compareTo(other) > 0;
  }
}
