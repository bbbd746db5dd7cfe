package io.weir.connector.postgres;

import io.weir.connector.postgres.TableCatalog.DataType;
import io.weir.connector.postgres.TableCatalog.Field;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts or refuses the values that {@code json_to_recordset} would silently drop or misread. */
final class RowConverter {
  /**
   * PostgreSQL reads all but the last 4 digits as the year, also those of an epoch time, and adds a
   * century to a year of 2 digits.
   */
  private static final Pattern DATE_NUMBER = Pattern.compile("[0-9]{7,8}");

  private static final Pattern TIME_NUMBER = Pattern.compile("[0-9]{1,6}");

  /** Enough decimals for a microsecond as a fraction of a year. */
  private static final int MAX_SCALE = 20;

  /** No {@code int} has that many digits. */
  private static final Pattern LONG_NUMBER = Pattern.compile("-?[0-9]{11,18}");

  private static final Pattern TEXT_LIST = Pattern.compile("[\\[\\],nul]+\"");

  private final TableCatalog catalog;
  private final JsonText jsonText = new JsonText();

  private final @Nullable String moneySeparator;

  RowConverter(TableCatalog catalog) {
    moneySeparator = catalog.moneySeparator();
    this.catalog = catalog;
  }

  /**
   * Returns {@code rows} as a JSON array.
   *
   * @throws SQLException with the SQLSTATE of a data error, if a row is refused
   */
  String createArray(List<StagedRow> rows, List<TableColumn> columns) throws SQLException {
    var typesByColumn = new HashMap<String, DataType>();
    for (TableColumn column : columns) {
      DataType type =
          catalog.resolveType(column.attribute().typeId(), column.attribute().modifier());
      if (!column.hasConversion() && needsInspection(type)) {
        typesByColumn.put(column.attribute().name(), type);
      }
    }
    JsonText.MemberMapper mapper =
        (name, value) -> {
          DataType type = typesByColumn.get(name);
          return type == null ? value : convertColumn(name, type, value);
        };
    var array = new StringJoiner(",", "[", "]");
    for (StagedRow row : rows) {
      array.add(typesByColumn.isEmpty() ? row.json() : jsonText.mapMembers(row.json(), mapper));
    }
    return array.toString();
  }

  private boolean needsInspection(DataType type) {
    return type.elementId() != 0
        ? needsInspection(catalog.resolveType(type.elementId(), type.modifier()))
        : type.isComposite()
            || type.isJson()
            || type.hasDate()
            || type.isTimeOfDay()
            || type.isInterval()
            || type.isMoney();
  }

  /** A row without type tags can have a {@code long} for a component that is now an {@code int}. */
  private String convertColumn(String name, DataType type, String json) throws SQLException {
    return type.isTimestamp() && LONG_NUMBER.matcher(json).matches()
        ? JsonText.quoteString(Instant.ofEpochMilli(Long.parseLong(json)).toString())
        : convertValue(name, type, json);
  }

  private String convertValue(String path, DataType type, String json) throws SQLException {
    if (type.elementId() != 0 && json.startsWith("[")) {
      DataType elementType = catalog.resolveType(type.elementId(), type.modifier());
      if (elementType.isJson() && TEXT_LIST.matcher(json).lookingAt()) {
        return JsonText.quoteString(createJsonArrayLiteral(json));
      }
      return jsonText.mapMembers(
          json,
          (_, value) -> convertValue(path, value.startsWith("[") ? type : elementType, value));
    }
    if (type.isComposite() && json.startsWith("{")) {
      return jsonText.mapMembers(json, (name, value) -> convertField(path, type, name, value));
    }
    boolean number = json.startsWith("-") || Character.isDigit(json.charAt(0));
    if (number && type.hasDate() && !DATE_NUMBER.matcher(json).matches()) {
      throw new SQLException(
          "column=%s reads a number as YYYYMMDD, which value=%s is not: write a String, or for a timestamp column a long of epoch milliseconds"
              .formatted(path, json),
          "22008");
    }
    if (number && type.isTimeOfDay()) {
      return formatTimeOfDay(path, json);
    }
    if (type.isUnitlessInterval() && number) {
      throw new SQLException(
          "column=%s has no unit for value=%s from before an update: alter its type back until that row is published"
              .formatted(path, json),
          "22000");
    }
    if (number && type.isInterval()) {
      return formatDecimal(json, MAX_SCALE);
    }
    if (number && type.isMoney()) {
      return moneySeparator == null
          ? formatDecimal(json, 0)
          : JsonText.quoteString(formatDecimal(json, MAX_SCALE).replace(".", moneySeparator));
    }
    return type.isJson() && json.startsWith("\"") ? jsonText.unquoteDocument(json) : json;
  }

  /**
   * Adds the leading zeros, since PostgreSQL reads 4 digits as HHMM. It checks the hours and the
   * minutes itself, but carries second 60 into the next minute.
   */
  private static String formatTimeOfDay(String path, String json) throws SQLException {
    if (!TIME_NUMBER.matcher(json).matches() || Integer.parseInt(json) % 100 >= 60) {
      throw new SQLException(
          "column=%s reads a number as HHMMSS, which value=%s is not: write a String"
              .formatted(path, json),
          "22008");
    }
    return JsonText.quoteString("0".repeat(6 - json.length()) + json);
  }

  /** Returns the number {@code json} without an exponent. */
  private static String formatDecimal(String json, int scale) {
    return new BigDecimal(json)
        .setScale(scale, RoundingMode.HALF_UP)
        .stripTrailingZeros()
        .toPlainString();
  }

  /** In a JSON array, PostgreSQL would read a document that is an array as a further dimension. */
  private String createJsonArrayLiteral(String json) throws SQLException {
    if (json.startsWith("[")) {
      String array = jsonText.mapMembers(json, (_, value) -> createJsonArrayLiteral(value));
      return "{" + array.substring(1, array.length() - 1) + "}";
    }
    return json.equals("null") ? json : JsonText.quoteElement(jsonText.unquoteDocument(json));
  }

  private String convertField(String path, DataType type, String name, String json)
      throws SQLException {
    if (json.equals("null")) {
      return json;
    }
    for (Field field : type.fields()) {
      if (field.name().equals(name)) {
        return convertValue(
            path + "." + name, catalog.resolveType(field.typeId(), field.modifier()), json);
      }
    }
    throw new SQLException(
        "column=%s has no field=%s, only %s"
            .formatted(path, name, type.fields().stream().map(Field::name).toList()),
        "22000");
  }
}
