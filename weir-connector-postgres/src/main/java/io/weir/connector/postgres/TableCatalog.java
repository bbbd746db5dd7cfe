package io.weir.connector.postgres;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the database's catalog says about a sink's table.
 *
 * @param table the quoted name with its schema
 * @param columns those of the record's components, in their order
 * @param triggered true if an insert can read or change other rows, or change its own: through a
 *     trigger, a rule, a view or a foreign key to the same table
 * @param constrained true if a constraint other than NOT NULL and one unique index can refuse a row
 * @param customIndex true if a unique index may compare values otherwise than their columns do
 */
record TableCatalog(
    String schema,
    String table,
    List<Column> columns,
    boolean triggered,
    boolean constrained,
    boolean customIndex) {
  private static final Set<Class<?>> LONG_TYPES = Set.of(long.class, Long.class);
  private static final Set<Class<?>> INTEGER_TYPES =
      Set.of(long.class, Long.class, int.class, Integer.class);

  private static final String LIST_COLUMNS =
      """
      SELECT attname, format_type(atttypid, atttypmod), attnotnull::text,
             coalesce(collisdeterministic, true)::text
      FROM pg_attribute LEFT JOIN pg_collation c ON c.oid = attcollation
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped""";
  private static final String DESCRIBE_TABLE =
      """
      WITH target AS (SELECT * FROM pg_class WHERE oid = ?::regclass),
      tree AS (SELECT oid FROM target UNION SELECT relid FROM target, pg_partition_tree(oid)),
      indexes AS (SELECT * FROM pg_index WHERE indrelid IN (TABLE tree) AND indisunique)
      SELECT relnamespace::regnamespace::text, quote_ident(relname),
        (relkind NOT IN ('r', 'p') OR relhasrules
          OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (TABLE tree) AND NOT tgisinternal)
          OR EXISTS (SELECT FROM pg_constraint
                     WHERE conrelid IN (TABLE tree) AND confrelid IN (TABLE tree)))::text,
        (relrowsecurity OR EXISTS (SELECT FROM indexes GROUP BY indrelid HAVING count(*) > 1)
          OR EXISTS (SELECT FROM pg_attribute WHERE attrelid IN (TABLE tree) AND attgenerated <> '')
          OR EXISTS (SELECT FROM pg_constraint
                     WHERE conrelid IN (TABLE tree) AND contype IN ('c', 'f', 'x')))::text,
        EXISTS (SELECT FROM indexes i
                WHERE to_jsonb(i) ->> 'indnullsnotdistinct' = 'true'
                  OR EXISTS (SELECT FROM pg_collation c
                             WHERE c.oid = ANY (i.indcollation) AND NOT collisdeterministic)
                  OR EXISTS (SELECT FROM pg_opclass c
                             WHERE c.oid = ANY (i.indclass) AND NOT opcdefault))::text
      FROM target""";

  /**
   * One column with the Java type of its component.
   *
   * @param name quoted
   * @param deterministic false if its collation considers different strings equal
   */
  record Column(
      String name,
      String type,
      Class<?> componentType,
      boolean key,
      boolean notNull,
      boolean deterministic) {
    boolean takesEpochMillis() {
      return type.matches("timestamp.*zone") && LONG_TYPES.contains(componentType);
    }

    /** Returns true if values that differ in the record certainly differ in the column. */
    boolean keepsValuesDistinct() {
      boolean text = deterministic && type.matches("text|character varying");
      if (takesEpochMillis()) {
        return !type.matches("timestamp\\([012]\\).*");
      }
      if (INTEGER_TYPES.contains(componentType)) {
        return text || type.matches("smallint|integer|bigint|numeric(\\([0-9]+,[0-9]+\\))?");
      }
      if (componentType == boolean.class || componentType == Boolean.class) {
        return text || type.equals("boolean");
      }
      return text && (componentType == String.class || componentType.isEnum());
    }
  }

  static TableCatalog readCatalog(Connection connection, TableMapping mapping) throws SQLException {
    var rowsByName = new HashMap<String, List<String>>();
    Database.executeSql(connection, LIST_COLUMNS, mapping.table())
        .forEach(row -> rowsByName.put(row.get(0), row));
    for (String name : mapping.getComponentsByColumn().keySet()) {
      if (!rowsByName.containsKey(name)) {
        throw new IllegalArgumentException(
            "table=%s has no column=%s, only %s"
                .formatted(mapping.table(), name, new TreeSet<>(rowsByName.keySet())));
      }
    }
    List<Column> columns =
        mapping.getComponentsByColumn().entrySet().stream()
            .map(
                entry -> {
                  List<String> row = requireNonNull(rowsByName.get(entry.getKey()));
                  return new Column(
                      '"' + entry.getKey().replace("\"", "\"\"") + '"',
                      row.get(1),
                      entry.getValue().getType(),
                      mapping.keyColumns().contains(entry.getKey()),
                      Boolean.parseBoolean(row.get(2)),
                      Boolean.parseBoolean(row.get(3)));
                })
            .toList();
    List<String> row = Database.executeSql(connection, DESCRIBE_TABLE, mapping.table()).getFirst();
    return new TableCatalog(
        row.get(0),
        row.get(0) + "." + row.get(1),
        columns,
        Boolean.parseBoolean(row.get(2)),
        Boolean.parseBoolean(row.get(3)),
        Boolean.parseBoolean(row.get(4)));
  }

  /** Returns true if keys that differ in the records certainly belong to different rows. */
  boolean keepsKeysDistinct() {
    return !triggered
        && !customIndex
        && columns.stream().filter(Column::key).allMatch(Column::keepsValuesDistinct);
  }
}
