package io.weir.runtime.operator.sink;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.Blob;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the staged output of an earlier release, which no savepoint fixture covers. */
final class StoredSinkStateTest {
  /** The task metadata of a shard with the chunks of sequences 5 to 7. */
  private static final String VERSION_1_METADATA =
      "0101010973696e6b011907000000000000000103010000000001010000000102000000";

  /** The same shard as release 0.3.0 stores it. */
  private static final String VERSION_3_METADATA =
      "0101010f73686172642d33015d0400000000000000010301050000000000000001000000000000000106000000000000000100000001000000010700000000000000010000000200000001076a6f620100010001000100000000ffffffffffffff7f0000000000000000";

  private static final class RecordingWriter implements SinkWriter {
    private final List<byte[]> publishedChunks = new ArrayList<>();
    private long publishedSequence;

    @Override
    public long getPublishedSequence() {
      return publishedSequence;
    }

    @Override
    public void publishChunks(List<byte[]> chunks, long lastSequence) {
      publishedChunks.addAll(chunks);
      publishedSequence = lastSequence;
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @ValueSource(strings = {VERSION_1_METADATA, VERSION_3_METADATA})
  void publishesTheChunksThatTheDestinationLacks(String metadata) {
    List<Blob> blobs =
        IntStream.rangeClosed(5, 7)
            .mapToObj(
                sequence ->
                    createStub(
                        Blob.class,
                        Map.of("getLength", 1, "readBytes", new byte[] {(byte) sequence})))
            .toList();
    var snapshot = new TaskSnapshot(0, 0, HexFormat.of().parseHex(metadata), blobs, null);
    var writer = new RecordingWriter();

    InvocationHandler claimShard =
        (_, _, arguments) -> {
          writer.publishedSequence =
              ((ShardClaim) arguments[2]).resolveSequence(new SinkProgress(1, 0, 5), _ -> null);
          return writer;
        };

    new SinkOperator(
            createContext(snapshot),
            createStub(Sink.class, Map.of("claimShard", claimShard)),
            false)
        .close();

    assertThat(writer.publishedChunks).containsExactly(new byte[] {6}, new byte[] {7});
    assertThat(writer.publishedSequence).isEqualTo(7);
  }

  private static OperatorContext createContext(TaskSnapshot snapshot) {
    InvocationHandler runAction =
        (_, _, arguments) -> {
          ((Runnable) arguments[0]).run();
          return null;
        };
    return TestTasks.createContext(
        new RestoredState(List.of(snapshot), false),
        createStub(JobStorage.class, Map.of()),
        createStub(Scheduler.class, Map.of("getNanoTime", 0L, "executeBlocking", runAction)),
        1024);
  }
}
