package io.weir.connector.postgres;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Refuses, at submission, a table that would refuse every row. It writes no row. */
final class TableCheck {
  /**
   * Lists the defects that PostgreSQL finds only when it inserts a row. Its parameters are the
   * table, the written columns, an upsert's key columns, and whether a trigger can set values.
   */
  private static final String LIST_DEFECTS =
      """
      WITH sink AS (
        SELECT ?::regclass AS relation, ?::text[] AS names, ?::text[] AS keys, ?::boolean AS triggered),
      omitted AS (
        SELECT a.*, triggered FROM sink JOIN pg_attribute a ON attrelid = relation
        WHERE attnum > 0 AND NOT attisdropped AND attname <> ALL (names))
      SELECT format('permission denied for sequence %s, the default of column=%s', s.oid::regclass, attname)
      FROM omitted JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
        JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
        JOIN pg_class s ON refclassid = 'pg_class'::regclass AND refobjid = s.oid
      WHERE CASE WHEN s.relkind = 'S' THEN NOT has_sequence_privilege(s.oid, 'USAGE, UPDATE') END
      UNION ALL
      SELECT format('column=%s is NOT NULL, and has neither a component nor a default', attname)
      FROM omitted JOIN pg_type t ON t.oid = atttypid
      WHERE (attnotnull OR typnotnull) AND NOT atthasdef AND attidentity = '' AND typdefault IS NULL
        AND NOT triggered
      UNION ALL
      SELECT format('the constraint of index=%s is DEFERRABLE, which an upsert does not support', indexrelid::regclass)
      FROM sink JOIN pg_index ON indrelid = relation,
        LATERAL (SELECT array_agg(attname::text) AS indexed FROM pg_attribute
                 WHERE attrelid = relation AND attnum = ANY (indkey[0:indnkeyatts - 1])) AS columns
      WHERE indisunique AND NOT indimmediate AND indexed @> keys AND indexed <@ keys""";

  /** Defines {@code types} as a type with the types of its arrays' elements and domains' bases. */
  private static final String WITH_NESTED_TYPES =
      """
      WITH RECURSIVE types AS (
        SELECT oid, typelem, typbasetype, typrelid FROM pg_type WHERE oid = ?::regtype
        UNION
        SELECT e.oid, e.typelem, e.typbasetype, e.typrelid
        FROM types t JOIN pg_type e ON e.oid IN (t.typelem, t.typbasetype))
      """;

  /** Lists the fields of a composite type, or of an array or domain of one. */
  private static final String LIST_FIELDS =
      WITH_NESTED_TYPES
          + """
          SELECT attname, format_type(atttypid, atttypmod) FROM types JOIN pg_attribute ON attrelid = typrelid
          WHERE attnum > 0 AND NOT attisdropped ORDER BY attnum""";

  /** Omits an interval whose domain names a unit. */
  private static final String FIND_INTERVAL =
      WITH_NESTED_TYPES
          + """
          SELECT oid FROM types WHERE oid = 'interval'::regtype AND NOT EXISTS (
            SELECT FROM types JOIN pg_type d USING (oid)
            WHERE format_type(d.typbasetype, d.typtypmod) ~ '^interval [a-z]')""";

  private static final String FIND_MONEY =
      WITH_NESTED_TYPES + "SELECT oid FROM types WHERE oid = 'money'::regtype";

  private static final String LIST_LABELS =
      WITH_NESTED_TYPES
          + "SELECT enumlabel FROM types JOIN pg_enum ON enumtypid = types.oid ORDER BY enumsortorder";

  private static final String FIND_CATEGORY =
      "SELECT typcategory FROM pg_type WHERE oid = ?::regtype";

  /** Invalid text representation, invalid datetime format, and datetime field overflow. */
  private static final List<String> SYNTAX_STATES = List.of("22P02", "22007", "22008");

  private TableCheck() {}

  /** Also creates the progress table. */
  static void checkTable(Session session, TableMapping mapping) throws SQLException {
    TableCatalog catalog =
        TableCatalog.parseDescription(TableCatalog.fetchDescription(session, mapping.table()));
    TableStatements statements = TableStatements.createStatements(catalog, mapping);
    var progress = new ProgressTable(session, catalog);
    progress.createIfAbsent();
    progress.checkPrivileges();
    session.executeTransaction(
        "EXPLAIN " + statements.createBulkInsert(progress.createAdvanceStatement("true")),
        0L,
        UUID.randomUUID(),
        0L,
        "[]");
    List<List<String>> defects =
        session.executeSql(
            LIST_DEFECTS,
            catalog.table(),
            mapping.getComponentsByColumn().keySet().toArray(String[]::new),
            mapping.upsert() ? mapping.keyColumns().toArray(String[]::new) : new String[0],
            catalog.triggered());
    if (!defects.isEmpty()) {
      throw new SQLException(defects.getFirst().getFirst(), "55000");
    }
    checkIntervalUnits(session, catalog, mapping);
    for (TableColumn column : statements.columns()) {
      checkType(session, new TableStatements(catalog, mapping, List.of(column)));
    }
  }

  /**
   * Refuses a numeric component for an interval without a unit, which PostgreSQL reads as seconds.
   */
  static void checkIntervalUnits(Session session, TableCatalog catalog, TableMapping mapping)
      throws SQLException {
    var columnTypes = new LinkedHashMap<String, String>();
    catalog.attributes().forEach(attribute -> columnTypes.put(attribute.name(), attribute.type()));
    List<String> defects =
        catalog.types().stream().anyMatch(TableCatalog.DataType::isInterval)
            ? listUnitlessIntervals(session, "", columnTypes, mapping.type())
            : List.of();
    if (!defects.isEmpty()) {
      throw new SQLException(
          String.join(", and ", defects)
              + ": write a String such as \"1500 milliseconds\", or for seconds alter the type to \"interval second\"",
          "42804");
    }
  }

  private static List<String> listUnitlessIntervals(
      Session session, String pathPrefix, Map<String, String> sqlTypes, Type containerType)
      throws SQLException {
    var defects = new ArrayList<String>();
    for (var field : sqlTypes.entrySet()) {
      Type type = findMemberType(containerType, field.getKey());
      if (type == null) {
        continue;
      }
      String sqlType = field.getValue();
      String path = pathPrefix + field.getKey();
      Type nested = getElementType(type);
      if (createSamples(nested).contains("{}")) {
        defects.addAll(
            listUnitlessIntervals(session, path + ".", fetchFieldTypes(session, sqlType), nested));
      } else if (createSamples(type).stream().anyMatch(sample -> sample.matches("\\[*[0-9].*"))
          && !sqlType.matches("interval [a-z]+.*")
          && !session.executeSql(FIND_INTERVAL, sqlType).isEmpty()) {
        defects.add(
            "column=%s of type=%s has no unit for a component of type=%s"
                .formatted(path, sqlType, type.getTypeName()));
      }
    }
    return defects;
  }

  /** Returns the type of a map's values, or of a record's component for the field {@code name}. */
  private static @Nullable Type findMemberType(Type containerType, String name) {
    if (containerType instanceof ParameterizedType generic && generic.getRawType() == Map.class) {
      return generic.getActualTypeArguments()[1];
    }
    RecordComponent component =
        containerType instanceof Class<?> raw && raw.isRecord()
            ? TableMapping.mapColumns(raw).get(name)
            : null;
    return component == null ? null : component.getGenericType();
  }

  /** Returns the type of the innermost elements of a list, or any other {@code type} itself. */
  private static Type getElementType(Type type) {
    return type instanceof ParameterizedType generic && generic.getRawType() == List.class
        ? getElementType(generic.getActualTypeArguments()[0])
        : type;
  }

  private static Map<String, String> fetchFieldTypes(Session session, String sqlType)
      throws SQLException {
    var fieldTypes = new LinkedHashMap<String, String>();
    session
        .executeSql(LIST_FIELDS, sqlType)
        .forEach(field -> fieldTypes.put(field.getFirst(), field.getLast()));
    return fieldTypes;
  }

  /** Refuses the only column of {@code statements} if its type parses no sample value. */
  private static void checkType(Session session, TableStatements statements) throws SQLException {
    TableCatalog.Attribute attribute = statements.columns().getFirst().attribute();
    Type type =
        requireNonNull(statements.mapping().getComponentsByColumn().get(attribute.name()))
            .getGenericType();
    checkFields(session, attribute.name(), attribute.type(), type);
    checkSamples(
        session,
        attribute.name(),
        attribute.type(),
        type,
        statements.createRelation("json_build_array(json_build_object(?::text, ?::json))"),
        attribute.name());
  }

  /** The parameters of {@code relation} are {@code key} and a JSON value. */
  private static void checkSamples(
      Session session, String path, String sqlType, Type type, String relation, String key)
      throws SQLException {
    checkLabels(session, path, sqlType, type);
    List<String> samples = createSamples(type);
    if (!session.executeSql(FIND_MONEY, sqlType).isEmpty()) {
      // RowConverter writes the decimal separator of the server's locale.
      samples = samples.stream().map(sample -> sample.replace(".0", "")).toList();
    }
    // An enum takes only its labels, and a range or geometric type only lists of its own length.
    if (samples.isEmpty()
        || session
            .executeSql(FIND_CATEGORY, sqlType)
            .getFirst()
            .getFirst()
            .matches(samples.getFirst().startsWith("[") ? "[ERG]" : "E")
        || (samples.getFirst().startsWith("[")
            && !session.executeSql(LIST_LABELS, sqlType).isEmpty())) {
      return;
    }
    for (String sample : samples) {
      try {
        session.executeTransaction("SELECT * FROM " + relation, key, sample);
        return;
      } catch (SQLException exception) {
        if (!Database.isRowRefusal(exception)) {
          throw exception;
        }
        if (!SYNTAX_STATES.contains(Database.getState(exception))) {
          return;
        }
      }
    }
    throw new SQLException(
        "column=%s of type=%s cannot take a component of type=%s"
            .formatted(path, sqlType, type.getTypeName()),
        "42804");
  }

  /** Refuses an enum type that takes none of a Java enum's constants. */
  private static void checkLabels(Session session, String path, String sqlType, Type type)
      throws SQLException {
    if (getElementType(type) instanceof Class<?> raw && raw.isEnum()) {
      List<String> labels =
          session.executeSql(LIST_LABELS, sqlType).stream().map(List::getFirst).toList();
      List<String> values =
          Arrays.stream(raw.getEnumConstants())
              .map(TableMapping.NAMING::convertConstant)
              .sorted()
              .toList();
      if (!labels.isEmpty() && Collections.disjoint(labels, values)) {
        throw new SQLException(
            "column=%s of type=%s has labels=%s, but the sink writes values=%s"
                .formatted(path, sqlType, labels, values),
            "42804");
      }
    }
  }

  /** PostgreSQL would silently drop a nested component that a composite type lacks. */
  private static void checkFields(Session session, String path, String sqlType, Type type)
      throws SQLException {
    if (getElementType(type) instanceof Class<?> nested && nested.isRecord()) {
      Map<String, String> fieldTypes = fetchFieldTypes(session, sqlType);
      if (fieldTypes.isEmpty()) {
        return;
      }
      var components = TableMapping.mapColumns(nested);
      for (var component : components.entrySet()) {
        String fieldType = fieldTypes.get(component.getKey());
        if (fieldType == null) {
          throw new SQLException(
              "column=%s of type=%s has fields=%s, which cannot take components=%s"
                  .formatted(path, sqlType, fieldTypes.keySet(), components.keySet()),
              "42804");
        }
        String fieldPath = path + "." + component.getKey();
        Type componentType = component.getValue().getGenericType();
        checkFields(session, fieldPath, fieldType, componentType);
        checkSamples(
            session,
            fieldPath,
            fieldType,
            componentType,
            "json_to_record(json_build_object(?::text, ?::json)) AS input(field " + fieldType + ")",
            "field");
      }
    }
  }

  /** Returns JSON values of {@code type}, or none if it is text, which may have any syntax. */
  private static List<String> createSamples(Type type) {
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      List<String> elements = createSamples(generic.getActualTypeArguments()[0]);
      return elements.isEmpty()
          ? List.of("[]")
          : elements.stream().map(element -> "[" + element + "]").toList();
    }
    Class<?> raw =
        (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    return switch (raw.getName()) {
      case "long", "java.lang.Long" -> List.of("1");
      case "int", "java.lang.Integer" -> List.of("1", "20270104", "123000");
      case "double", "java.lang.Double", "java.math.BigDecimal" -> List.of("1.0");
      case "boolean", "java.lang.Boolean" -> List.of("true");
      case "java.time.Instant" -> List.of("\"2027-01-04T09:00:05Z\"");
      case "java.time.LocalDate" -> List.of("\"2027-01-04\"");
      default -> raw.isRecord() || raw == Map.class ? List.of("{}") : List.of();
    };
  }
}
