package io.weir.protocol.update;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the failed {@link UpdateCheck}s of one request, so that its refusal names every loss
 * that the advised options would accept. Not thread-safe.
 */
public final class UpdateRefusals {
  private final Map<String, String> jobParameters;
  private final Set<String> causes = new LinkedHashSet<>();
  private final Map<String, Set<String>> overridesByOption = new TreeMap<>();

  public UpdateRefusals(Map<String, String> jobParameters) {
    this.jobParameters = jobParameters;
  }

  /** Records that {@code check} has failed for {@code operatorId}, unless it is disabled there. */
  public void addFailure(UpdateCheck check, String operatorId, String cause) {
    if (!check.isDisabled(jobParameters, operatorId)) {
      causes.add(cause);
      overridesByOption
          .computeIfAbsent(check.getOptionName(), _ -> new TreeSet<>())
          .add(check.formatOverride(operatorId));
    }
  }

  /** Returns all causes and the options that override them, or null if there is none. */
  public @Nullable String findMessage() {
    if (causes.isEmpty()) {
      return null;
    }
    return String.join("; ", causes)
        + ". To accept that instead, add "
        + overridesByOption.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + String.join(",", entry.getValue()))
            .collect(Collectors.joining(" "));
  }

  /** Throws an IllegalArgumentException with {@link #findMessage}, if there is one. */
  public void throwIfRefused() {
    String message = findMessage();
    if (message != null) {
      throw new IllegalArgumentException(message);
    }
  }
}
