package io.weir.cluster;

import com.sun.jdi.ArrayReference;
import com.sun.jdi.Field;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.StackFrame;
import com.sun.jdi.StringReference;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.Value;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RegionRole;
import java.util.ArrayList;
import java.util.List;

/** Determines the region that a suspended thread works for, in a job whose name has no dot. */
final class ThreadRegions {
  private static final int MAX_REFERENCE_DEPTH = 3;

  private ThreadRegions() {}

  /** Uses the innermost frame whose receiver or arguments refer to a region's job id. */
  static String findRegionName(ThreadReference thread) throws IncompatibleThreadStateException {
    for (StackFrame frame : thread.frames()) {
      if (frame.location().declaringType().name().startsWith("io.weir.")) {
        var roots = new ArrayList<>(frame.getArgumentValues());
        roots.addFirst(frame.thisObject());
        String jobId = findJobId(roots, 0);
        if (jobId != null) {
          return jobId.contains(".") ? jobId.split("\\.", -1)[1] : RegionRole.MAIN.name();
        }
      }
    }
    throw new IllegalStateException("no frame refers to a job id: " + thread.frames());
  }

  /** Searches the engine's objects breadth-first. Returns null if none has a job id. */
  private static String findJobId(List<Value> values, int depth) {
    var referents = new ArrayList<Value>();
    for (Value value : values) {
      if (!(value instanceof ObjectReference object) || !isEngineObject(object)) {
        continue;
      }
      if (object instanceof ArrayReference array) {
        referents.addAll(array.getValues());
        continue;
      }
      Field idField =
          object
              .referenceType()
              .fieldByName(object.type().name().equals(JobSpec.class.getName()) ? "id" : "jobId");
      if (idField != null) {
        return ((StringReference) object.getValue(idField)).value();
      }
      List<Field> fields =
          object.referenceType().fields().stream().filter(field -> !field.isStatic()).toList();
      referents.addAll(object.getValues(fields).values());
    }
    return depth == MAX_REFERENCE_DEPTH ? null : findJobId(referents, depth + 1);
  }

  /** A connector has the job id of the main region in every region. */
  private static boolean isEngineObject(ObjectReference object) {
    return object.type().name().matches("io[.]weir[.](protocol|state|runtime|coordinator)[.].*");
  }
}
