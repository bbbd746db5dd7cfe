package io.weir.connector.postgres;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the database's catalog says about a sink's table.
 *
 * @param table the quoted name with its schema
 * @param types those of the columns, with all types that they contain
 * @param triggered true if an insert can read or change other rows, or change its own: through a
 *     trigger, a rule, a view or a foreign key to the same table
 * @param constrained true if a constraint other than NOT NULL and one unique index can refuse a row
 * @param customIndex true if a unique index may compare values otherwise than their columns do
 * @param lockable true if the role may run LOCK TABLE on it
 * @param partitioned true if its rows are in partitions
 * @param moneySeparator the decimal separator of {@code lc_monetary}, or null if it has no
 *     fractions
 * @param unloggedTable the table, one of its partitions or a view's table, if it is unlogged
 * @param foreignTable likewise, if it is foreign
 */
record TableCatalog(
    String schema,
    String table,
    List<Attribute> attributes,
    List<DataType> types,
    boolean triggered,
    boolean constrained,
    boolean customIndex,
    boolean lockable,
    boolean partitioned,
    @Nullable String moneySeparator,
    @Nullable String unloggedTable,
    @Nullable String foreignTable) {
  /**
   * Returns this record as JSON text, for the table's name. It locks no table, as {@code
   * pg_partition_tree} would. No catalog column names the table that stores a view's rows; it is
   * the first other relation in the parse tree of the view's query. A field's name comes from the
   * catalog cache, as in a conversion, since the transaction's snapshot can precede a rename.
   */
  static final String DESCRIBE_TABLE =
      """
      WITH RECURSIVE target AS (SELECT * FROM pg_class WHERE oid = ?::regclass),
      walk AS (
        SELECT oid, relkind, relpersistence, relhastriggers FROM target
        UNION
        SELECT c.oid, c.relkind, c.relpersistence, c.relhastriggers FROM walk w, pg_class c
        WHERE c.oid = ANY (CASE
          WHEN w.relkind = 'p' OR w.relkind = 'r'
            AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = w.oid AND NOT tgisinternal)
            THEN ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = w.oid)
          WHEN w.relkind = 'v' AND NOT w.relhastriggers THEN ARRAY(
            SELECT refobjid FROM pg_rewrite r JOIN pg_depend ON objid = r.oid
            WHERE ev_class = w.oid AND classid = 'pg_rewrite'::regclass
              AND refclassid = 'pg_class'::regclass
              AND (ev_type <> '1' OR refobjid = coalesce(substring(
                replace(ev_action::text, ':relid ' || w.oid || ' ', ''), ':relid ([0-9]+) ')::oid,
                refobjid))) END)),
      types(id) AS (
        SELECT atttypid FROM target JOIN pg_attribute ON attrelid = target.oid
        WHERE attnum > 0 AND NOT attisdropped
        UNION
        SELECT unnest((
          SELECT array_remove(ARRAY[typelem, typbasetype] || ARRAY(
            SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0), 0::oid)
          FROM pg_type WHERE oid = id)) FROM types),
      tree AS MATERIALIZED (SELECT array_agg(oid) AS oids FROM walk),
      indexes AS (SELECT i.* FROM tree, pg_index i WHERE indrelid = ANY (oids) AND indisunique)
      SELECT json_build_object(
        'schema', relnamespace::regnamespace::text,
        'table', relnamespace::regnamespace::text || '.' || quote_ident(relname),
        'attributes', ARRAY(
          SELECT json_build_object('name', attname, 'type', format_type(atttypid, atttypmod),
            'type_id', atttypid::bigint, 'modifier', atttypmod,
            'output_function', (SELECT typoutput::text FROM pg_type WHERE oid = atttypid),
            'not_null', attnotnull,
            'volatile_default', attidentity <> '' OR EXISTS (
              SELECT FROM regexp_matches(coalesce(
                  (SELECT adbin::text FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
                  (SELECT typdefaultbin::text FROM pg_type WHERE oid = atttypid)),
                ':funcid ([0-9]+) ', 'g') AS function_ids
              WHERE (SELECT provolatile FROM pg_proc WHERE oid = function_ids[1]::oid) = 'v'),
            'overrides_collation', (
              SELECT count(*) > 0 FROM pg_collation WHERE collname <> 'default' AND oid <> attcollation
                AND oid = (SELECT typcollation FROM pg_type WHERE oid = atttypid)),
            'deterministic',
            coalesce((SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation), true))
          FROM pg_attribute WHERE attrelid = target.oid AND attnum > 0 AND NOT attisdropped
          ORDER BY attnum),
        'types', ARRAY(
          SELECT (
            SELECT json_build_object('id', id::bigint, 'element_id', typelem::bigint,
              'base_id', typbasetype::bigint, 'output_function', typoutput::text,
              'usable', has_schema_privilege(typnamespace, 'USAGE'),
              'name', format_type(id, -1), 'equality_schema', coalesce((
                SELECT oprnamespace::regnamespace::text FROM pg_operator WHERE oprname = '='
                  AND oprleft = id AND oprright = id AND oprnamespace = typnamespace), 'pg_catalog'),
              'modifier', typtypmod, 'fields', ARRAY(
                SELECT json_build_object(
                  'name', (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3],
                  'type_id', atttypid::bigint, 'modifier', atttypmod)
                FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
                ORDER BY attnum))
            FROM pg_type WHERE oid = id)
          FROM types ORDER BY id),
        'triggered', relkind NOT IN ('r', 'p') OR relhasrules
          OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (oids) AND NOT tgisinternal)
          OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = ANY (oids) AND confrelid = ANY (oids)),
        'constrained', relrowsecurity
          OR EXISTS (SELECT FROM indexes GROUP BY indrelid HAVING count(*) > 1)
          OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (oids) AND attgenerated <> '')
          OR EXISTS (SELECT FROM pg_constraint
                     WHERE conrelid = ANY (oids) AND contype IN ('c', 'f', 'x')),
        'custom_index', EXISTS (
          SELECT FROM indexes i
          WHERE to_jsonb(i) ->> 'indnullsnotdistinct' = 'true'
            OR EXISTS (SELECT FROM pg_collation c
                       WHERE c.oid = ANY (i.indcollation) AND NOT collisdeterministic)
            OR EXISTS (SELECT FROM pg_opclass c WHERE c.oid = ANY (i.indclass) AND NOT opcdefault)),
        'lockable', relkind IN ('r', 'p') AND has_table_privilege(target.oid, 'INSERT'),
        'partitioned', relkind = 'p',
        'money_separator', substring(1.5::money::text, '1(.)5'),
        'unlogged_table',
        (SELECT min(oid)::regclass::text FROM walk WHERE relkind = 'r' AND relpersistence <> 'p'),
        'foreign_table', (SELECT min(oid)::regclass::text FROM walk WHERE relkind = 'f'))::text
      FROM target, tree""";

  /**
   * One column of the table.
   *
   * @param outputFunction identifies the type, and for a domain its base type
   * @param volatileDefault true if its default can differ for each row, as a sequence does
   * @param overridesCollation true if its type has another collation than it and the default
   * @param deterministic false if its collation considers different strings equal
   */
  record Attribute(
      String name,
      String type,
      long typeId,
      int modifier,
      String outputFunction,
      boolean notNull,
      boolean volatileDefault,
      boolean overridesCollation,
      boolean deterministic) {}

  /**
   * One row of {@code pg_type}.
   *
   * @param elementId the type of an array's elements, or 0
   * @param baseId the base type of a domain, or 0
   * @param usable true if the role may name it
   * @param equalitySchema the quoted schema of its operator {@code =}
   */
  record DataType(
      long id,
      long elementId,
      long baseId,
      String outputFunction,
      boolean usable,
      String name,
      String equalitySchema,
      int modifier,
      List<Field> fields) {
    DataType withModifier(int value) {
      return new DataType(
          id, elementId, baseId, outputFunction, usable, name, equalitySchema, value, fields);
    }

    /** An interval's modifier is -1, or has a mask of the units in its upper half. */
    boolean isUnitlessInterval() {
      return isInterval() && ((modifier >> 16) & 0x7FFF) == 0x7FFF;
    }

    boolean isInterval() {
      return outputFunction.equals("interval_out");
    }

    boolean isMoney() {
      return outputFunction.equals("cash_out");
    }

    boolean isComposite() {
      return outputFunction.equals("record_out");
    }

    boolean isJson() {
      return outputFunction.equals("json_out") || outputFunction.equals("jsonb_out");
    }

    boolean hasDate() {
      return outputFunction.equals("date_out") || isTimestamp();
    }

    boolean isTimeOfDay() {
      return outputFunction.equals("time_out") || outputFunction.equals("timetz_out");
    }

    boolean isTimestamp() {
      return outputFunction.startsWith("timestamp");
    }
  }

  /** One field of a composite type. The {@code modifier} holds an interval's unit. */
  record Field(String name, long typeId, int modifier) {}

  /** Returns the type {@code id}, or its base type if it is a domain. */
  DataType resolveType(long id, int modifier) {
    for (DataType type : types) {
      if (type.id() == id) {
        return type.baseId() == 0
            ? type.withModifier(modifier)
            : resolveType(type.baseId(), type.modifier());
      }
    }
    throw new IllegalArgumentException("table=%s has no type with id=%d".formatted(table, id));
  }

  boolean hasCompositeType() {
    return types.stream().anyMatch(DataType::isComposite);
  }

  static String fetchDescription(Session session, String table) throws SQLException {
    List<List<String>> rows = session.executeSql(DESCRIBE_TABLE, table);
    if (rows.isEmpty()) {
      throw new SQLException("the table was dropped during the query", "40001");
    }
    return rows.getFirst().getFirst();
  }

  /** Refuses a table whose rows can be lost or repeated without a change of the progress. */
  static TableCatalog parseDescription(String description) throws SQLException {
    TableCatalog catalog = StagedRow.decodeJson(TableCatalog.class, description);
    if (catalog.unloggedTable != null) {
      throw new SQLException(
          "table=%s is UNLOGGED, so a crash or a failover would remove published rows. Run `ALTER TABLE %1$s SET LOGGED`"
              .formatted(catalog.unloggedTable),
          "0A000");
    }
    if (catalog.foreignTable != null) {
      throw new SQLException(
          "table=%s is a foreign table, whose rows do not commit together with the sink's progress. Give the sink the URL of the database that stores them"
              .formatted(catalog.foreignTable),
          "0A000");
    }
    return catalog;
  }
}
