package io.weir.cluster;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Pads each row of {@code input.csv}, and writes to files once the file {@code available} exists.
 */
public final class SinkOutageJob implements Job {
  private static final String PADDING = "x".repeat(1000);

  record Input(long id) {}

  record Output(long id, String padding) {}

  private record UnavailableSink(Sink<Output> sink, Path marker) implements Sink<Output> {
    @Override
    public int getShardCount() {
      return sink.getShardCount();
    }

    @Override
    public SinkEncoder<Output> createEncoder() {
      return sink.createEncoder();
    }

    @Override
    public int fetchPartitionCount() throws IOException {
      return sink.fetchPartitionCount();
    }

    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      return sink.createChunkBuilder(partitionCount);
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
        throws IOException {
      if (Files.notExists(marker)) {
        throw new IOException("file=" + marker + " does not exist");
      }
      return sink.claimShard(context, shard, claim);
    }
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Path output = Path.of(parameters.getString("output"));
    Sink<Output> sink =
        FileSink.of(output, FileFormat.ofJsonLines(Output.class, JsonNaming.UNCHANGED))
            .withShards(4, row -> Long.toString(row.id()));
    graph
        .readFrom(
            "input",
            FileSource.readOnce(output.resolveSibling("input.csv"), FileFormat.ofCsv(Input.class)))
        .map(Output.class, input -> new Output(input.id(), PADDING))
        .writeTo("output", new UnavailableSink(sink, output.resolveSibling("available")));
  }
}
