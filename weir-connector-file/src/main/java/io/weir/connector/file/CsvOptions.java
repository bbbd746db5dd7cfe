package io.weir.connector.file;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the user has declared with the methods of {@link CsvFormat}. Null means undeclared. */
final class CsvOptions {
  final Map<String, TimeParser> timeFormatsByColumn = new HashMap<>();
  final Set<String> optionalColumns = new HashSet<>();
  @Nullable TimeParser timeFormat;
  @Nullable DecimalSeparator decimalSeparator;
  @Nullable Boolean escapesFormulas;
  int titleRowCount;
  boolean trailingDelimiter;
  boolean shortRows;
  boolean singleHeader;
}
