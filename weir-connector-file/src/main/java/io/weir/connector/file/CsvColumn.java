package io.weir.connector.file;

import io.weir.codec.RecordType;
import io.weir.codec.json.JsonNaming;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.text.Normalizer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A record component as a CSV column.
 *
 * @param type the boxed type
 * @param constants the JSON names of an enum's constants, by their normalized names
 */
record CsvColumn(
    String name,
    String normalizedName,
    Class<?> type,
    boolean nullable,
    Map<String, String> constants,
    Method accessor) {
  private static final Set<Class<?>> SCALAR_TYPES =
      Set.of(Boolean.class, Integer.class, Long.class, Double.class, String.class, Instant.class);
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Pattern WORD_SEPARATOR =
      Pattern.compile("(?<=[\\p{L}\\p{N}])\\s*+-\\s*+(?=[\\p{L}\\p{N}])|[_\\s]+");

  /** A plus, or a minus that touches a letter or digit on exactly one side. */
  private static final Pattern SIGN =
      Pattern.compile(
          "\\+|(?<=%1$s)[-\u2212](?!%1$s)|(?<!%1$s)[-\u2212](?=%1$s)".formatted("[\\p{L}\\p{N}]"));

  static List<CsvColumn> describeRecord(Class<?> recordType, JsonNaming naming) {
    return RecordType.of(recordType).components().stream()
        .map(component -> describeComponent(component, naming))
        .toList();
  }

  /** Returns a form in which {@code Page Views} and {@code page_views} are equal. */
  static String normalizeName(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
    return IGNORED_CHARACTERS.matcher(composed).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /** Runs for each cell of a file, so it normalizes only those whose ASCII prefix fits. */
  boolean mayBeNamedBy(String encodedCell) {
    int matchedCount = 0;
    // A character before a non-ASCII one may combine with it.
    for (int index = 0; index < encodedCell.length(); index++) {
      char character = encodedCell.charAt(index);
      if (character >= 128
          || (index + 1 < encodedCell.length() && encodedCell.charAt(index + 1) >= 128)) {
        return normalizeName(CsvRows.decodeCell(encodedCell)).equals(normalizedName);
      }
      if (Character.isLetterOrDigit(character)
          && (matchedCount == normalizedName.length()
              || Character.toLowerCase(character) != normalizedName.charAt(matchedCount++))) {
        return false;
      }
    }
    return matchedCount == normalizedName.length();
  }

  /** Tells {@code A+} from {@code A-}. A name without a sign fits both. */
  boolean hasOtherSigns(String cell) {
    String signs = extractSigns(name);
    return !signs.isEmpty() && !extractSigns(cell).isEmpty() && !signs.equals(extractSigns(cell));
  }

  private static String extractSigns(String name) {
    return SIGN.matcher(name)
        .results()
        .map(sign -> sign.group().equals("+") ? "+" : "-")
        .collect(Collectors.joining());
  }

  /** Ignores only case and the separators between words, so {@code A-} is not {@code A}. */
  static String normalizeConstant(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
    return WORD_SEPARATOR.matcher(composed).replaceAll("").toLowerCase(Locale.ROOT);
  }

  boolean isNumber() {
    return type == Long.class || type == Double.class || type == Integer.class;
  }

  boolean acceptsTimes() {
    return type == Long.class || type == Instant.class;
  }

  @Nullable Object getValue(Record row) {
    try {
      return accessor.invoke(row);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot get the value of column=" + name, exception);
    }
  }

  private static CsvColumn describeComponent(RecordComponent component, JsonNaming naming) {
    Class<?> type = MethodType.methodType(component.getType()).wrap().returnType();
    if (!type.isEnum() && !SCALAR_TYPES.contains(type)) {
      throw new IllegalArgumentException(
          "component %s has type=%s, which has no CSV form: use JSON Lines"
              .formatted(component.getName(), component.getGenericType().getTypeName()));
    }
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    return new CsvColumn(
        naming.convertComponent(component),
        normalizeName(naming.convertComponent(component)),
        type,
        RecordType.isNullable(component.getAnnotatedType()),
        type.isEnum()
            ? Arrays.stream(type.getEnumConstants())
                .map(naming::convertConstant)
                .collect(Collectors.toMap(CsvColumn::normalizeConstant, constant -> constant))
            : Map.of(),
        accessor);
  }
}
