package io.weir.format.avro;

import java.util.List;
import java.util.function.Predicate;
import org.apache.avro.Schema;

/** Relates the branches of a union to a Java type. The order of the branches decides nothing. */
final class AvroUnions {
  private AvroUnions() {}

  /**
   * Returns true if {@code branch} is a record or an enum, and only another one in {@code union}
   * has the name of {@code type}. It then stands for other values, even if their structure fits.
   */
  static boolean namesOtherType(Schema branch, Schema union, JavaType type) {
    return !hasName(branch, type)
        && union.getTypes().stream()
            .anyMatch(other -> other.getType() == branch.getType() && hasName(other, type));
  }

  /**
   * Returns the branch that Apache Avro selects for a value: that of its own Avro type, and then of
   * its full name.
   *
   * @param fittingBranches those that can take the values of {@code type}, at least one
   * @throws IllegalArgumentException if several remain
   */
  static Schema selectBranch(List<Schema> fittingBranches, JavaType type) {
    Class<?> raw = type.boxed();
    String fullName = raw.getPackageName() + "." + raw.getSimpleName();
    List<Schema> branches =
        narrowBranches(fittingBranches, branch -> branch.getType() == AvroSchemas.getType(type));
    branches = narrowBranches(branches, branch -> branch.getFullName().equals(fullName));
    if (branches.size() > 1) {
      throw new IllegalArgumentException(
          "field %s of type=%s fits the branches=%s of its union. A record or an enum selects the branch that has its name"
              .formatted(
                  type.path(), raw.getName(), branches.stream().map(Schema::getFullName).toList()));
    }
    return branches.getFirst();
  }

  private static List<Schema> narrowBranches(List<Schema> branches, Predicate<Schema> condition) {
    List<Schema> matching = branches.stream().filter(condition).toList();
    return matching.isEmpty() ? branches : matching;
  }

  /** Compares without the namespace, as Avro's schema resolution does. */
  private static boolean hasName(Schema branch, JavaType type) {
    String name = type.boxed().getSimpleName();
    return (branch.getType() == Schema.Type.RECORD || branch.getType() == Schema.Type.ENUM)
        && (branch.getName().equals(name)
            || branch.getAliases().stream().anyMatch(alias -> ("." + alias).endsWith("." + name)));
  }
}
