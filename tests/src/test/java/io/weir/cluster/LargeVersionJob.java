package io.weir.cluster;

import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import java.nio.file.Path;
import java.time.Duration;

/** Joins each row of {@code input.csv} with a version of 10 MB, and adds its length to the id. */
public final class LargeVersionJob implements Job {
  record Row(long id) {}

  record PaddedRow(long id, String padding) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Path output = Path.of(parameters.getString("output"));
    Path input = output.resolveSibling("input.csv");
    readRows(graph, "records", input, 0)
        .<PaddedRow, Row>joinTemporal(
            "join",
            readRows(graph, "versions", input, parameters.getInt("version-bytes", 10_000_000, 0)),
            Row.class,
            (row, version, results) ->
                results.emit(
                    new Row(row.id() + (version == null ? 0 : version.padding().length()))))
        .writeTo(
            "output", FileSink.of(output, FileFormat.ofJsonLines(Row.class, JsonNaming.UNCHANGED)));
  }

  private static KeyedStream<Long, PaddedRow> readRows(
      Graph graph, String id, Path input, int paddingBytes) {
    return graph
        .readFrom(
            id,
            FileSource.readOnce(input, FileFormat.ofCsv(Row.class)),
            EventTime.withBoundedDisorder(Row::id, Duration.ZERO))
        .map(PaddedRow.class, row -> new PaddedRow(row.id(), "x".repeat(paddingBytes)))
        .keyBy(Long.class, PaddedRow::id);
  }
}
