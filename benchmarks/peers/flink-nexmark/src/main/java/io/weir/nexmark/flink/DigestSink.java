package io.weir.nexmark.flink;

import io.weir.nexmark.model.Digest;
import io.weir.nexmark.model.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;

/** Writes each subtask's digest at the end of the input. It has no state and no commit protocol. */
record DigestSink<T extends Result>(String directory) implements Sink<T> {
  @Override
  public SinkWriter<T> createWriter(WriterInitContext context) throws IOException {
    Path file =
        Files.createDirectories(Path.of(directory))
            .resolve(context.getTaskInfo().getIndexOfThisSubtask() + Digest.FILE_SUFFIX);
    var digest = new Digest();
    return new SinkWriter<>() {
      @Override
      public void write(T result, Context recordContext) {
        digest.addResult(result);
      }

      @Override
      public void flush(boolean endOfInput) throws IOException {
        if (endOfInput) {
          Files.writeString(file, digest.toString());
        }
      }

      @Override
      public void close() {}
    };
  }
}
