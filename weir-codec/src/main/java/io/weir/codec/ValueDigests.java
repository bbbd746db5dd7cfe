package io.weir.codec;

import io.weir.api.io.ByteWriter;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Digests that depend neither on iteration order nor on a compatible change of the value's type.
 */
final class ValueDigests {
  private ValueDigests() {}

  /**
   * Digests the parts of {@code value}, which has {@code shape}, that {@code stored} has too. If it
   * lacks a component of {@code stored}, the result differs from that of each stored value.
   */
  static String digestValue(@Nullable Object value, Shape shape, Shape stored)
      throws ReflectiveOperationException {
    List<String> parts = value == null ? null : listParts(value, shape, stored);
    return UUID.nameUUIDFromBytes(String.valueOf(parts).getBytes(StandardCharsets.UTF_8))
        .toString();
  }

  private static List<String> listParts(Object value, Shape shape, Shape stored)
      throws ReflectiveOperationException {
    var parts = new ArrayList<String>();
    switch (shape.getUnboxedKind()) {
      case "int", "long", "string" -> parts.add(value.toString());
      case "enum" -> parts.add(((Enum<?>) value).name());
      case "record" -> {
        for (String name : stored.names()) {
          int index = shape.names().indexOf(name);
          if (index >= 0) {
            Method accessor = shape.getType().getRecordComponents()[index].getAccessor();
            accessor.setAccessible(true);
            parts.add(digestChild(accessor.invoke(value), shape, stored, index));
          }
        }
      }
      case "union" -> {
        for (int index = 0; index < shape.children().size() && parts.isEmpty(); index++) {
          if (shape.children().get(index).getType().isInstance(value)) {
            parts.add(digestChild(value, shape, stored, index));
          }
        }
      }
      case "list", "set" -> {
        for (Object element : (Collection<?>) value) {
          parts.add(digestChild(element, shape, stored, 0));
        }
      }
      case "map" -> {
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          parts.add(
              digestChild(entry.getKey(), shape, stored, 0)
                  + digestChild(entry.getValue(), shape, stored, 1));
        }
      }
      default -> {
        var bytes = new ByteWriter();
        var _ = CodecBuilder.compileWriter(shape).apply(value, bytes);
        parts.add(HexFormat.of().formatHex(bytes.toByteArray()));
      }
    }
    if (!shape.kind().equals("list")) {
      Collections.sort(parts);
    }
    return parts;
  }

  private static String digestChild(
      @Nullable Object value, Shape parent, Shape storedParent, int index)
      throws ReflectiveOperationException {
    String name = parent.names().get(index);
    Shape child = parent.children().get(index);
    Shape stored =
        storedParent.kind().equals(parent.kind()) ? storedParent.findChild(name, index) : null;
    return name + ":" + digestValue(value, child, stored == null ? child : stored);
  }
}
