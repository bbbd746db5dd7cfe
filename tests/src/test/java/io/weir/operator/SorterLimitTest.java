package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.operator.order.LogTimeSorter;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import io.weir.testing.ExpectedFailure;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Fills a {@link LogTimeSorter} whose storage discards the spilled records. */
final class SorterLimitTest {
  private static final long MAX_BUFFERED_BYTES = 4L << 30;

  @Test
  @ExpectedFailure("sorter-never-pauses")
  void pausesItsInputAtTheLimitOfAReorderBuffer() {
    var plan = new JobPlan(List.of(), List.of(), 0);
    var spec = new JobSpec("id", 1, "job", "", Map.of(), List.of(), 1);
    var context =
        new OperatorContext(
            new Deployment(spec, 1, plan, new Placement(List.of(), List.of()), null),
            new JobPlan.Vertex("latest", JobPlan.VertexKind.KEYED, 1, 0, List.of(), List.of()),
            new CurrentRecord(0),
            new TaskSignals(),
            new RestoredState(List.of(), false),
            createStub(JobStorage.class, createStub(Blob.class, null)),
            createStub(Scheduler.class, null),
            Runnable::run,
            () -> {},
            () -> 1 << 20,
            () -> Long.MAX_VALUE);
    Operator consumer = createStub(Operator.class, null);
    var sorter =
        new LogTimeSorter(
            context,
            consumer,
            TimeResets.NONE,
            new LogTimeSorter.Options(false, false, false, false, false, false));
    var bytes = new ByteWriter();
    int start = Records.startRecord(bytes, context.record(), new byte[0], 0, 0);
    bytes.writeBytes(new byte[128 * 1024]);
    Records.finishRecord(bytes, start);
    var cursor = new RecordCursor(context.record());

    while (sorter.getBufferedBytes() <= MAX_BUFFERED_BYTES) {
      cursor.wrapRange(bytes.getArray(), 0, bytes.getPosition());
      sorter.processRecords(0, cursor);
    }

    assertThat(sorter.acceptsInput(0) && sorter.acceptsChannel(new Frontier())).isFalse();
  }

  /** Returns an instance whose abstract methods return {@code result}. */
  private static <T> T createStub(Class<T> type, @Nullable Object result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : result));
  }
}
