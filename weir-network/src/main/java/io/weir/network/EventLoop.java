package io.weir.network;

import io.weir.protocol.net.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A node's one network thread. */
final class EventLoop {
  private static final int BUFFER_BYTES = 128 * 1024;

  final ByteBuffer readBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final Selector selector = Selector.open();
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sleeping = new AtomicBoolean();
  private boolean stopped;

  EventLoop() throws IOException {}

  /**
   * Starts the thread. It calls {@code tick} once per period, so that a pause of this process
   * counts as one period.
   */
  void startThread(String name, Runnable tick) {
    Thread.ofPlatform().daemon().name(name).start(() -> runLoop(tick));
  }

  /** Thread-safe. */
  void executeAction(Runnable action) {
    actions.add(action);
    if (sleeping.get() && sleeping.getAndSet(false)) {
      selector.wakeup();
    }
  }

  SelectionKey registerChannel(SelectableChannel channel, int interestOps, Runnable handler)
      throws IOException {
    return channel.register(selector, interestOps, handler);
  }

  void stopLoop() throws IOException {
    stopped = true;
    selector.close();
  }

  private void runLoop(Runnable tick) {
    long lastTickNanos = System.nanoTime();
    Consumer<SelectionKey> dispatch =
        key -> {
          sleeping.set(false);
          ((Runnable) key.attachment()).run();
        };
    try {
      while (!stopped) {
        sleeping.set(true);
        var _ =
            actions.isEmpty()
                ? selector.select(
                    dispatch,
                    Math.max(
                        1,
                        Network.TICK_MILLIS
                            - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastTickNanos)))
                : selector.selectNow(dispatch);
        sleeping.set(false);
        if (System.nanoTime() - lastTickNanos
            >= TimeUnit.MILLISECONDS.toNanos(Network.TICK_MILLIS)) {
          lastTickNanos = System.nanoTime();
          tick.run();
        }
        for (int count = actions.size(); count > 0 && !stopped; count--) {
          actions.remove().run();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
