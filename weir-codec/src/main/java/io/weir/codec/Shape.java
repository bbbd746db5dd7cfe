package io.weir.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a type's binary form. Its text, such as {@code
 * record(id:string,tags:list(:string))}, is the stored schema.
 *
 * @param type null if parsed from text
 * @param names of components, enum constants or subtypes
 */
record Shape(String kind, @Nullable Class<?> type, List<String> names, List<Shape> children) {
  private static final Shape CONSTANT = new Shape("constant", null, List.of(), List.of());
  static final Map<Class<?>, String> COLLECTION_KINDS =
      Map.of(List.class, "list", Set.class, "set", Map.class, "map");

  static Shape describeType(Class<?> type) {
    return describeType(type, type.getSimpleName(), Set.of());
  }

  static Shape parseSchema(String schema) {
    return parseShape(new ArrayDeque<>(List.of(schema.splitWithDelimiters("[(),:]", -1))));
  }

  /** Returns true if a component of this shape is stored without a presence byte. */
  boolean isSelfContained() {
    return kind.equals("string") || Scalars.PRIMITIVE_NAMES.contains(kind);
  }

  /** Returns the primitive kind of a box, or the kind itself. */
  String getUnboxedKind() {
    return kind.toLowerCase(Locale.ROOT);
  }

  /** Returns true if equal values can differ in iteration order, and therefore in their bytes. */
  boolean containsSetOrMap() {
    return kind.equals("set")
        || kind.equals("map")
        || children.stream().anyMatch(Shape::containsSetOrMap);
  }

  boolean isImmutable() {
    return (type == null || !(type.isArray() || COLLECTION_KINDS.containsKey(type)))
        && children.stream().allMatch(Shape::isImmutable);
  }

  /** Returns true if immutable values are equal exactly if their bytes are. */
  boolean hasValueEquality() {
    return isImmutable()
        && (!kind.equals("record") || DerivedEquals.hasDerivedEquals(getType()))
        && children.stream().allMatch(Shape::hasValueEquality);
  }

  Class<?> getType() {
    return requireNonNull(type);
  }

  /** Returns the child {@code name}, or for a collection, whose children have none, by index. */
  @Nullable Shape findChild(String name, int index) {
    int childIndex = name.isEmpty() ? index : names.indexOf(name);
    return childIndex < 0 ? null : children.get(childIndex);
  }

  static String extendPath(String path, String childName) {
    return childName.isEmpty() ? path + "[]" : path.isEmpty() ? childName : path + "." + childName;
  }

  String toSchema() {
    return names.isEmpty()
        ? kind
        : IntStream.range(0, names.size())
            .mapToObj(index -> names.get(index) + ":" + children.get(index).toSchema())
            .collect(Collectors.joining(",", kind + "(", ")"));
  }

  private static Shape describeType(Type type, String path, Set<Class<?>> enclosingTypes) {
    if (type instanceof ParameterizedType generic
        && generic.getRawType() instanceof Class<?> raw
        && COLLECTION_KINDS.containsKey(raw)) {
      List<Shape> children =
          Arrays.stream(generic.getActualTypeArguments())
              .map(argument -> describeType(argument, path + "[]", enclosingTypes))
              .toList();
      return new Shape(
          requireNonNull(COLLECTION_KINDS.get(raw)),
          raw,
          Collections.nCopies(children.size(), ""),
          children);
    }
    if (type instanceof Class<?> raw && !enclosingTypes.contains(raw)) {
      var enclosing = new HashSet<>(enclosingTypes);
      enclosing.add(raw);
      if (raw.isRecord()) {
        List<RecordComponent> components = RecordType.of(raw).components();
        return new Shape(
            "record",
            raw,
            components.stream().map(RecordComponent::getName).toList(),
            components.stream()
                .map(
                    component ->
                        describeType(
                            component.getGenericType(),
                            path + "." + component.getName(),
                            enclosing))
                .toList());
      }
      if (raw.isEnum()) {
        List<String> constants =
            Arrays.stream(raw.getEnumConstants())
                .map(constant -> ((Enum<?>) constant).name())
                .toList();
        return new Shape("enum", raw, constants, Collections.nCopies(constants.size(), CONSTANT));
      }
      if (raw.isInterface() && raw.isSealed()) {
        return describeUnion(raw, path, enclosing);
      }
      String kind = Scalars.findKind(raw);
      if (kind != null) {
        return new Shape(kind, raw, List.of(), List.of());
      }
    }
    throw new IllegalArgumentException(
        "no codec for "
            + path
            + " of type="
            + type.getTypeName()
            + ": use primitives, their boxes, String, byte[], int[], long[], double[], Instant, Duration,"
            + " LocalDate, UUID, BigDecimal, enums, non-recursive records, sealed interfaces of them, and List,"
            + " Set or Map components");
  }

  private static Shape describeUnion(Class<?> type, String path, Set<Class<?>> enclosingTypes) {
    List<Class<?>> subtypes =
        Arrays.stream(type.getPermittedSubclasses())
            .sorted(Comparator.comparing(Class::getSimpleName))
            .toList();
    List<String> names = subtypes.stream().map(Class::getSimpleName).toList();
    if (Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException(
          "no codec for " + path + ": subtypes=" + names + " must have distinct simple names");
    }
    return new Shape(
        "union",
        type,
        names,
        subtypes.stream()
            .map(subtype -> describeType(subtype, subtype.getSimpleName(), enclosingTypes))
            .toList());
  }

  /** Parses alternating words and delimiters. */
  private static Shape parseShape(ArrayDeque<String> tokens) {
    String kind = tokens.remove();
    var names = new ArrayList<String>();
    var children = new ArrayList<Shape>();
    if ("(".equals(tokens.peek())) {
      while (!tokens.remove().equals(")")) {
        names.add(tokens.remove());
        tokens.remove();
        children.add(parseShape(tokens));
      }
      tokens.remove();
    }
    return new Shape(kind, null, names, children);
  }
}
