package io.weir.runtime.checkpoint;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import io.weir.state.CheckpointPart;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.CheckpointLogWriter;
import io.weir.state.checkpoint.CheckpointOverflow;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.LogProgress;
import io.weir.state.checkpoint.ReferenceVerifier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one worker's snapshots durable. The workers of a write group send them as parts to the
 * group's first worker, which writes one object and then answers each. Only that worker's
 * confirmation waits for the write: the root needs those of all workers. All methods run in the
 * mailbox, with one checkpoint in flight.
 */
final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);
  private static final int MAX_FRAGMENT_BYTES = 64 * 1024;

  /** A larger part would delay the group's upload by more than a request of its own takes. */
  private static final long MAX_PART_BYTES = 2 << 20;

  /** Applies until the first answer, and suits a full group on the smallest worker. */
  private static final long INITIAL_MAX_PART_BYTES = 128 * 1024;

  /** {@code sizeBytes} includes the overflow. */
  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedPart(CheckpointPart part, byte[] bytes, long sizeBytes) {}

  private record DeferredWrite(
      long checkpointId, List<TaskSnapshot> snapshots, LongConsumer listener) {}

  private record SentPart(CheckpointPart part, Runnable listener) {}

  private final CheckpointContext context;
  private final BiConsumer<Integer, TreeMessage> sender;
  private final JobStorage storage;
  private final Placement placement;
  private final int objectIndex;
  private final int firstIndex;
  private final int groupSize;
  private final @Nullable CheckpointLogWriter logWriter;
  private final ReferenceVerifier verifier;

  /** The part size up to which this worker can hold the parts of its whole group. */
  private final long acceptedPartBytes;

  private final Map<Integer, ByteBuffer> partsByWorker = new TreeMap<>();
  private int completePartCount;
  private long maxPartBytes;
  private @Nullable SentPart sentPart;
  private @Nullable DeferredWrite deferredWrite;
  private TreeMessage.@Nullable Trigger lastTrigger;
  private volatile boolean abandoned;

  /** Creates the writer. {@code sender} sends a message to a worker index. */
  CheckpointWriter(CheckpointContext context, BiConsumer<Integer, TreeMessage> sender) {
    this.context = context;
    this.sender = sender;
    storage = context.storage();
    placement = context.deployment().placement();
    objectIndex = placement.objectIndexes().get(context.workerIndex());
    firstIndex = placement.objectIndexes().indexOf(objectIndex);
    groupSize = Collections.frequency(placement.objectIndexes(), objectIndex);
    acceptedPartBytes = Math.min(MAX_PART_BYTES, context.bufferMemoryBytes() / 2 / groupSize);
    maxPartBytes = Math.min(INITIAL_MAX_PART_BYTES, acceptedPartBytes);
    Deployment.Base base = context.deployment().base();
    verifier =
        new ReferenceVerifier(
            storage.getObjectStore(),
            context.deployment().job().id(),
            base == null ? 0 : base.checkpointId(),
            base == null ? List.of() : listGroupObjects(base.placement()));
    logWriter =
        CheckpointLogs.isUsed(context.deployment())
            ? storage.openLogWriter(
                context.deployment().job(),
                objectIndex,
                placement.countObjects(),
                verifier,
                context.bufferMemoryBytes())
            : null;
  }

  /**
   * Writes and releases {@code snapshots}, and passes their size in bytes to {@code listener} once
   * they are durable or with the first worker of the group.
   */
  void writeSnapshots(long checkpointId, List<TaskSnapshot> snapshots, LongConsumer listener) {
    Runnable cleanup = () -> snapshots.forEach(TaskSnapshot::releaseBlobs);
    if (logWriter != null) {
      TreeMessage.Trigger trigger = lastTrigger;
      if (trigger == null || trigger.marker().checkpointId() < checkpointId) {
        // A worker without sources can get its markers before the trigger.
        deferredWrite = new DeferredWrite(checkpointId, snapshots, listener);
        return;
      }
      var request =
          new CheckpointLogWriter.Request(
              checkpointId,
              snapshots,
              planOverflow(checkpointId, snapshots, Long.MAX_VALUE),
              trigger.consolidates());
      startWrite(
          checkpointId,
          () -> logWriter.writeCheckpoint(request),
          result -> forwardResult(result, listener),
          cleanup);
      return;
    }
    if (groupSize == 1) {
      CheckpointOverflow overflow = planOverflow(checkpointId, snapshots, Long.MAX_VALUE);
      startWrite(
          checkpointId,
          () -> writeObject(checkpointId, snapshots, overflow),
          listener::accept,
          cleanup);
      return;
    }
    if (sentPart != null) {
      // The new part refers to blobs of the previous one, whose location is still on its way.
      deferredWrite = new DeferredWrite(checkpointId, snapshots, listener);
      return;
    }
    CheckpointOverflow overflow = planOverflow(checkpointId, snapshots, maxPartBytes);
    startWrite(
        checkpointId,
        () -> encodePart(checkpointId, snapshots, overflow),
        encoded -> sendPart(checkpointId, encoded, listener),
        cleanup);
  }

  /** Returns the state of the checkpoint log after the last write. */
  LogProgress getLogProgress() {
    return logWriter == null ? LogProgress.NONE : logWriter.getProgress();
  }

  void handleTrigger(TreeMessage.Trigger trigger) {
    if (logWriter != null) {
      lastTrigger = trigger;
      resumeDeferredWrite();
    }
  }

  void handleCommit(long checkpointId) {
    if (logWriter != null) {
      logWriter.handleCommit(checkpointId);
    }
  }

  void handleVerification(List<String> objectNames) {
    requireNonNull(logWriter).handleVerification(objectNames);
  }

  /** Ends the retries of a failing write. */
  void abandonWrites() {
    abandoned = true;
    if (logWriter != null) {
      logWriter.closeLog();
    }
    if (deferredWrite != null) {
      deferredWrite.snapshots().forEach(TaskSnapshot::releaseBlobs);
      deferredWrite = null;
    }
  }

  void handleFragment(TreeMessage.PartFragment fragment) {
    ByteBuffer part =
        partsByWorker.computeIfAbsent(
            fragment.workerIndex(), _ -> ByteBuffer.allocate(fragment.partLength()));
    if (!part.put(fragment.bytes()).hasRemaining() && ++completePartCount == groupSize) {
      writeGroupObject(fragment.checkpointId());
    }
  }

  void handleStored(TreeMessage.PartStored stored) {
    SentPart sent = requireNonNull(sentPart);
    sentPart = null;
    maxPartBytes = stored.maxPartBytes();
    sent.part().markStored(stored.displacementBytes());
    sent.listener().run();
    resumeDeferredWrite();
  }

  /** A failure of {@code result} or of {@code listener} is thrown in the mailbox. */
  private void forwardResult(CompletableFuture<Long> result, LongConsumer listener) {
    Runnable continuation =
        () -> {
          if (!abandoned) {
            listener.accept(result.join());
          }
        };
    var _ = result.whenComplete((_, _) -> context.mailbox().execute(continuation));
  }

  private void resumeDeferredWrite() {
    DeferredWrite deferred = deferredWrite;
    if (deferred != null) {
      deferredWrite = null;
      writeSnapshots(deferred.checkpointId(), deferred.snapshots(), deferred.listener());
    }
  }

  /** Returns the object indexes that the workers of this group have in {@code earlier}. */
  private List<Integer> listGroupObjects(Placement earlier) {
    return IntStream.range(firstIndex, placement.workers().size())
        .filter(index -> placement.objectIndexes().get(index) == objectIndex)
        .map(index -> earlier.workers().indexOf(placement.workers().get(index)))
        .filter(index -> index >= 0)
        .mapToObj(earlier.objectIndexes()::get)
        .distinct()
        .toList();
  }

  private long writeObject(
      long checkpointId, List<TaskSnapshot> snapshots, CheckpointOverflow overflow)
      throws IOException {
    verifier.verifySnapshots(checkpointId, snapshots);
    return overflow.writeCheckpoint(objectIndex);
  }

  private CheckpointOverflow planOverflow(
      long checkpointId, List<TaskSnapshot> snapshots, long maxInlineBytes) {
    return storage.planOverflow(
        checkpointId,
        snapshots,
        new CheckpointOverflow.Limits(
            stripeIndex ->
                placement.countObjects()
                    + stripeIndex * placement.workers().size()
                    + context.workerIndex(),
            maxInlineBytes,
            context.bufferMemoryBytes()));
  }

  /** Writes {@code overflow} first, so that the group's object refers only to what is durable. */
  private EncodedPart encodePart(
      long checkpointId, List<TaskSnapshot> snapshots, CheckpointOverflow overflow)
      throws IOException {
    long startNanos = context.scheduler().getNanoTime();
    long overflowBytes = overflow.writeStripes();
    if (overflowBytes > 0) {
      logStep("stripes", checkpointId, overflowBytes, startNanos);
    }
    CheckpointPart part = storage.createPart(checkpointId, objectIndex, snapshots);
    byte[] bytes = part.toBytes();
    return new EncodedPart(part, bytes, overflowBytes + bytes.length);
  }

  private void sendPart(long checkpointId, EncodedPart encoded, LongConsumer listener) {
    long sizeBytes = encoded.sizeBytes();
    boolean first = firstIndex == context.workerIndex();
    sentPart = new SentPart(encoded.part(), first ? () -> listener.accept(sizeBytes) : () -> {});
    byte[] bytes = encoded.bytes();
    for (int start = 0; start < bytes.length; start += MAX_FRAGMENT_BYTES) {
      sender.accept(
          firstIndex,
          new TreeMessage.PartFragment(
              checkpointId,
              context.workerIndex(),
              bytes.length,
              Arrays.copyOfRange(
                  bytes, start, Math.min(bytes.length, start + MAX_FRAGMENT_BYTES))));
    }
    if (!first) {
      listener.accept(sizeBytes);
    }
  }

  private void writeGroupObject(long checkpointId) {
    List<Integer> workerIndexes = List.copyOf(partsByWorker.keySet());
    List<byte[]> parts = partsByWorker.values().stream().map(ByteBuffer::array).toList();
    partsByWorker.clear();
    completePartCount = 0;
    startWrite(
        checkpointId,
        () -> {
          long byteCount = parts.stream().mapToLong(part -> part.length).sum();
          long startNanos = context.scheduler().getNanoTime();
          verifier.verifyParts(checkpointId, objectIndex, parts);
          long verifiedNanos = logStep("verification", checkpointId, 0, startNanos);
          List<Long> displacements = storage.writeParts(checkpointId, objectIndex, parts);
          logStep("object", checkpointId, byteCount, verifiedNanos);
          return displacements;
        },
        displacements -> {
          for (int position = 0; position < groupSize; position++) {
            sender.accept(
                workerIndexes.get(position),
                new TreeMessage.PartStored(displacements.get(position), acceptedPartBytes));
          }
        },
        () -> {});
  }

  /** Logs for {@code benchmarks/workloads/grid/checkpoint-phases}, and returns the time. */
  private long logStep(String step, long checkpointId, long byteCount, long startNanos) {
    long nowNanos = context.scheduler().getNanoTime();
    if (!context.deployment().job().region().isDeclared()) {
      LOGGER.debug(
          "step={} checkpointId={} byteCount={} durationMicros={}",
          step,
          checkpointId,
          byteCount,
          TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos));
    }
    return nowNanos;
  }

  private <T> void startWrite(
      long checkpointId, StoreWrite.Step<T> step, Consumer<T> listener, Runnable cleanup) {
    new StoreWrite<>(context, checkpointId, () -> abandoned, step, listener, cleanup).startWrite();
  }
}
