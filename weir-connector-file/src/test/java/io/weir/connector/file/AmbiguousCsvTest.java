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

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Oslo,1.5,\nOslo,2.5,paid\nTurku,1,234.50,\n",
        "Turku,1,234.50,\nOslo,1.5,\nOslo,2.5,paid\n",
        "Oslo,1.5,,\nTurku,1,234.50,,\nOslo,2.5,paid,\n",
        "Oslo,1.5\nTurku,1,234.50,\nOslo,2.5,paid"
      })
  void rejectsARowWithMoreCellsThanTheOthers(String rows) throws IOException {
    RecordingOutput<Order> output = readText("shop,amount,note\n" + rows, Order.class);

    assertThat(output.listValues())
        .containsExactly(new Order("Oslo", 1.5, null), new Order("Oslo", 2.5, "paid"));
    assertThat(output.errors).singleElement().asString().contains("the header has 3");
  }

  /** The reader of a followed file may see this row before the later ones that would expose it. */
  @Test
  void rejectsAnOnlyRowWithMoreCellsThanTheHeader() throws IOException {
    assertThat(readText("shop,amount,note\nTurku,1,234.50,\n", Order.class).listValues()).isEmpty();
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

  @Test
  void readsRowsThatEndInADelimiter() throws IOException {
    assertThat(readText("shop,amount,note\nOslo,1.5,paid,\n", Order.class).listValues())
        .containsExactly(new Order("Oslo", 1.5, "paid"));
    assertThat(readText("shop,amount,note\nOslo,1,,\n", Order.class).listValues())
        .containsExactly(new Order("Oslo", 1, null));
    assertThat(readText("shop,amount,note,\nOslo,1,2,\n", Order.class).listValues())
        .containsExactly(new Order("Oslo", 1, "2"));
    assertThat(readText("field,value,note\na,b,c,\nd,e,f,\n", Change.class).listValues())
        .containsExactly(new Change("a", "b", "c"), new Change("d", "e", "f"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "-1.5", "2027-01-04T09:00:05Z"})
  void readsARowThatNamesTheColumnsAndHasANumber(String number) throws IOException {
    String text = "id,field,value\n%1$s,value,field\n%1$s,field,value\n".formatted(number);

    assertThat(readText(text, Change.class).listValues())
        .containsExactly(new Change("value", "field", null), new Change("field", "value", null));
  }

  @Test
  void failsAtAFurtherHeaderOfAFileWithNumericColumnNames() {
    assertThatThrownBy(() -> readText("2026,field,value\n2027,value,field\n", Change.class))
        .hasMessageContaining("a further header");
  }

  @Test
  @ExpectedFailure("csv-row-naming-columns-stops-job")
  void readsARowOfTextThatNamesTheColumns() {
    assertThatCode(() -> readText("field,value,note\nlabel,field,value\n", Change.class))
        .doesNotThrowAnyException();
  }

  @Test
  void followsAFileWhoseFirstRowOfTextEndsInADelimiter() throws IOException {
    assertThat(followFirstRow("a,b,c,")).containsExactly(new Change("a", "b", "c"));
  }

  @Test
  void rejectsAFollowedFirstRowWithAnUnquotedDelimiterInText() throws IOException {
    assertThat(followFirstRow("name,Smith, John,")).isEmpty();
  }

  @Test
  void rejectsRowsWithAnUnquotedDelimiterBeforeASpace() throws IOException {
    RecordingOutput<Change> output =
        readText("field,value,note\nname,Smith, John,\nname,Doe, Jane,\n", Change.class);

    assertThat(output.listValues()).isEmpty();
    assertThat(output.errors).hasSize(2);
  }

  @Test
  @ExpectedFailure("csv-valid-rows-rejected")
  void readsRowsWithOnePaddedValueThatEndInADelimiter() throws IOException {
    String text = "amount,shop,note\n15,Oslo, paid,\n25,Turku, open,\n";

    assertThat(readText(text, Order.class).listValues())
        .containsExactly(new Order("Oslo", 15, "paid"), new Order("Turku", 25, "open"));
  }

  @Test
  void followsAFirstRowWithUniformOrQuotedSpaces() throws IOException {
    assertThat(followFirstRow("a, b, c,")).containsExactly(new Change("a", "b", "c"));
    assertThat(followFirstRow("a,\"b, d\",c, ")).containsExactly(new Change("a", "b, d", "c"));
  }

  @Test
  @ExpectedFailure("csv-extra-cell-accepted")
  void rejectsAFollowedFirstRowWithAnUnquotedDelimiterWithoutASpace() throws IOException {
    assertThat(followFirstRow("name,Smith,John,")).isEmpty();
  }

  @Test
  void followsAFileWhoseRowsAllEndInADelimiter() throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "shop,amount,note\n");
    SourceReader<Order> reader =
        FileSource.followFiles(file, FileFormat.ofCsv(Order.class))
            .createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    var output = new RecordingOutput<Order>();
    for (String row : List.of("", "Oslo,1.5,paid,\n", "Turku,1,234.50,,\n", "Oslo,2.5,,\n")) {
      Files.writeString(file, row, StandardOpenOption.APPEND);
      reader.pollRecords(output);
    }

    assertThat(output.listValues())
        .containsExactly(new Order("Oslo", 1.5, "paid"), new Order("Oslo", 2.5, null));
    assertThat(output.errors).hasSize(1);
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

    assertThat(readText("Word\nword\n", Word.class).listValues()).containsExactly(new Word("word"));
    assertThat(readText("shop,amount\na,1\n\ufeffshop,amount\n", Order.class).errors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ZÄHLER,FEEDER_ID", "Za\u0308hler,Feeder ID", "\ufeffZähler:,FeederId"})
  void rejectsARepeatedHeaderInAnotherSpelling(String header) throws IOException {
    RecordingOutput<Assignment> output =
        readText("zähler,feeder_id\n" + header + "\nzähler,north\n", Assignment.class);

    assertThat(output.listValues()).containsExactly(new Assignment("zähler", "north"));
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
        "meter|\tother\nM1|\t1\n",
        "Meter;;\n;;\nother;meter;note\n1;M1;\n",
        "Meter\n\nnote;meter\n;M1\n",
        "Meter\nmeter,value\nM1,5\n",
        "Meter\nmeter;Time, UTC\nM1;5\n",
        ";Meter;\nNo;Meter;Value\n1;M1;5\n",
        "Meter;;\nMeter;2026;2027\nM1;5;6\n"
      })
  void findsTheDelimiterOfAHeaderWithOneRequiredColumn(String text) throws IOException {
    RecordingOutput<Device> output = readText(text, Device.class);

    assertThat(output.listValues()).containsExactly(new Device("M1", null));
    assertThat(output.errors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "meter,note\nM1,a\nmeter;note\nM2;b\n",
        "meter,note\nM1,a\n\"meter\";\"note\"\nM2;b\n",
        "Meter\nM1\nmeter\tnote\nM2\tb\n",
        "meter,note\nM1,a\nmeter;note;Time, UTC\nM2;b;5\n"
      })
  void failsAtAFurtherHeaderWithAnotherDelimiter(String text) {
    assertThatThrownBy(() -> readText(text, Device.class))
        .hasMessageContainingAll("line=3", "a further header");
  }

  @Test
  void failsAtAFurtherHeaderWhoseRowsWouldBeSplitAtADecimalComma() {
    assertThatThrownBy(
            () -> readText("shop,total\nLondon,3.50\nshop;total\nBerlin;12,50\n", ShopTotal.class))
        .hasMessageContainingAll("line=3", "a further header");
  }

  @Test
  void skipsATitleThatNamesTheOnlyMatchedColumn() throws IOException {
    assertThat(readText("Meter;;\nNo;Meter;Value\n1;M1;5\n", Device.class).listValues())
        .containsExactly(new Device("M1", null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "meter\nGas|Meter|2021\nGas|Valve|2021\n",
        "Meter\nmeter;value\nM1;5\n",
        ",meter\na,meter\nb,x\n"
      })
  void refusesASecondRowThatCanBeTheHeaderOrARecord(String text) {
    assertThatThrownBy(() -> readText(text, Device.class))
        .hasMessageContaining("can be the header or the first record");
  }

  @Test
  void readsASecondRowThatHasOneReading() throws IOException {
    assertThat(readText("word\n\"a|Word\"\nb|c\n", Word.class).listValues())
        .containsExactly(new Word("a|Word"), new Word("b|c"));
    assertThat(readText("index,word\na,word\nb,x\n", Word.class).listValues())
        .containsExactly(new Word("word"), new Word("x"));
    assertThat(readText("ID\nid;value\n1;5\n", Imported.class).listValues())
        .containsExactly(new Imported(1, null));
  }

  @Test
  void readsAnIndexedFirstRowWhoseValueIsTheColumnName() throws IOException {
    assertThat(readText(",word\n0,word\n1,a\n", Word.class).listValues())
        .containsExactly(new Word("word"), new Word("a"));
  }

  @Test
  @ExpectedFailure("csv-title-selects-wrong-column")
  void failsAtAFurtherHeaderWhoseFirstNameContainsTheFirstDelimiter() {
    assertThatThrownBy(() -> readText("meter,note\nTime, UTC;meter;note\n5;M2;b\n", Device.class))
        .hasMessageContaining("a further header");
  }

  @Test
  void readsAValueThatListsTheColumnNames() throws IOException {
    assertThat(readText("meter,note\n\"meter;note\"\nM1,a;meter;note\n", Device.class).listValues())
        .containsExactly(new Device("meter;note", null), new Device("M1", "a;meter;note"));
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
    assertThat(TestFiles.readFiles(file, FileFormat.ofCsv(Order.class)).entries).hasSize(1);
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
    assertThat(readText("id,A- (kWh)\n1,2\n", Imported.class).listValues())
        .containsExactly(new Imported(1, null));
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
  @ValueSource(strings = {"\t", "|", ","})
  void rejectsAnAmbiguousPointInAFileWithDecimalCommas(String delimiter) throws IOException {
    String text = "shop;amount\na;1.234\nb;\"2,5\"\n".replace(";", delimiter);
    RecordingOutput<Order> output = readText(text, Order.class);
    assertThat(output.listValues()).extracting(Order::amount).containsExactly(2.5);
    assertThat(output.errors).singleElement().asString().contains("is ambiguous");

    assertThat(readText(text.replace("2,5", "1,002.5"), Order.class).listValues())
        .extracting(Order::amount)
        .containsExactly(1.234, 1002.5);
  }

  @Test
  void rejectsAnIntegerWhosePointMaySeparateThousands() throws IOException {
    RecordingOutput<Result> output =
        readText("id,grade\n1.000,A\n2.0,A\n3.000.000,A\n", Result.class);
    assertThat(output.listValues()).extracting(Result::id).containsExactly(2L, 3_000_000L);
    assertThat(output.errors).singleElement().asString().contains("withDecimalSeparator");

    CsvFormat<Result> format = FileFormat.ofCsv(Result.class).withDecimalSeparator('.');
    assertThat(TestFiles.readFiles(directory, format).listValues().getFirst().id()).isOne();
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
    reader.pollRecords(output);

    assertThat(output.listValues()).containsExactly(new Order("Oslo", 1, "paid"));
    assertThatThrownBy(() -> reader.pollRecords(output))
        .hasMessageContainingAll("line=3", "a further header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"shop", "shop,,paid", "note,1.5.1,shop"})
  void continuesAfterAMalformedRowThatIsNoOtherHeader(String row) throws IOException {
    RecordingOutput<Order> output =
        readText("shop,amount,note\n" + row + "\nOslo,1,\n", Order.class);

    assertThat(output.listValues()).containsExactly(new Order("Oslo", 1, null));
    assertThat(output.errors).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,$1.50", "Total,", "Total,=SUM(B2:B2)", "Shop,n/a"})
  void rejectsAMalformedRowWithOneOfTwoColumnNames(String row) throws IOException {
    RecordingOutput<ShopTotal> output =
        readText("shop,total\n" + row + "\nOslo,1\n", ShopTotal.class);

    assertThat(output.listValues()).containsExactly(new ShopTotal("Oslo", 1));
    assertThat(output.errors).hasSize(1);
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
        .hasMessageContainingAll("line=3", "a further header");
  }

  @Test
  @ExpectedFailure("csv-total-row-stops-job")
  void failsAtAFurtherHeaderWithARespelledNameAndAUnit() {
    assertThatThrownBy(
            () -> readText("shop,total\nOslo,1\nShop,EUR/kg\nOslo,99\n", ShopTotal.class))
        .hasMessageContainingAll("line=3", "a further header");
  }

  @Test
  @ExpectedFailure("csv-total-row-stops-job")
  void failsAtAFurtherHeaderWithAnUnnamedColumn() {
    assertThatThrownBy(() -> readText("shop,total\nOslo,1\n,shop\n0,99\n", ShopTotal.class))
        .hasMessageContainingAll("line=3", "a further header");
  }

  @Test
  @ExpectedFailure("csv-total-row-stops-job")
  void rejectsAMalformedRowOfAColumnNameAndAWord() {
    assertThatCode(() -> rejectsAMalformedRowWithOneOfTwoColumnNames("Total,unknown"))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsRecordsAboveTheHeader() throws IOException {
    RecordingOutput<Order> output =
        readText("aid\nOslo,1,paid\nOslo,2,\nshop,amount,note\nTurku,3,\n", Order.class);

    assertThat(output.listValues()).containsExactly(new Order("Turku", 3, null));
    assertThat(output.errors).hasSize(3).allMatch(error -> error.contains("above the header"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Year,2027\n", "Sales,,\nRegion,north,\nYear,2027,\n"})
  void skipsATitleThatResemblesARecord(String title) throws IOException {
    RecordingOutput<Order> output = readText(title + "shop,amount,note\nTurku,3,\n", Order.class);

    assertThat(output.listValues()).containsExactly(new Order("Turku", 3, null));
    assertThat(output.errors).isEmpty();
  }

  private <T extends Record> RecordingOutput<T> readText(String text, Class<T> type)
      throws IOException {
    return TestFiles.readFiles(
        Files.writeString(directory.resolve("input"), text), FileFormat.ofCsv(type));
  }

  private List<Change> followFirstRow(String row) throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "field,value,note\n" + row + "\n");
    SourceReader<Change> reader =
        FileSource.followFiles(file, FileFormat.ofCsv(Change.class))
            .createReader(TestFiles.CONTEXT, () -> {});
    reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
    var output = new RecordingOutput<Change>();
    reader.pollRecords(output);
    return output.listValues();
  }
}
