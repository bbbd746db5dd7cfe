package gridcheck.load;

import org.apache.kafka.common.TopicPartition;

/** Observes the writers. It is called from several threads. */
public interface SendListener {
  SendListener NONE = new SendListener() {};

  /**
   * Called before sending the record that moves a partition's log time from {@code previous} to
   * {@code current}.
   */
  default void onLogTimeAdvance(long previous, long current, long sendTimeMs) {}

  /** Called when a writer has passed all its records for {@code sendTimeMs} to the producer. */
  default void onSend(long sendTimeMs) {}

  /** Called on the broker's acknowledgment of a partition's first record for {@code sendTimeMs}. */
  default void onAcknowledgment(TopicPartition partition, long sendTimeMs) {}

  /** Returns a listener that passes on only {@link #onLogTimeAdvance}. */
  default SendListener withoutDelays() {
    return new SendListener() {
      @Override
      public void onLogTimeAdvance(long previous, long current, long sendTimeMs) {
        SendListener.this.onLogTimeAdvance(previous, current, sendTimeMs);
      }
    };
  }
}
