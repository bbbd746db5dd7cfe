package io.weir.runtime.operator.sink;

import io.weir.api.connector.SinkProgress;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.DisplacedProgressCopies;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * The store's copy of the progress that a job's first writer has displaced. A sink that is not
 * claimable may discard it at that opening, and records the job's own only with a publication.
 * Blocking.
 */
record DisplacedProgress(ObjectStore store, String jobId, String shardKey) {
  /** The stored form. */
  record Stored(long jobSequence, int attempt, long sequence) {}

  /** Returns the record of the progress by which a reset has replaced {@code discardedSequence}. */
  DisplacedProgress selectReset(long discardedSequence) {
    return new DisplacedProgress(store, jobId, "reset-" + discardedSequence + "/" + shardKey);
  }

  void writeProgress(SinkProgress progress) throws IOException {
    var stored = new Stored(progress.jobSequence(), progress.attempt(), progress.sequence());
    store.putObject(
        getObjectName(), ObjectContent.wrapBytes(StoredFormat.encodeValue(Stored.class, stored)));
  }

  /** Falls back to the copy from the savepoint of the job {@code readerJobId}. */
  @Nullable SinkProgress readProgress(String readerJobId) throws IOException {
    byte[] content;
    try {
      content = store.readObject(getObjectName());
    } catch (NoSuchFileException _) {
      content =
          DisplacedProgressCopies.readFrom(store, readerJobId).contentByName().get(getObjectName());
    }
    if (content == null) {
      return null;
    }
    Stored stored = StoredFormat.decodeValue(Stored.class, content);
    return new SinkProgress(stored.jobSequence(), stored.attempt(), stored.sequence());
  }

  private String getObjectName() {
    return StoreLayout.getDisplacedProgressObject(jobId, shardKey);
  }
}
