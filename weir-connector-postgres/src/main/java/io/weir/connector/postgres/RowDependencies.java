package io.weir.connector.postgres;

import java.sql.SQLException;

/** Finds the constraints under which a row is valid only after a row with another key. */
final class RowDependencies {
  /**
   * Its parameters are the table, the written columns, the key columns, and whether rows are
   * updated. Only an update can free a unique value for another key. An index of columns that get
   * only their defaults, such as a serial id, has no such value.
   */
  private static final String LIST_CONSTRAINTS =
      """
      WITH RECURSIVE sink AS (
        SELECT ?::regclass::oid AS relation, ?::text[] AS names, ?::text[] AS keys, ?::boolean AS upsert),
      tree AS (
        SELECT relation AS id FROM sink
        UNION
        SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
      SELECT oid FROM pg_constraint WHERE conrelid IN (TABLE tree) AND confrelid IN (TABLE tree)
      UNION ALL
      SELECT indexrelid FROM sink, pg_index,
        LATERAL (SELECT coalesce(array_agg(attname::text), '{}') AS indexed,
                   bool_or(attgenerated <> '') AS has_generated
                 FROM pg_attribute
                 WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])) AS columns
      WHERE upsert AND indrelid IN (TABLE tree)
        AND (indisexclusion OR indisunique AND NOT indexed @> keys
          AND (indexed && names OR has_generated OR indexprs IS NOT NULL OR indpred IS NOT NULL))""";

  private RowDependencies() {}

  /** Returns true if the order of rows with different keys decides whether they are accepted. */
  static boolean hasDependentKeys(Session session, TableCatalog catalog, TableMapping mapping)
      throws SQLException {
    return !session
        .executeSql(
            LIST_CONSTRAINTS,
            catalog.table(),
            mapping.getComponentsByColumn().keySet().toArray(String[]::new),
            mapping.keyColumns().toArray(String[]::new),
            mapping.upsert())
        .isEmpty();
  }
}
