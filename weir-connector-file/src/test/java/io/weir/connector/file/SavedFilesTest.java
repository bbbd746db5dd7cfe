package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.codec.json.JsonNaming;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files as people and spreadsheets save them. */
class SavedFilesTest {
  enum State {
    NOT_PAID,
    PAID
  }

  record Order(String shopName, long time, double amount, State state, @Nullable Boolean gift) {}

  @SuppressWarnings("NullablePrimitive")
  record Reading(@Nullable double energy, @Nullable long time, @Nullable boolean valid) {}

  private static final Order ORDER = new Order("Åre", 1704164640000L, 1234.5, State.NOT_PAID, null);
  private static final String HEADER = "shop_name,time,amount,state\n";
  private static final CsvFormat<Order> CSV = FileFormat.ofCsv(Order.class);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "Åre,1704164640000,1234.5,not_paid\n",
        "\ufeffShop Name,TIME,Amount,State\r\nÅre,2024-01-02T03:04:00Z,1234.50,NOT_PAID",
        "Orders, \"all\"\n\nshopName;time;amount;state;gift\n;;;;\nÅre;2024-01-02 03:04;1.234,5;Not paid;\n\n",
        "sep=\t\rstate\tother\tamount\ttime\tshop-name\tgift\rnot_paid\t\t1 234,5\t2024/1/2 03:04:00\tÅre\t\r",
        "shop_name , time , amount , state\n \"Åre\" , 2024-01-02T05:04+02:00 , \"1,234.5\" , not_paid,,\n",
        HEADER + "Åre,1704164640000,1.2345E3,not_paid\n" + HEADER,
      })
  void readsEquivalentCsvFiles(String text) throws IOException {
    RecordingOutput<Order> output = readText(text, CSV);
    assertThat(output.errors).isEmpty();
    assertThat(output.listValues()).containsExactly(ORDER);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a,01/02/2024,1,paid | value=\"01/02/2024\" of column=time is neither",
        "a,2024-02-30,1,paid | of column=time is neither",
        "a,1.70416E+12,1,paid | has lost digits",
        "a,1.5,1,paid | is not a 64-bit integer",
        "a,1,\"1,234\",paid | is ambiguous: set withDecimalSeparator",
        "a,1,1,5,paid | cellCount=5 and the header has 4",
        "a,1,,paid | column=amount is empty",
        "a,1,1,open | is not one of [not_paid, paid]",
        "a,1 | cellCount=2 and the header has 4",
        "\"a,1,1,paid | a quote is not closed",
      })
  void namesTheLineAndCauseOfAMalformedRow(String row, String expected) throws IOException {
    RecordingOutput<Order> output = readText(HEADER + "\"a\r\nb\",1,1,paid\r\n" + row, CSV);
    assertThat(output.entries).hasSize(1);
    assertThat(output.errors).singleElement().asString().contains("orders line=4", expected);
  }

  @Test
  void resolvesAmbiguityWithOptions() throws IOException {
    String text = HEADER.replace(',', ';') + "Åre;02.01.2024 03:04;1.234;paid";
    CsvFormat<Order> timed = CSV.withTimeFormat(DateTimeFormatter.ofPattern("dd.MM.uuuu HH:mm"));
    assertThat(readText(text, timed).errors).singleElement().asString().contains("ambiguous");
    assertThat(readText(text, timed.withDecimalSeparator(',')).listValues())
        .containsExactly(new Order("Åre", ORDER.time(), 1234, State.PAID, null));
    assertThat(readText(text, timed.withDecimalSeparator('.')).listValues())
        .containsExactly(new Order("Åre", ORDER.time(), 1.234, State.PAID, null));
  }

  @Test
  void refusesAFileWithoutAUsableHeader() throws IOException {
    assertThatThrownBy(() -> readText("shop,time,amount,state\na,1,1,paid\n", CSV))
        .hasMessageContainingAll("orders", "columns=[shop_name]", "[shop, time, amount, state]");
    assertThatThrownBy(() -> readText("Time," + HEADER, CSV)).hasMessageContaining("twice");
    Files.writeString(directory.resolve("orders"), HEADER, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> TestFiles.readFiles(directory, CSV)).hasMessageContaining("UTF-16");
  }

  @Test
  void rejectsRowsThatAreNotUtf8() throws IOException {
    Files.writeString(
        directory.resolve("orders"), HEADER + "Åre,1,1,paid", StandardCharsets.ISO_8859_1);
    assertThat(TestFiles.readFiles(directory, CSV).errors)
        .singleElement()
        .asString()
        .contains("line=2", "invalid UTF-8");
  }

  @Test
  void readsJsonLinesWithAByteOrderMarkAndBlankLines() throws IOException {
    String line =
        "{\"shop_name\":\"Åre\",\"time\":1704164640000,\"amount\":1234.5,\"state\":\"not_paid\"}";
    RecordingOutput<Order> output =
        readText(
            "\ufeff" + line + "\r\n \r\n[\r\n " + line,
            FileFormat.ofJsonLines(Order.class, JsonNaming.SNAKE_CASE));
    assertThat(output.listValues()).containsExactly(ORDER, ORDER);
    assertThat(output.errors).singleElement().asString().contains("line=3");
  }

  @Test
  void rejectsAnAbsentValueOfANullablePrimitive() throws IOException {
    Path file = directory.resolve("readings");
    Files.writeString(file, "energy,time,valid\n,2,true\n1,,true\n1,2,\n1,2,true\n");
    RecordingOutput<Reading> csv = TestFiles.readFiles(file, FileFormat.ofCsv(Reading.class));
    assertThat(csv.listValues()).containsExactly(new Reading(1, 2, true));
    assertThat(csv.errors).hasSize(3).allMatch(error -> error.contains("is empty"));

    Files.writeString(
        file,
        """
        {"energy":null,"time":2,"valid":true}
        {"energy":1,"valid":true}
        {"energy":1,"time":2}
        {"energy":1,"time":2,"valid":true}
        """);
    RecordingOutput<Reading> json =
        TestFiles.readFiles(file, FileFormat.ofJsonLines(Reading.class, JsonNaming.SNAKE_CASE));
    assertThat(json.listValues()).containsExactly(new Reading(1, 2, true));
    assertThat(json.errors).hasSize(3);
  }

  private RecordingOutput<Order> readText(String text, FileFormat<Order> format)
      throws IOException {
    return TestFiles.readFiles(Files.writeString(directory.resolve("orders"), text), format);
  }
}
