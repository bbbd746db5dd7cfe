package io.weir.connector.postgres;

import io.weir.connector.postgres.TableCatalog.Attribute;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Builds the SQL that inserts a JSON array of rows, with the result of inserting them one at a
 * time. Identifiers are quoted, and values are parameters. Nothing outlasts the transaction, so a
 * pooler may run each one in another session.
 *
 * @param columns those that the rows have
 */
record TableStatements(TableCatalog catalog, TableMapping mapping, List<TableColumn> columns) {
  private static final String ROW_LOOP =
      """
      #variable_conflict use_column
      DECLARE weir_row record;
      BEGIN
        SET CONSTRAINTS ALL IMMEDIATE;
        FOR weir_row IN SELECT * FROM %s ORDER BY weir_index LOOP
          %s;
        END LOOP;
      END""";

  /** Returns the statements for rows of the sink's record type. */
  static TableStatements createStatements(TableCatalog catalog, TableMapping mapping)
      throws SQLException {
    return createStatements(catalog, mapping, mapping.getComponentsByColumn().keySet(), Map.of());
  }

  /**
   * Returns the statements for rows with the fields {@code columnNames}.
   *
   * @param stagedTypes by column name, types that take precedence over those in {@code mapping}
   * @throws SQLException if a column is missing; that refuses the rows of an earlier record type
   */
  static TableStatements createStatements(
      TableCatalog catalog,
      TableMapping mapping,
      Collection<String> columnNames,
      Map<String, Type> stagedTypes)
      throws SQLException {
    var attributesByName = new TreeMap<String, Attribute>();
    catalog.attributes().forEach(attribute -> attributesByName.put(attribute.name(), attribute));
    Map<String, RecordComponent> components = mapping.getComponentsByColumn();
    var columns = new ArrayList<TableColumn>();
    for (String name : columnNames) {
      Attribute attribute = attributesByName.get(name);
      RecordComponent component = components.get(name);
      if (attribute == null) {
        String message =
            "table=%s has no column=%s, only %s"
                .formatted(mapping.table(), name, attributesByName.keySet());
        throw component != null
            ? new SQLException(message, "42703")
            : new SQLException(
                message
                    + ". Rows from before an update have a value for it: add the column, or rename"
                    + " it back, until they are published",
                "22000");
      }
      columns.add(
          new TableColumn(
              attribute,
              stagedTypes.getOrDefault(
                  name, component == null ? Object.class : component.getGenericType()),
              mapping.keyColumns().contains(name)));
    }
    return new TableStatements(catalog, mapping, columns);
  }

  /** Returns true if keys that differ in the records certainly belong to different rows. */
  boolean keepsKeysDistinct() {
    return !catalog.triggered()
        && !catalog.customIndex()
        && columns.stream().filter(TableColumn::key).allMatch(TableColumn::keepsValuesDistinct);
  }

  /**
   * Returns SQL that runs the statement {@code condition}, and inserts only if that returns a row.
   * Its result has as many rows as that of {@code condition}, and its last parameter is the array.
   * It must run in a transaction.
   */
  String createConditionalInsert(String condition) {
    boolean hasAllKeys =
        columns.stream()
            .map(column -> column.attribute().name())
            .toList()
            .containsAll(mapping.keyColumns());
    boolean observesEachRow =
        catalog.triggered()
            || (mapping.upsert()
                && (catalog.constrained() || catalog.customIndex() || !hasAllKeys));
    return observesEachRow ? createRowLoop(condition) : createBulkInsert(condition);
  }

  /**
   * An upsert takes only the last row of each key, since a statement may change a row once. It
   * keeps each row with a null key, which equals no other, and each that violates NOT NULL.
   */
  String createBulkInsert(String condition) {
    String group =
        "%s, CASE WHEN num_nulls(%s) > 0 THEN weir_index END"
            .formatted(
                joinColumns(TableColumn::key, TableColumn::getQuotedName),
                joinColumns(
                    column -> column.key() || column.attribute().notNull(),
                    TableColumn::getQuotedName));
    String names = joinColumns(_ -> true, TableColumn::getQuotedName);
    boolean sortsKeys = mapping.upsert() && usesVolatileDefault();
    String selection =
        "SELECT %s %s FROM %s WHERE EXISTS (TABLE condition) ORDER BY %s"
            .formatted(
                mapping.upsert() ? "DISTINCT ON (" + group + ")" : "",
                sortsKeys
                    ? "%s, min(weir_index) OVER (PARTITION BY %s) AS weir_first_index"
                        .formatted(names, group)
                    : names,
                createRelation("?"),
                mapping.upsert() ? group + ", weir_index DESC" : "weir_index");
    String update = "";
    if (sortsKeys) {
      // A sequence numbers only new keys, in the order of their first records. NOT IN is hashed,
      // whereas a join would be a nested loop for the estimated 100 rows.
      update = "last_rows AS (%s), updated AS (%s),".formatted(selection, createUpdate());
      selection =
          """
          SELECT %s FROM last_rows WHERE weir_first_index NOT IN (TABLE updated)
          ORDER BY weir_first_index"""
              .formatted(names);
    }
    return "WITH condition AS (%s), %s written AS (%s) SELECT FROM condition"
        .formatted(condition, update, createInsert(selection));
  }

  /** Returns SQL that applies those of {@code last_rows} whose keys exist, and lists them. */
  private String createUpdate() {
    if (columns.stream().anyMatch(column -> column.key() && !isComparable(column))) {
      return "SELECT 0::bigint WHERE false";
    }
    String target = (catalog.partitioned() ? "" : "ONLY ") + catalog.table() + " AS stored";
    String match =
        columns.stream()
            .filter(TableColumn::key)
            .map(this::createKeyComparison)
            .collect(Collectors.joining(" AND "));
    String assignments = createAssignments();
    return assignments.isEmpty()
        ? "SELECT weir_first_index FROM %s, last_rows AS excluded WHERE %s".formatted(target, match)
        : "UPDATE %s SET %s FROM last_rows AS excluded WHERE %s RETURNING weir_first_index"
            .formatted(target, assignments, match);
  }

  /** A plain {@code =} resolves neither for a domain of an enum nor outside {@code search_path}. */
  private String createKeyComparison(TableColumn column) {
    TableCatalog.DataType type = resolveType(column);
    return "stored.%1$s::%2$s OPERATOR(%3$s.=) excluded.%1$s::%2$s"
        .formatted(column.getQuotedName(), type.name(), type.equalitySchema());
  }

  private boolean isComparable(TableColumn column) {
    return resolveType(column).usable() && !column.attribute().overridesCollation();
  }

  private TableCatalog.DataType resolveType(TableColumn column) {
    return catalog.resolveType(column.attribute().typeId(), column.attribute().modifier());
  }

  private boolean usesVolatileDefault() {
    List<String> names = columns.stream().map(column -> column.attribute().name()).toList();
    return catalog.attributes().stream()
        .anyMatch(attribute -> attribute.volatileDefault() && !names.contains(attribute.name()));
  }

  /** Returns a relation with the converted values of the rows in {@code json}, and their index. */
  String createRelation(String json) {
    return """
        (SELECT %s, weir_index FROM ROWS FROM (json_to_recordset(%s::json) AS (%s))
         WITH ORDINALITY AS input(%s, weir_index)) AS converted"""
        .formatted(
            joinColumns(
                _ -> true, column -> column.createConversion() + " AS " + column.getQuotedName()),
            json,
            joinColumns(_ -> true, column -> column.getQuotedName() + " " + column.getInputType()),
            joinColumns(_ -> true, TableColumn::getQuotedName));
  }

  /** A DO block takes no parameters, so a setting of the transaction carries the array. */
  private String createRowLoop(String condition) {
    String block =
        ROW_LOOP.formatted(
            createRelation("nullif(current_setting('weir.rows', true), '')"),
            createInsert(
                "VALUES ("
                    + joinColumns(_ -> true, column -> "weir_row." + column.getQuotedName())
                    + ")"));
    return "WITH condition AS (%s) SELECT set_config('weir.rows', ?, true) = '' FROM condition; DO E'%s'"
        .formatted(condition, block.replace("\\", "\\\\").replace("'", "\\x27"));
  }

  private String createInsert(String rows) {
    return "INSERT INTO %s (%s) %s %s"
        .formatted(
            catalog.table(),
            joinColumns(_ -> true, TableColumn::getQuotedName),
            rows,
            mapping.upsert() ? createConflictClause() : "");
  }

  /** Assigns a key too if equal keys can differ, such as in letter case. */
  private String createAssignments() {
    return joinColumns(
        column -> !column.key() || !keepsKeysDistinct(),
        column -> column.getQuotedName() + " = excluded." + column.getQuotedName());
  }

  private String createConflictClause() {
    String assignments = createAssignments();
    return "ON CONFLICT (%s) DO %s"
        .formatted(
            mapping.keyColumns().stream()
                .distinct()
                .map(TableColumn::quoteName)
                .collect(Collectors.joining(", ")),
            assignments.isEmpty() ? "NOTHING" : "UPDATE SET " + assignments);
  }

  private String joinColumns(
      Predicate<TableColumn> filter, Function<TableColumn, String> formatter) {
    return columns.stream().filter(filter).map(formatter).collect(Collectors.joining(", "));
  }
}
