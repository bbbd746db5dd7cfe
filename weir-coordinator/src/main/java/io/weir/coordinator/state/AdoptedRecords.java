package io.weir.coordinator.state;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.util.List;

/**
 * The names of the job records that a store of release 0.1.0 had at its adoption. An idle cluster
 * of that release cannot be detected or fenced, so it can start a job afterwards.
 */
public record AdoptedRecords(List<String> names) {
  private static final String OBJECT_NAME = "coordinator/adopted-records";

  public static AdoptedRecords listRecords(ObjectStore store) throws IOException {
    return new AdoptedRecords(
        store.listObjects(RecordStore.RECORD_PREFIX, "").stream().map(ObjectInfo::name).toList());
  }

  public static boolean isStored(ObjectStore store) throws IOException {
    return !store.listObjects(OBJECT_NAME, "").isEmpty();
  }

  public void writeTo(ObjectStore store) throws IOException {
    store.putObject(
        OBJECT_NAME, ObjectContent.wrapBytes(StoredFormat.encodeValue(AdoptedRecords.class, this)));
  }

  /**
   * A job that was stalled during the adoption can commit afterwards, and collect its former state.
   */
  public void fenceCollectors(ObjectStore store) throws IOException {
    for (String name : names) {
      if (RecordStore.RECORD_NAME.matcher(name).matches()) {
        store.putObject(
            StoreLayout.getCollectorFenceObject(RecordStore.parseJobId(name)),
            ObjectContent.wrapBytes(new byte[0]));
      }
    }
  }

  /** Returns true if {@code recordName} was written after an adoption from release 0.1.0. */
  static boolean followsAdoption(ObjectStore store, String recordName) throws IOException {
    return isStored(store)
        && !StoredFormat.decodeValue(AdoptedRecords.class, store.readObject(OBJECT_NAME))
            .names()
            .contains(recordName);
  }
}
