package io.weir.runtime.operator.keyed;

import io.weir.api.graph.Node;
import io.weir.api.io.Codec;
import io.weir.api.state.StateSpec;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.TimeResets;
import io.weir.state.keyed.KeyedStore;
import java.util.List;

/**
 * What a keyed operator is built from.
 *
 * @param latenessMillis by port, how far a timestamp can be behind its record's log time
 */
public record KeyedSetup(
    OperatorContext context,
    Node node,
    List<Long> latenessMillis,
    KeyedStore store,
    Emitter.Targets targets) {
  public int getPortCount() {
    return latenessMillis.size();
  }

  public Codec<Object> createValueCodec(int port) {
    return RecordEncoder.createValueCodec(context.vertex(), node, port);
  }

  public KeyedEmitter createEmitter(List<StateSpec> states) {
    return new KeyedEmitter(context, node, states, store, targets);
  }

  public TimeResets findTimeResets() {
    return TimeResets.findUpstream(context, node);
  }
}
