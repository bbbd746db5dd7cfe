package io.weir.connector.postgres;

import io.weir.connector.postgres.TableCatalog.Column;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Builds the SQL that inserts a JSON array of rows, with the result of inserting them one at a
 * time. Identifiers are quoted, and values are parameters. Nothing outlasts the transaction, so a
 * pooler may run each one in another session.
 */
record TableStatements(TableCatalog catalog, boolean upsert) {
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

  /**
   * Returns SQL that runs the statement {@code condition}, and inserts only if that returns a row.
   * Its result has as many rows as that of {@code condition}, and its last parameter is the array.
   */
  String createConditionalInsert(String condition) {
    boolean observesEachRow =
        catalog.triggered() || (upsert && (catalog.constrained() || catalog.customIndex()));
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
                joinColumns(Column::key, Column::name),
                joinColumns(column -> column.key() || column.notNull(), Column::name));
    String selection =
        "SELECT %s %s FROM %s WHERE EXISTS (TABLE condition) ORDER BY %s"
            .formatted(
                upsert ? "DISTINCT ON (" + group + ")" : "",
                joinColumns(_ -> true, Column::name),
                createRelation("?"),
                upsert ? group + ", weir_index DESC" : "weir_index");
    return "WITH condition AS (%s), written AS (%s) SELECT FROM condition"
        .formatted(condition, createInsert(selection));
  }

  /**
   * A DO block takes no parameters, so a local setting carries the array. The driver sends both
   * statements as one transaction.
   */
  private String createRowLoop(String condition) {
    String block =
        ROW_LOOP.formatted(
            createRelation("nullif(current_setting('weir.rows', true), '')"),
            createInsert(
                "VALUES (" + joinColumns(_ -> true, column -> "weir_row." + column.name()) + ")"));
    return "WITH condition AS (%s) SELECT set_config('weir.rows', ?, true) = '' FROM condition; DO E'%s'"
        .formatted(condition, block.replace("\\", "\\\\").replace("'", "\\x27"));
  }

  /** Returns a relation with the converted values of the rows in {@code json}, and their index. */
  private String createRelation(String json) {
    return """
        (SELECT %s, weir_index FROM ROWS FROM (json_to_recordset(%s::json) AS (%s))
         WITH ORDINALITY AS input(%s, weir_index)) AS converted"""
        .formatted(
            joinColumns(_ -> true, TableStatements::createConversion),
            json,
            joinColumns(
                _ -> true,
                column ->
                    column.name() + " " + (column.takesEpochMillis() ? "bigint" : column.type())),
            joinColumns(_ -> true, Column::name));
  }

  private String createInsert(String rows) {
    return "INSERT INTO %s (%s) %s %s"
        .formatted(
            catalog.table(),
            joinColumns(_ -> true, Column::name),
            rows,
            upsert ? createConflictClause() : "");
  }

  /** Assigns a key too if equal keys can differ, such as in letter case. */
  private String createConflictClause() {
    String assignments =
        joinColumns(
            column -> !column.key() || !catalog.keepsKeysDistinct(),
            column -> column.name() + " = excluded." + column.name());
    return "ON CONFLICT (%s) DO %s"
        .formatted(
            joinColumns(Column::key, Column::name),
            assignments.isEmpty() ? "NOTHING" : "UPDATE SET " + assignments);
  }

  private String joinColumns(Predicate<Column> filter, Function<Column, String> formatter) {
    return catalog.columns().stream()
        .filter(filter)
        .map(formatter)
        .collect(Collectors.joining(", "));
  }

  private static String createConversion(Column column) {
    String baseType = column.type().contains("without") ? "timestamp" : "timestamptz";
    return column.takesEpochMillis()
        ? "(%s 'epoch' + %s * interval '1 millisecond')::%s AS %2$s"
            .formatted(baseType, column.name(), column.type())
        : column.name();
  }
}
