package io.weir.state.checkpoint;

import io.weir.protocol.job.StoreLayout;

/**
 * The name under which a checkpoint log has one fragment of a record. Releases up to 0.3.0 appended
 * each object whole, under its own name.
 *
 * @param firstId see {@link LogChain.Entry}
 */
record FragmentName(String objectName, long firstId, int fragmentIndex, int fragmentCount) {
  private static final String SEPARATOR = "#";

  static FragmentName parseName(String name) {
    String[] fields = name.split(SEPARATOR, -1);
    return fields.length == 1
        ? new FragmentName(name, StoreLayout.parseCheckpointId(name), 0, 1)
        : new FragmentName(
            fields[0],
            Long.parseLong(fields[1]),
            Integer.parseInt(fields[2]),
            Integer.parseInt(fields[3]));
  }

  String formatName() {
    return objectName + SEPARATOR + firstId + SEPARATOR + fragmentIndex + SEPARATOR + fragmentCount;
  }
}
