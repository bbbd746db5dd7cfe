package io.weir.api;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The {@code --param NAME=VALUE} arguments of a job. A bad value throws IllegalArgumentException. A
 * submission warns of each parameter that {@link Job#buildGraph} has not read. Values are returned
 * with their {@link SecretReferences} resolved. Thread-safe.
 */
public final class Parameters {
  private final RecordingMap values;

  public Parameters(Map<String, String> values) {
    this.values = values instanceof RecordingMap shared ? shared : new RecordingMap(values);
  }

  /** Returns an unmodifiable view. Any access to a value counts as reading its parameter. */
  public Map<String, String> asMap() {
    return values;
  }

  /** Returns the names that have been read so far, in order, whether or not they have a value. */
  public List<String> listReadNames() {
    return values.listReadNames();
  }

  /** Returns a required parameter. */
  public String getString(String name) {
    String value = values.get(name);
    if (value == null) {
      var unreadNames = new TreeSet<>(values.keySet());
      listReadNames().forEach(unreadNames::remove);
      throw new IllegalArgumentException(
          "parameter "
              + name
              + " is required: pass --param "
              + name
              + "=VALUE"
              + ParameterNames.findNearest(name, unreadNames)
                  .map(nearest -> "; the nearest given name is " + nearest)
                  .orElse(""));
    }
    return value;
  }

  public String getString(String name, String defaultValue) {
    return values.getOrDefault(name, defaultValue);
  }

  /** Returns an integer parameter that must be at least {@code minimum}. */
  public long getLong(String name, long defaultValue, long minimum) {
    return parseInteger(name, defaultValue, minimum, Long.MAX_VALUE);
  }

  /** Returns a 32-bit integer parameter that must be at least {@code minimum}. */
  public int getInt(String name, int defaultValue, int minimum) {
    return (int) parseInteger(name, defaultValue, minimum, Integer.MAX_VALUE);
  }

  /** Returns a parameter that must be one of {@code choices}. The first is the default. */
  public String getChoice(String name, String... choices) {
    String value = getString(name, choices[0]);
    if (!List.of(choices).contains(value)) {
      throw new IllegalArgumentException(
          "parameter " + name + "=" + value + " is not one of " + List.of(choices));
    }
    return value;
  }

  private long parseInteger(String name, long defaultValue, long minimum, long maximum) {
    String text = getString(name, Long.toString(defaultValue));
    String message =
        "parameter %s=%s is not an integer from %d to %d".formatted(name, text, minimum, maximum);
    long value;
    try {
      value = Long.parseLong(text.strip());
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(message, exception);
    }
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(message);
    }
    return value;
  }
}
