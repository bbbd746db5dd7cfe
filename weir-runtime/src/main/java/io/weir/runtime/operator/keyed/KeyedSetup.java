package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Node;
import io.weir.api.io.Codec;
import io.weir.api.state.StateSpec;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.ResultPath;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * What a keyed operator is built from.
 *
 * @param latenessMillis by port, how far a timestamp can be behind its record's log time
 * @param rootDepth the depth in the roots of the operator's result paths, or empty if it needs none
 */
public record KeyedSetup(
    OperatorContext context,
    Node node,
    List<Long> latenessMillis,
    KeyedStore store,
    Emitter.Targets targets,
    OptionalInt rootDepth) {
  public int getPortCount() {
    return latenessMillis.size();
  }

  public Codec<Object> createValueCodec(int port) {
    return RecordEncoder.createValueCodec(context.vertex(), node, port);
  }

  /** Returns the context of a window's function. */
  public KeyedEmitter createEmitter(List<StateSpec> states) {
    var emitter = new AtomicReference<KeyedEmitter>();
    UnaryOperator<Consumer<Object>> startPaths =
        consumer ->
            value -> {
              startResultPath(requireNonNull(emitter.get()).getKeyBytes());
              consumer.accept(value);
            };
    Emitter.Targets outputs = rootDepth.isPresent() ? targets.wrapConsumers(startPaths) : targets;
    emitter.set(new KeyedEmitter(context, node, states, store, outputs));
    return requireNonNull(emitter.get());
  }

  /** Sets the root for the next results of {@code key}, which have no input position. */
  public void startResultPath(StateKey key) {
    if (rootDepth.isPresent()) {
      context
          .record()
          .setResultPath(ResultPath.createRoot(rootDepth.getAsInt(), node.name(), key.hash));
    }
  }

  public TimeResets findTimeResets() {
    return TimeResets.findUpstream(context, node);
  }
}
