package io.weir.coordinator.membership;

import java.io.IOException;
import java.time.Duration;

/** Blocks the calling thread. Tests run other nodes' steps instead. */
public interface Sleeper {
  void sleepFor(Duration duration) throws IOException, InterruptedException;
}
