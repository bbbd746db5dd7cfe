package io.weir.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BundlingLinkTest {
  private static final class RecordingLink implements Link {
    final List<byte[]> frames = new ArrayList<>();
    int messageCount;

    @Override
    public NodeAddress getPeer() {
      return new NodeAddress("peer", 1, "host", Map.of());
    }

    @Override
    public String getTransportName() {
      return "recording";
    }

    @Override
    public void sendMessage(byte[] message) {
      messageCount++;
      frames.addAll(
          Frames.getType(message) == Frames.BUNDLE
              ? BundlingLink.splitBundle(message)
              : List.of(message));
    }
  }

  private final RecordingLink peer = new RecordingLink();
  private final BundlingLink link = new BundlingLink(peer);

  @Test
  void sendsTheMarkersOfManyChannelsAsOneMessage() {
    List<byte[]> markers =
        IntStream.range(0, 200)
            .mapToObj(task -> new Marker(7, 1, 1, 1).toFrame(new ChannelId(1, 1, 0, 0, task)))
            .toList();
    link.openBundle();
    markers.forEach(link::sendMessage);
    link.closeBundle();
    assertThat(peer.messageCount).isOne();
    assertThat(peer.frames).containsExactlyElementsOf(markers);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsTheOrderOfSmallAndLargeFrames(long seed) {
    var random = new Random(seed);
    var expected = new ArrayList<byte[]>();
    for (int index = 0; index < 2000; index++) {
      int length = Frames.BODY + random.nextInt(random.nextInt(50) == 0 ? 16_000 : 4000);
      byte[] frame = Frames.createFrame(new ChannelId(1, 1, 0, 0, index), Frames.DATA, length);
      expected.add(frame);
      switch (random.nextInt(100)) {
        case 0, 1, 2 -> link.openBundle();
        case 3 -> link.closeBundle();
        case 4 -> link.flushMessages();
        default -> {}
      }
      if (random.nextBoolean()) {
        link.sendMessage(frame);
      } else {
        link.bufferMessage(frame);
      }
    }
    link.closeBundle();
    assertThat(peer.frames).containsExactlyElementsOf(expected);
  }
}
