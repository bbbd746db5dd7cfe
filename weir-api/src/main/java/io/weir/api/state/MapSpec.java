package io.weir.api.state;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Declares a {@link MapState}. */
public record MapSpec<M, V>(
    String name, Class<M> keyType, Class<V> valueType, @Nullable Duration timeToLive)
    implements StateSpec {
  public MapSpec(String name, Class<M> keyType, Class<V> valueType) {
    this(name, keyType, valueType, null);
  }

  /**
   * Lets each entry expire after its last {@code put}; see {@link StateSpec#timeToLive}. {@link
   * MapState#size} then reads the whole map.
   */
  public MapSpec<M, V> withTimeToLive(Duration duration) {
    return new MapSpec<>(name, keyType, valueType, duration);
  }
}
