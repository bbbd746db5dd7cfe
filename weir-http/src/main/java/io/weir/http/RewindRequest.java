package io.weir.http;

import io.weir.api.connector.StartPosition;
import io.weir.coordinator.state.RefusalException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of a rewind request.
 *
 * @param position see {@link StartPosition#parseText}
 * @param parameters add to the present ones, as in an update
 * @param dryRun true to return the notices and change nothing
 */
public record RewindRequest(
    @Nullable String position, @Nullable Map<String, String> parameters, @Nullable Boolean dryRun) {
  StartPosition parsePosition() {
    if (position == null) {
      throw new RefusalException("a rewind needs a position");
    }
    try {
      return StartPosition.parseText(position);
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(String.valueOf(exception.getMessage()));
    }
  }

  JobRequest toUpdate() {
    return new JobRequest(null, null, parameters, null, null, null, null, null);
  }
}
