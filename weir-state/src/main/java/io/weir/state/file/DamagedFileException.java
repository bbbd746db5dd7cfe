package io.weir.state.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;

/** Reports that the store's copy of a state file is corrupt, truncated or missing. */
public final class DamagedFileException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  DamagedFileException(IOException cause) {
    super(cause);
  }

  /** A missing file may only have been collected after its last use. */
  public boolean isMissing() {
    return getCause() instanceof NoSuchFileException;
  }
}
