package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SourceReader;
import io.weir.codec.json.JsonName;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row or header with two readings gets the right one, or a message. */
class AmbiguousCsvTest {
  enum Grade {
    A,
    NOT_GRADED
  }

  record Order(String shop, double amount, @Nullable String note) {}

  record ShopTotal(String shop, double total) {}

  record Word(String word) {}

  record Assignment(@JsonName("zähler") String meter, String feederId) {}

  record Meter(long id, @JsonName("Zählerstand") @Nullable Double reading) {}

  record Energy(
      long id, @JsonName("A+") @Nullable Long imported, @JsonName("A-") @Nullable Long exported) {}

  record Imported(long id, @JsonName("A+ (kWh)") @Nullable Long energy) {}

  record Result(long id, Grade grade) {}

  record Change(String field, String value, @Nullable String note) {}

  record Device(String meter, @Nullable String note) {}

  private static final String FURTHER_HEADER = "may be a header with another layout";
  private static final CsvFormat<Order> ORDERS = FileFormat.ofCsv(Order.class);
  private static final CsvFormat<Word> WORDS = FileFormat.ofCsv(Word.class);
  private static final CsvFormat<Device> DEVICES =
      FileFormat.ofCsv(Device.class).withOptionalColumns("note");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"Turku,1,234.50,", "Turku,1,234.50,,", "Turku,1,234.50,paid", "Turku,1"})
  void rejectsARowWithAnotherCellCount(String row) throws IOException {
    RecordingOutput<Order> output =
        readText("shop,amount,note\n" + row + "\nOslo,1.5,\nOslo,2.5,paid", Order.class);

    assertThat(output.listValues())
        .containsExactly(new Order("Oslo", 1.5, null), new Order("Oslo", 2.5, "paid"));
    assertThat(output.errors).singleElement().asString().contains("line=2", "the header has 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Smith, John,2.5,\n",
        "Turku,1,234.50,\nOslo,2,5,\n",
        "Turku,1,234.50,\nOslo,2,100.00,\nOslo,1.5,\n"
      })
  void rejectsRowsThatAnUnquotedDelimiterExplains(String rows) throws IOException {
    RecordingOutput<Order> output = readText("shop,amount,note\n" + rows, Order.class);

    assertThat(output.listValues()).isSubsetOf(new Order("Oslo", 1.5, null));
    assertThat(output.errors).isNotEmpty().allMatch(error -> error.contains("the header has 3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"name,Smith,John,", "name,Smith, John,", "a,b,c,", "a, b, c, "})
  void namesTheDeclarationForRowsThatEndInADelimiter(String row) throws IOException {
    String text = "field,value,note\n" + (row + "\n").repeat(3);
    assertThat(readText(text, Change.class).errors)
        .hasSize(3)
        .allMatch(error -> error.contains("withTrailingDelimiter()"));

    assertThat(readText(text, FileFormat.ofCsv(Change.class).withTrailingDelimiter()).entries)
        .hasSize(3);
    assertThat(readText(text.replace("note", "note,"), Change.class).entries).hasSize(3);
  }

  @Test
  void ignoresEmptyCellsAfterALastColumnThatCannotBeEmpty() throws IOException {
    assertThat(readText("shop,total\nOslo,1,,\nTurku,1,234.5,\n", ShopTotal.class).listValues())
        .containsExactly(new ShopTotal("Oslo", 1));
  }

  @Test
  void readsShortRowsIfTheyAreDeclared() throws IOException {
    String text = "shop,amount,note\nOslo,1\nTurku\n";
    assertThat(readText(text, Order.class).errors)
        .hasSize(2)
        .allMatch(error -> error.contains("withShortRows()"));

    RecordingOutput<Order> output = readText(text, ORDERS.withShortRows());
    assertThat(output.listValues()).containsExactly(new Order("Oslo", 1, null));
    assertThat(output.errors).singleElement().asString().contains("ends before column=amount");
  }

  @Test
  void readsARowThatNamesTheColumnsAndHasANumber() throws IOException {
    assertThat(
            readText("shop,amount,note\nnote,7,shop\nTurku,1,a;shop\n", Order.class).listValues())
        .containsExactly(new Order("note", 7, "shop"), new Order("Turku", 1, "a;shop"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"label,field,value", "7,value,x", "a,b,c;field", "Note,,"})
  void stopsAtARowOfTextThatNamesAColumnUnlessASingleHeaderIsDeclared(String row)
      throws IOException {
    String text = "field,value,note\n" + row + "\n";
    assertThatThrownBy(() -> readText(text, Change.class))
        .hasMessageContainingAll("line=2", "withSingleHeader()", "skip-record");

    assertThat(readText(text, FileFormat.ofCsv(Change.class).withSingleHeader()).entries)
        .hasSize(1);
  }

  @Test
  void failsAtAFurtherHeaderOfAFileWithNumericColumnNames() {
    record Year(String shop, @JsonName("2026") double total) {}

    assertThatThrownBy(() -> readText("shop,2026\nOslo,1\nshop,2027\n", Year.class))
        .hasMessageContainingAll("line=3", FURTHER_HEADER);
  }

  @Test
  void checksTheCellCountBeforeADeclaredTrailingDelimiter() throws IOException {
    String text = "shop,amount,note\nOslo,1.5,paid,\nTurku,1,234.50,,\nRiga,3,\nOslo,2.5,,\n";
    RecordingOutput<Order> output = readText(text, ORDERS.withTrailingDelimiter());

    assertThat(output.listValues())
        .containsExactly(new Order("Oslo", 1.5, "paid"), new Order("Oslo", 2.5, null));
    assertThat(output.errors).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shop,amount,notes\nOslo,1,x\n", ",shop,amount\nx,Oslo,1\n"})
  void refusesAnAbsentColumnBesideAnUnmatchedOne(String text) throws IOException {
    assertThatThrownBy(() -> readText(text, Order.class))
        .hasMessageContaining("withOptionalColumns(\"note\")");

    assertThat(readText(text, ORDERS.withOptionalColumns("Note")).listValues())
        .containsExactly(new Order("Oslo", 1, null));
    assertThatThrownBy(() -> ORDERS.withOptionalColumns("shop"))
        .hasMessageContaining("@Nullable columns [note]");
  }

  @Test
  void rejectsAValueAfterTheLastNameIfAColumnIsAbsent() throws IOException {
    RecordingOutput<Order> output = readText("shop,amount,\nOslo,1,\nTurku,2,paid\n", Order.class);

    assertThat(output.listValues()).containsExactly(new Order("Oslo", 1, null));
    assertThat(output.errors).singleElement().asString().contains("withOptionalColumns");
  }

  /** Three writes divide the file at each pair of offsets. */
  @ParameterizedTest
  @ValueSource(strings = {"\r\n", "\n", "\r"})
  void followsAFileWhateverItsWritesAre(String lineBreak) throws IOException {
    byte[] bytes =
        "\ufeffword\n100\n\"ä,\"\n725\n".replace("\n", lineBreak).getBytes(StandardCharsets.UTF_8);
    for (int first = 0; first < bytes.length; first++) {
      for (int second = first; second < bytes.length; second++) {
        Path file = Files.write(directory.resolve("input"), new byte[0]);
        var output = new RecordingOutput<Word>();
        try (SourceReader<Word> reader =
            FileSource.followFiles(file, FileFormat.ofCsv(Word.class))
                .createReader(TestFiles.CONTEXT, () -> {})) {
          reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
          for (int end : List.of(first, second, bytes.length)) {
            Files.write(
                file,
                Arrays.copyOfRange(bytes, (int) Files.size(file), end),
                StandardOpenOption.APPEND);
            for (boolean progressed = true; progressed; ) {
              progressed = reader.pollRecords(output);
            }
          }
        }

        assertThat(output.listValues())
            .as("writes end at offsets %d and %d", first, second)
            .containsExactly(new Word("100"), new Word("ä,"), new Word("725"));
        assertThat(output.errors).isEmpty();
      }
    }
  }

  @Test
  void rejectsARepeatedHeaderOnlyIfItCanBeARecord() throws IOException {
    RecordingOutput<Word> words = readText("word\na\nword\n\ufeffword\n", Word.class);
    assertThat(words.listValues()).containsExactly(new Word("a"));
    assertThat(words.errors).hasSize(2).allMatch(error -> error.contains("equals the header"));

    assertThat(readText("Word\nword\n", WORDS.withSingleHeader()).listValues())
        .containsExactly(new Word("word"));
    assertThat(readText("shop,amount\na,1\n\ufeffshop,amount\n", Order.class).errors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ZÄHLER,FEEDER_ID", "Za\u0308hler,Feeder ID", "\ufeffZähler:,FeederId"})
  void rejectsARepeatedHeaderInAnotherSpelling(String header) throws IOException {
    RecordingOutput<Assignment> output =
        readText("zähler,feeder_id\n" + header + "\nM1,north\n", Assignment.class);

    assertThat(output.listValues()).containsExactly(new Assignment("M1", "north"));
    assertThat(output.errors).singleElement().asString().contains("header of a concatenated file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "meter;\nM1;\n",
        "\tmeter\n0\tM1\n",
        "#;Meter\n1;M1\n",
        "|meter|\n|M1|\n",
        "meter,\t\tother\nM1,\t\t1\n",
        "meter|\tother\nM1|\t1\n"
      })
  void findsTheDelimiterOfAHeaderWithOneRequiredColumn(String text) throws IOException {
    RecordingOutput<Device> output = readText(text, DEVICES);

    assertThat(output.listValues()).containsExactly(new Device("M1", null));
    assertThat(output.errors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "meter,note\nM1,a\nmeter;note\nM2;b\n",
        "meter,note\nM1,a\n\"meter\";\"note\"\nM2;b\n",
        "Meter\nM1\nmeter\tnote\nM2\tb\n",
        "meter,note\nM1,a\nTime, UTC;meter;note\n5;M2;b\n",
        "meter,note\nM1,a\nmeter;note;Time, UTC\nM2;b;5\n"
      })
  void failsAtAFurtherHeaderWithAnotherDelimiter(String text) {
    assertThatThrownBy(() -> readText(text, Device.class))
        .hasMessageContainingAll("line=3", FURTHER_HEADER);
  }

  @Test
  void failsAtAFurtherHeaderWhoseRowsWouldBeSplitAtADecimalComma() {
    assertThatThrownBy(
            () -> readText("shop,total\nLondon,3.50\nshop;total\nBerlin;12,50\n", ShopTotal.class))
        .hasMessageContainingAll("line=3", FURTHER_HEADER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Meter;;\nother;meter;note\n1;M1;\n",
        "Meter\nnote;meter\n;M1\n",
        "Meter\nmeter,value\nM1,5\n",
        "Meter\nmeter;Time, UTC\nM1;5\n",
        "Meter;;\nNo;Meter;Value\n1;M1;5\n",
        "Meter\n;;\n\nNo;Meter;Value\n1;M1;5\n"
      })
  void refusesATitleThatNamesTheOnlyRequiredColumnAtAnyPosition(String text) throws IOException {
    int titleRowCount = (int) text.lines().count() - 2;
    String declaration = "withTitleRowCount(" + titleRowCount + ")";
    assertThatThrownBy(() -> readText(text, DEVICES)).hasMessageContaining(declaration);
    // Release 0.3.0 skipped such a title, so a stored position can be below the header.
    SourceReader<Device> reader =
        FileSource.followFiles(directory, DEVICES).createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, text.lastIndexOf('\n', text.length() - 2));
    assertThatThrownBy(() -> reader.pollRecords(new RecordingOutput<>()))
        .hasMessageContaining(declaration);

    RecordingOutput<Device> output = readText(text, DEVICES.withTitleRowCount(titleRowCount));
    assertThat(output.listValues()).containsExactly(new Device("M1", null));
    assertThat(output.errors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {";Meter;\nNo;Meter;Value\n1;M1;5\n", "Meter;;\nMeter;2026;2027\nM1;5;6\n"})
  void rejectsAHeaderBelowATitleWithItsLayout(String text) throws IOException {
    RecordingOutput<Device> output = readText(text, DEVICES);

    assertThat(output.listValues()).containsExactly(new Device("M1", null));
    assertThat(output.errors).singleElement().asString().contains("line=2", "withTitleRowCount");
  }

  @Test
  void readsASecondRowThatHasOneReading() throws IOException {
    assertThat(readText("word\n\"a|Word\"\nb|c\n", Word.class).listValues())
        .containsExactly(new Word("a|Word"), new Word("b|c"));
    assertThat(readText("index,word\na,word\nb,x\n", WORDS.withSingleHeader()).listValues())
        .containsExactly(new Word("word"), new Word("x"));
  }

  @Test
  void readsAQuotedValueThatListsTheColumnNames() throws IOException {
    assertThat(readText("meter,note\n\"meter;note\",\n", Device.class).listValues())
        .containsExactly(new Device("meter;note", null));
  }

  @Test
  void readsAQuotedEmptyValueAsARecord() throws IOException {
    assertThat(readText("word\n\"\"\n\n\" \"\n", Word.class).listValues())
        .containsExactly(new Word(""), new Word(" "));
    assertThat(readText("shop,amount\n\"\",\"\"\n", Order.class).errors).isEmpty();
  }

  @Test
  void refusesAHeaderWhoseEncodingHidesAColumn() throws IOException {
    Path file = directory.resolve("input");
    Files.writeString(file, "ID;Zählerstand\n1;10,5\n", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> TestFiles.readFiles(file, FileFormat.ofCsv(Meter.class)))
        .hasMessageContainingAll("column=Zählerstand", "save the file as UTF-8");

    Files.writeString(file, "shop,amount,Größe\na,1,2\n", StandardCharsets.ISO_8859_1);
    assertThat(TestFiles.readFiles(file, ORDERS.withOptionalColumns("note")).entries).hasSize(1);
  }

  @Test
  void matchesANameWithACombiningCharacter() throws IOException {
    assertThat(readText("ID;Za\u0308hlerstand\n1;10,5\n", Meter.class).listValues())
        .containsExactly(new Meter(1, 10.5));
  }

  @Test
  void tellsColumnsApartByTheirSigns() throws IOException {
    assertThat(readText("id,a-,a+\n1,2,3\n", Energy.class).listValues())
        .containsExactly(new Energy(1, 3L, 2L));
    assertThat(readText("id,A-\n1,2\n", Energy.class).listValues())
        .containsExactly(new Energy(1, null, 2L));
    assertThat(readText("id,A- [kWh],A+ [kWh]\n1,2,3\n", Imported.class).listValues())
        .containsExactly(new Imported(1, 3L));
    assertThatThrownBy(() -> readText("id,A- (kWh)\n1,2\n", Imported.class))
        .hasMessageContaining("lacks columns=[A+ (kWh)]");
    assertThatThrownBy(() -> readText("id,A\n1,2\n", Energy.class))
        .hasMessageContaining("fits both A+ and A-");
  }

  @Test
  void rejectsAConstantWithASignAndARoundedInteger() throws IOException {
    RecordingOutput<Result> output =
        readText("id,grade\n1,A-\n1E+11,A\n1e+05,Not-graded\n", Result.class);

    assertThat(output.listValues()).containsExactly(new Result(100_000, Grade.NOT_GRADED));
    assertThat(output.errors.getFirst()).contains("is not one of");
    assertThat(output.errors.getLast()).contains("has lost digits");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A+", "-A", "<A", "A?", "(A)", "A*", "not/graded"})
  void rejectsAConstantWithOtherCharactersThanSeparators(String cell) throws IOException {
    RecordingOutput<Result> output =
        readText("id,grade\n1," + cell + "\n2,Not - graded\n3,notGraded\n", Result.class);

    assertThat(output.listValues())
        .containsExactly(new Result(2, Grade.NOT_GRADED), new Result(3, Grade.NOT_GRADED));
    assertThat(output.errors).singleElement().asString().contains("is not one of");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 234,567", "1 234.567", "1'234.567", "1.234,567", "1,234.567"})
  void readsThreeDecimalsAfterAnotherGroupingSeparator(String number) throws IOException {
    assertThat(readText("shop;amount\nOslo;" + number + "\n", Order.class).listValues())
        .containsExactly(new Order("Oslo", 1234.567, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "note,amount,shop",
        "Shop,Amount,Other",
        "shop,amount,other,note",
        "Note:,[Amount],_Shop",
        "shop,discount,note",
        "city,amount,note",
        "«note»,«amount»,«shop»"
      })
  void failsAtAFurtherHeaderWithOtherPositions(String header) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input"),
            "shop,amount,note\nOslo,1,paid\n" + header + "\npaid,2,Oslo\n");
    SourceReader<Order> reader =
        FileSource.readOnce(file, FileFormat.ofCsv(Order.class))
            .createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    var output = new RecordingOutput<Order>();

    assertThatThrownBy(() -> reader.pollRecords(output))
        .hasMessageContainingAll("line=3", FURTHER_HEADER);
    assertThat(output.listValues()).containsExactly(new Order("Oslo", 1, "paid"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total,$1.50",
        "Total,",
        "Total,=SUM(B2:B2)",
        "Total,unknown",
        "Shop,EUR/kg",
        ",shop",
        "shop"
      })
  void stopsAtAMalformedRowWithAColumnNameUnlessASingleHeaderIsDeclared(String row)
      throws IOException {
    String text = "shop,total\n" + row + "\nOslo,1\n";
    assertThatThrownBy(() -> readText(text, ShopTotal.class))
        .hasMessageContainingAll("line=2", "withSingleHeader()");

    RecordingOutput<ShopTotal> output =
        readText(text, FileFormat.ofCsv(ShopTotal.class).withSingleHeader());
    assertThat(output.listValues()).containsExactly(new ShopTotal("Oslo", 1));
    assertThat(output.errors).hasSize(1);
  }

  /** Each row can also be a malformed record. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "shop,2027,Total",
        "Store,2027,amount",
        "Store,count,2027",
        "amount,2027",
        "shop,,2027",
        "amount,2027,shop"
      })
  void stopsAtAFurtherHeaderWithANumberAsAName(String row) {
    record Sale(String shop, long count, double amount) {}

    assertThatThrownBy(() -> readText("shop,count,amount\n" + row + "\nOslo,1,2\n", Sale.class))
        .hasMessageContaining(FURTHER_HEADER);
  }

  @Test
  @ExpectedFailure(value = "csv-footer-or-title-misread", message = "the records")
  void readsNoFurtherHeaderAsARecord() throws IOException {
    record Sale(String shop, long count, double amount) {}

    assertThat(readText("shop,count,amount\nshop,2026,2027\n", Sale.class).listValues())
        .as("the records")
        .isEmpty();
  }

  @Test
  @ExpectedFailure(value = "csv-malformed-row-with-name-stops-job", message = FURTHER_HEADER)
  void rejectsAMalformedRowWithAColumnName() {
    record Sale(String shop, long count, double amount) {}

    assertThatCode(() -> readText("shop,count,amount\nOslo,1,amount\n", Sale.class))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shop,discount",
        "shop,discount,comment",
        "Shop,Discount",
        "shop,%",
        "discount,shop"
      })
  void failsAtAFurtherHeaderWithOneOfTwoRequiredColumns(String header) {
    assertThatThrownBy(
            () -> readText("shop,amount,note\nOslo,1,x\n" + header + "\nOslo,99\n", Order.class))
        .hasMessageContainingAll("line=3", FURTHER_HEADER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Oslo,1,paid",
        "Oslo,1",
        "Oslo,1,,,",
        "Oslo;1.234;",
        "Oslo,\"2,5\",'-x",
        "Year,2027,"
      })
  void refusesARecordAboveTheHeaderUnlessItIsADeclaredTitle(String row) throws IOException {
    String title = "\ufeff\"Sales\nreport\"\r\n" + row + "\r\n\r\nshop,amount,note\r\n";
    String text = title + "Turku,3,\r\n";
    assertThatThrownBy(() -> readText(text, Order.class))
        .hasMessageContainingAll("above the header", "withTitleRowCount(4)");

    assertThat(readText(text, ORDERS.withTitleRowCount(4)).entries)
        .singleElement()
        .returns(new Order("Turku", 3, null), RecordingOutput.Entry::value)
        .returns(
            (long) title.getBytes(StandardCharsets.UTF_8).length, RecordingOutput.Entry::offset);
    assertThatThrownBy(() -> readText(text, ORDERS.withTitleRowCount(5)))
        .hasMessageContaining("no header in the first 100 rows after titleRowCount=5");
  }

  @Test
  void refusesRecordsOfOnlyTextAboveTheHeader() {
    assertThatThrownBy(() -> readText("a,b,\nc,d,\nfield,value,note\ne,f,\n", Change.class))
        .hasMessageContaining("withTitleRowCount(2)");
  }

  @Test
  void namesAFollowedFileWithoutAHeaderInTheStallCause() throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "Sales\n");
    FileSource<Order> source = FileSource.followFiles(file, ORDERS);
    assertThatThrownBy(source::fetchPartitionCount).hasMessageContaining("no header");
    SourceReader<Order> reader = source.createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    var output = new RecordingOutput<Order>();

    assertThat(reader.pollRecords(output)).isFalse();
    assertThat(reader.getStallCause()).contains(file.toString(), "columns=[shop, amount]");
    Files.writeString(file, "x\n".repeat(100), StandardOpenOption.APPEND);
    assertThatThrownBy(() -> reader.pollRecords(output)).hasMessageContaining("no header");
  }

  @Test
  void readsAFollowedFileAfterItsHeaderIsCorrected() throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "shop,amount due\nOslo,1\n");
    SourceReader<Order> reader =
        FileSource.followFiles(file, ORDERS).createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    var output = new RecordingOutput<Order>();
    assertThat(reader.pollRecords(output)).isFalse();

    Files.writeString(file, "shop,amount\nOslo,1\n");
    reader.pollRecords(output);

    assertThat(output.listValues()).containsExactly(new Order("Oslo", 1, null));
    assertThat(reader.getStallCause()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Sales 2027\n", "Sales,,\nRegion,north,\nShop,Oslo\n,,\n"})
  void skipsATitleThatResemblesARecord(String title) throws IOException {
    RecordingOutput<Order> output = readText(title + "shop,amount,note\nTurku,3,\n", Order.class);

    assertThat(output.listValues()).containsExactly(new Order("Turku", 3, null));
    assertThat(output.errors).isEmpty();
  }

  private <T extends Record> RecordingOutput<T> readText(String text, Class<T> type)
      throws IOException {
    return readText(text, FileFormat.ofCsv(type));
  }

  private <T extends Record> RecordingOutput<T> readText(String text, CsvFormat<T> format)
      throws IOException {
    return TestFiles.readFiles(Files.writeString(directory.resolve("input"), text), format);
  }
}
