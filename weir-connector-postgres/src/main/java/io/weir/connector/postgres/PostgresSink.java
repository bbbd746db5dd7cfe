package io.weir.connector.postgres;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes records exactly once to an existing PostgreSQL table. Each component goes to the column
 * with its snake_case name. A {@code long} for a timestamp column is epoch milliseconds, a list
 * fits an array or {@code jsonb} column, and a record, a map or JSON text fits {@code jsonb}.
 *
 * <p>The sink keeps its progress in the table {@code weir_progress}, in the target table's schema,
 * and creates it if it is missing.
 */
public final class PostgresSink<T extends Record> implements Sink<T> {
  private static final int KEYED_SHARD_COUNT = 4;

  private final Database database;
  private final TableMapping mapping;
  private final int shardCount;
  private final Map<Integer, StatementLimit> limitsByShard = new ConcurrentHashMap<>();

  private PostgresSink(Database database, TableMapping mapping, int shardCount) {
    this.database = database;
    this.mapping = mapping;
    this.shardCount = shardCount;
  }

  /**
   * Returns a sink that inserts a row for each record.
   *
   * @param url {@code jdbc:postgresql://HOST:PORT/DATABASE}, with any of the driver's parameters
   * @param table a name as in SQL, optionally with a schema
   * @param keyColumns if given, they spread the rows over 4 shards, and rows with equal values keep
   *     their order. Otherwise there is one shard. A table with a foreign key to itself uses only
   *     the first.
   */
  public static <T extends Record> PostgresSink<T> ofAppend(
      String url, String table, Class<T> type, String... keyColumns) {
    return new PostgresSink<>(
        new Database(url),
        new TableMapping(table, type, List.of(keyColumns), false),
        keyColumns.length == 0 ? 1 : KEYED_SHARD_COUNT);
  }

  /**
   * Returns a sink that keeps the last record of each key. It has 4 shards, and uses only the first
   * if the table may consider different values of the key equal, as a {@code uuid} column does, or
   * if a constraint relates rows of different keys.
   *
   * @param keyColumns the columns of the table's primary key or of a unique index
   */
  public static <T extends Record> PostgresSink<T> ofUpsert(
      String url, String table, Class<T> type, String... keyColumns) {
    return new PostgresSink<>(
        new Database(url),
        new TableMapping(table, type, List.of(keyColumns), true),
        KEYED_SHARD_COUNT);
  }

  /** Returns this sink with {@code count} parallel writers, each with one connection. */
  public PostgresSink<T> withShardCount(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("shardCount=" + count + " is less than 1");
    }
    return new PostgresSink<>(database, mapping, count);
  }

  @Override
  public String getDestination() {
    return "table=" + mapping.table();
  }

  @Override
  public int getShardCount() {
    return shardCount;
  }

  @Override
  public boolean fetchHashConsistency() throws IOException {
    try (Session session = database.openSession()) {
      TableCatalog catalog =
          TableCatalog.parseDescription(TableCatalog.fetchDescription(session, mapping.table()));
      return (!mapping.upsert()
              || TableStatements.createStatements(catalog, mapping).keepsKeysDistinct())
          && (shardCount == 1 || !RowDependencies.hasDependentKeys(session, catalog, mapping));
    } catch (SQLException exception) {
      throw new IOException(Database.describeError(mapping.table(), exception), exception);
    }
  }

  @Override
  public String describeHash() {
    return RowEncoder.describeHash(mapping);
  }

  @Override
  public List<String> listConstraints() {
    return mapping.upsert() ? List.of("unique " + mapping.keyColumns()) : List.of();
  }

  @Override
  public List<String> listFields() {
    return List.copyOf(mapping.getComponentsByColumn().keySet());
  }

  @Override
  public List<String> listFieldTypes() {
    return FieldTypes.describeComponents(mapping.type());
  }

  @Override
  public List<String> fetchMissingFields(List<String> names) throws IOException {
    try (Session session = database.openSession()) {
      List<String> columnNames =
          TableCatalog.parseDescription(TableCatalog.fetchDescription(session, mapping.table()))
              .attributes()
              .stream()
              .map(TableCatalog.Attribute::name)
              .toList();
      return names.stream().filter(name -> !columnNames.contains(name)).toList();
    } catch (SQLException exception) {
      throw new IOException(Database.describeError(mapping.table(), exception), exception);
    }
  }

  @Override
  public SinkEncoder<T> createEncoder() {
    return new RowEncoder<>(mapping);
  }

  /** Refuses a table that lacks a column of a suitable type, the unique index or a privilege. */
  @Override
  public void checkConnection() throws IOException {
    try {
      database.openSession().close();
    } catch (SQLException exception) {
      throw new IOException(Database.describeError(mapping.table(), exception), exception);
    }
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    try (Session session = database.openSession()) {
      TableCheck.checkTable(session, mapping);
      return 1;
    } catch (SQLException exception) {
      throw new IOException(Database.describeError(mapping.table(), exception), exception);
    }
  }

  @Override
  public ChunkBuilder createChunkBuilder(int partitionCount) {
    return ChunkBuilder.createConcatenating(new byte[] {TableWriter.FORMAT_VERSION});
  }

  @Override
  public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
      throws IOException {
    StatementLimit limit = limitsByShard.computeIfAbsent(shard, _ -> new StatementLimit());
    return TableWriter.claimShard(database, mapping, limit, context, shard, claim);
  }
}
