package io.weir.coordinator.commit;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.SavepointLink;
import io.weir.state.checkpoint.CheckpointCopy;
import io.weir.state.checkpoint.CheckpointReferences;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Lists the objects of a checkpoint, and refuses one that lacks any. Blocking. */
public final class CheckpointObjects {
  private CheckpointObjects() {}

  /** Throws a RefusalException if {@code store} lacks an object that {@code base} refers to. */
  public static void checkComplete(ObjectStore store, String regionId, Deployment.Base base)
      throws IOException {
    CheckpointCopy copy = prepareCopy(store, regionId, base, null);
    copy.findObjects("");
    checkFound(copy, base);
  }

  /** The copy skips the files that its target reads through {@code targetLink}. */
  public static CheckpointCopy prepareCopy(
      ObjectStore store, String regionId, Deployment.Base base, @Nullable SavepointLink targetLink)
      throws IOException {
    try {
      return new CheckpointCopy(
          new CheckpointReferences(
              store, regionId, base.checkpointId(), base.placement().countObjects()),
          targetLink);
    } catch (NoSuchFileException exception) {
      throw createRefusal(base, exception);
    }
  }

  public static void checkFound(CheckpointCopy copy, Deployment.Base base) throws IOException {
    try {
      copy.checkFound();
    } catch (NoSuchFileException exception) {
      throw createRefusal(base, exception);
    }
  }

  private static RefusalException createRefusal(Deployment.Base base, NoSuchFileException cause) {
    return new RefusalException(
        "checkpoint=" + base.checkpointId() + " lacks the object " + cause.getFile());
  }
}
