package io.weir.api;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An unmodifiable map that records the names whose values are requested, and resolves the {@link
 * SecretReferences} of each at its first request. Thread-safe.
 */
final class RecordingMap extends AbstractMap<String, String> {
  /** From this count on, absent names are not recorded: a job may derive one from each record. */
  private static final int MAX_NAME_COUNT = 1024;

  private final Map<String, String> values;
  private final Map<String, String> resolvedValues = new ConcurrentHashMap<>();
  private final Set<String> readNames = ConcurrentHashMap.newKeySet();

  RecordingMap(Map<String, String> values) {
    this.values = Map.copyOf(values);
  }

  @Override
  public @Nullable String get(Object key) {
    String value = values.get(key);
    if (key instanceof String name
        && !readNames.contains(name)
        && (value != null || readNames.size() < MAX_NAME_COUNT)) {
      readNames.add(name);
    }
    return key instanceof String name && value != null ? resolveValue(name, value) : null;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public int size() {
    return values.size();
  }

  @Override
  public Set<String> keySet() {
    return values.keySet();
  }

  @Override
  public Set<Entry<String, String>> entrySet() {
    readNames.addAll(values.keySet());
    var resolved = new HashMap<>(values);
    resolved.replaceAll(this::resolveValue);
    return Collections.unmodifiableMap(resolved).entrySet();
  }

  private String resolveValue(String name, String value) {
    return SecretReferences.hasReference(name, value)
        ? resolvedValues.computeIfAbsent(name, _ -> SecretReferences.resolveValue(name, value))
        : value;
  }

  List<String> listReadNames() {
    return readNames.stream().sorted().toList();
  }
}
