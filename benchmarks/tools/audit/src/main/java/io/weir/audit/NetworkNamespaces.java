package io.weir.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives each process its own network namespace on one bridge, and cuts links between them. A cut
 * link drops its packets silently. It needs {@code unshare}, {@code nsenter} and {@code ip}.
 */
final class NetworkNamespaces implements Closeable {
  /** The id of this process, which has the bridge. */
  static final String CLIENT = "client";

  /** No interface has this address, so every namespace discards the frames for it. */
  private static final String UNUSED_MAC_ADDRESS = "02:00:00:00:ff:ff";

  private static final int PROBE_TIMEOUT_MILLIS = 100;

  private record Link(String sourceId, String targetId) {}

  private final List<String> ids = new ArrayList<>(List.of(CLIENT));

  /** By id, a process that keeps the namespace until its input, and so this process, ends. */
  private final Map<String, Process> holders = new HashMap<>();

  private final Set<Link> cutLinks = new HashSet<>();

  /** This process must be in a new network namespace, so that no host's network changes. */
  NetworkNamespaces(List<String> processIds) throws IOException {
    if (!runIp(CLIENT, "-oneline address show").isBlank()) {
      throw new IOException(
          "the network namespace is in use: start this command with unshare --net");
    }
    ids.addAll(processIds);
    runIp(CLIENT, "link add name eth0 type bridge");
    for (String id : processIds) {
      Process holder =
          new ProcessBuilder("unshare", "--net", "sh", "-c", "echo && exec cat")
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      holders.put(id, holder);
      if (holder.getInputStream().read() < 0) {
        throw new IOException("cannot create the network namespace of id=" + id);
      }
      runIp(CLIENT, "link add name " + id + " type veth peer name eth0 netns " + holder.pid());
      runIp(CLIENT, "link set " + id + " master eth0 up");
    }
    for (String id : ids) {
      runIp(id, "link set lo up");
      runIp(id, "link set eth0 address " + getMacAddress(id) + " up");
      runIp(id, "address add " + getHost(id) + "/24 dev eth0");
      // With permanent neighbors, no failed address resolution reports a cut to the sender.
      for (String targetId : ids) {
        setNeighbor(new Link(id, targetId), getMacAddress(targetId));
      }
    }
  }

  String getHost(String id) {
    return "192.0.2." + (ids.indexOf(id) + 1);
  }

  /** Returns the words that run a command in the namespace of {@code id}. */
  List<String> getCommandPrefix(String id) {
    return id.equals(CLIENT)
        ? List.of()
        : List.of("nsenter", "--net", "--target", "" + requireNonNull(holders.get(id)).pid());
  }

  List<String> listOtherIds(List<String> excludedIds) {
    return ids.stream().filter(id -> !excludedIds.contains(id)).toList();
  }

  /** Drops the packets from {@code sourceIds} to {@code targetIds}, in that direction only. */
  void dropPackets(List<String> sourceIds, List<String> targetIds) throws IOException {
    for (String sourceId : sourceIds) {
      for (String targetId : targetIds) {
        var link = new Link(sourceId, targetId);
        cutLinks.add(link);
        setNeighbor(link, UNUSED_MAC_ADDRESS);
      }
    }
  }

  void cutLinks(List<String> leftIds, List<String> rightIds) throws IOException {
    dropPackets(leftIds, rightIds);
    dropPackets(rightIds, leftIds);
  }

  /** Cuts {@code isolatedIds} off from all other processes, and checks that they do not answer. */
  void isolateProcesses(List<String> isolatedIds) throws IOException {
    cutLinks(isolatedIds, listOtherIds(isolatedIds));
    for (String id : isolatedIds) {
      if (InetAddress.ofLiteral(getHost(id)).isReachable(PROBE_TIMEOUT_MILLIS)) {
        throw new IOException("id=" + id + " is reachable although its links are cut");
      }
    }
  }

  void restoreLinks(List<String> leftIds, List<String> rightIds) throws IOException {
    for (Link link : List.copyOf(cutLinks)) {
      if ((leftIds.contains(link.sourceId()) && rightIds.contains(link.targetId()))
          || (rightIds.contains(link.sourceId()) && leftIds.contains(link.targetId()))) {
        setNeighbor(link, getMacAddress(link.targetId()));
        cutLinks.remove(link);
      }
    }
  }

  void restoreAllLinks() throws IOException {
    restoreLinks(ids, ids);
  }

  @Override
  public void close() {
    holders.values().forEach(Process::destroy);
  }

  private String getMacAddress(String id) {
    return "02:00:00:00:00:%02x".formatted(ids.indexOf(id) + 1);
  }

  private void setNeighbor(Link link, String macAddress) throws IOException {
    runIp(
        link.sourceId(),
        "neighbour replace %s lladdr %s nud permanent dev eth0"
            .formatted(getHost(link.targetId()), macAddress));
  }

  private String runIp(String id, String arguments) throws IOException {
    var command = new ArrayList<>(getCommandPrefix(id));
    command.addAll(List.of(("ip " + arguments).split(" ", -1)));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(command + " returned exitCode=" + exitCode + ": " + output);
    }
    return output;
  }
}
