package io.weir.runtime.operator.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class DivertedRecordsTest {
  @Test
  void replacesOnlyTheObjectOfTheSameRecords() throws IOException {
    var objectsByName = new HashMap<Object, Object>();
    InvocationHandler write = (_, _, arguments) -> objectsByName.put(arguments[0], arguments[1]);
    var context =
        TestTasks.createContext(
            new RestoredState(List.of(), false),
            TestTasks.createStub(JobStorage.class, Map.of("writeDivertedRecords", write)),
            TestTasks.createStub(Scheduler.class, Map.of()),
            1 << 20);
    var diverter = new DivertedRecords(context, 1);

    diverter.divertRecords(List.of(new RefusedRecord("first", "reason")));
    diverter.divertRecords(List.of(new RefusedRecord("first", "reason of the retry")));
    assertThat(objectsByName).hasSize(1);

    diverter.divertRecords(List.of(new RefusedRecord("second", "reason")));
    assertThat(objectsByName).hasSize(2);
  }
}
