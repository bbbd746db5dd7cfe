package io.weir.connector.file;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A seeded CSV file of concatenated exports, with the record that each row stands for. It omits
 * only the files that docs/guarantees.md excludes.
 */
final class RandomTable {
  record Sale(String shop, double amount, @Nullable String note) {}

  record TaxedSale(String shop, @Nullable Double amount, @Nullable Double gross) {}

  record Shop(String shop, String city, @Nullable String note) {}

  /** What may cause a reject, a refusal or a stop. */
  enum Irregularity {
    UNQUOTED_DELIMITER,
    OMITTED_CELL,
    TRAILING_DELIMITER,
    AMBIGUOUS_NUMBER,
    RECORD_ABOVE_HEADER,
    MISSPELLED_COLUMN,
    CHANGED_DIALECT,
    REPEATED_HEADER,
    FORMULA_ESCAPE
  }

  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
  private static final List<String> TEXTS =
      List.of("Oslo", "Åre", "a;b|c", "two\nlines", "say \"hi\"", " padded ", "it's", "7");

  final Class<? extends Record> type;
  final Set<Irregularity> irregularities = EnumSet.noneOf(Irregularity.class);
  final NavigableMap<Long, Record> recordsByOffset = new TreeMap<>();

  private final Random random;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final List<String> names;
  private final List<Integer> columnOrder = new ArrayList<>(List.of(0, 1, 2));
  private final String lineBreak;
  private final boolean quotesAll;
  private String delimiter;
  private boolean decimalComma;

  RandomTable(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    type = drawElement(List.of(Sale.class, TaxedSale.class, Shop.class));
    names =
        List.of(
            "shop",
            type == Shop.class ? "city" : "amount",
            type == TaxedSale.class ? "gross" : "note");
    for (Irregularity irregularity : Irregularity.values()) {
      if (random.nextInt(7) == 0) {
        irregularities.add(irregularity);
      }
    }
    if (irregularities.contains(Irregularity.TRAILING_DELIMITER)) {
      // Together they give a row the cell count of the header.
      irregularities.remove(Irregularity.OMITTED_CELL);
    }
    lineBreak = drawElement(List.of("\n", "\r\n", "\r"));
    quotesAll = random.nextInt(4) == 0;
    delimiter = drawElement(DELIMITERS);
    drawDialect();
    writeExport(true);
    for (int count = 0; count < 2; count++) {
      if (irregularities.contains(Irregularity.CHANGED_DIALECT)) {
        drawDialect();
        writeExport(false);
      } else if (irregularities.contains(Irregularity.REPEATED_HEADER)) {
        writeExport(false);
      }
    }
    if (type != Shop.class) {
      irregularities.remove(Irregularity.REPEATED_HEADER);
    }
  }

  byte[] getBytes() {
    return bytes.toByteArray();
  }

  private void drawDialect() {
    switch (random.nextInt(3)) {
      case 0 -> delimiter = drawElement(DELIMITERS);
      case 1 -> Collections.shuffle(columnOrder, random);
      default -> {}
    }
    decimalComma = random.nextBoolean();
  }

  private void writeExport(boolean isFirst) {
    writeText(random.nextInt(3) == 0 ? "\ufeff" : "");
    if (isFirst && type != Shop.class) {
      for (int count = random.nextInt(3); count > 0; count--) {
        writeText(drawElement(List.of("Report 2027", "", "By" + delimiter + "ACME")) + lineBreak);
      }
    }
    if (isFirst && irregularities.contains(Irregularity.RECORD_ABOVE_HEADER)) {
      writeRecord(false, false);
    }
    var header = new ArrayList<>(names);
    if (irregularities.contains(Irregularity.MISSPELLED_COLUMN) && random.nextBoolean()) {
      header.set(2, names.get(2) + "s");
    }
    header.replaceAll(
        name -> quoteCell(random.nextBoolean() ? name.toUpperCase(Locale.ROOT) : name));
    writeText(String.join(delimiter, orderCells(header)) + lineBreak);
    // A comma-delimited file is assumed to have decimal points until a number shows otherwise.
    boolean needsEvidence = decimalComma && delimiter.equals(",");
    writeRecord(false, needsEvidence || !irregularities.contains(Irregularity.AMBIGUOUS_NUMBER));
    for (int count = random.nextInt(12); count > 0; count--) {
      writeRecord(true, false);
      writeText(random.nextInt(8) == 0 ? delimiter.repeat(random.nextInt(4)) + lineBreak : "");
    }
  }

  /** With {@code showsSeparator}, it writes a number with only one reading in a regular row. */
  private void writeRecord(boolean mayBeDamaged, boolean showsSeparator) {
    String shop = drawText();
    String city = drawText();
    String note = random.nextBoolean() ? null : drawText();
    BigDecimal amount = showsSeparator ? new BigDecimal("2.5") : drawNumber();
    BigDecimal gross = random.nextBoolean() ? null : drawNumber();
    var cells = new ArrayList<>(List.of(shop, formatNumber(amount), note == null ? "" : note));
    Record value = new Sale(shop, amount.doubleValue(), note);
    if (type == Shop.class) {
      cells.set(1, city);
      value = new Shop(shop, city, note);
    } else if (type == TaxedSale.class) {
      cells.set(2, gross == null ? "" : formatNumber(gross));
      value = new TaxedSale(shop, amount.doubleValue(), gross == null ? null : gross.doubleValue());
    }
    boolean damaged = mayBeDamaged && random.nextBoolean();
    boolean unquoted = damaged && irregularities.contains(Irregularity.UNQUOTED_DELIMITER);
    cells.replaceAll(cell -> unquoted && cell.matches("[^\"\n =]*") ? cell : quoteCell(cell));
    List<String> ordered = orderCells(cells);
    if (damaged && !unquoted && irregularities.contains(Irregularity.OMITTED_CELL)) {
      ordered.remove(random.nextInt(ordered.size()));
    }
    if (mayBeDamaged && irregularities.contains(Irregularity.TRAILING_DELIMITER)) {
      ordered.add("");
    }
    String line = String.join(delimiter, ordered);
    recordsByOffset.put((long) bytes.size(), value);
    writeText(line + lineBreak);
  }

  private String drawText() {
    return switch (random.nextInt(8)) {
      case 0 -> "Smith" + delimiter + "John";
      case 1 -> irregularities.contains(Irregularity.FORMULA_ESCAPE) ? "=1+2" : "Turku";
      default -> drawElement(TEXTS);
    };
  }

  private BigDecimal drawNumber() {
    return BigDecimal.valueOf(random.nextInt(-20_000, 200_000), random.nextInt(4));
  }

  private String formatNumber(BigDecimal number) {
    var symbols = DecimalFormatSymbols.getInstance(decimalComma ? Locale.GERMANY : Locale.US);
    return new DecimalFormat(random.nextBoolean() ? "#,##0.###" : "0.###", symbols).format(number);
  }

  private String quoteCell(String cell) {
    String escaped = cell.startsWith("=") ? "'" + cell : cell;
    return quotesAll || cell.contains(delimiter) || !cell.matches("[^\"\n ]*")
        ? '"' + escaped.replace("\"", "\"\"") + '"'
        : escaped;
  }

  private List<String> orderCells(List<String> cells) {
    return new ArrayList<>(columnOrder.stream().map(cells::get).toList());
  }

  private void writeText(String text) {
    bytes.writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  private <E> E drawElement(List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
