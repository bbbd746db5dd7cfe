package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class StoredBlobTest {
  @Test
  void refusesToChangeItsReferenceCountAfterTheLastRelease() {
    var blob = new StoredBlob(null, new byte[3], false);
    blob.retainBlob();
    blob.releaseBlob();
    blob.releaseBlob();
    assertThatThrownBy(blob::releaseBlob).hasMessageContaining("referenceCount=0");
    assertThatThrownBy(blob::retainBlob).hasMessageContaining("referenceCount=0");
  }
}
