package io.weir.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.testing.server.KubernetesServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * Stands in for the kubelets and the DNS of one namespace. Each scheduled pod becomes a process
 * with a new IP address and empty volumes, and a Service's name resolves to the pod that it
 * selects.
 */
final class ProcessKubelet implements AutoCloseable {
  private final KubernetesServer server;
  private final String namespace;
  private final Path directory;
  private final Path program;
  private final SSLContext tlsContext;
  private final Map<String, ProcessPod> podsByUid = new LinkedHashMap<>();
  private final Set<ProcessPod> readyPods = new HashSet<>();
  private final Set<ProcessPod> stoppedPods = new HashSet<>();

  ProcessKubelet(KubernetesServer server, String namespace, Path directory, SSLContext tlsContext)
      throws IOException {
    this.server = server;
    this.namespace = namespace;
    this.directory = directory;
    this.tlsContext = tlsContext;
    program = createImage(directory.resolve("image"));
  }

  /** Returns all pods so far, also those that have ended. */
  List<ProcessPod> listPods(String role) {
    return podsByUid.values().stream()
        .filter(pod -> pod.getLabel("app.kubernetes.io/component").equals(role))
        .toList();
  }

  List<ProcessPod> listReadyPods(String role) {
    return listPods(role).stream().filter(readyPods::contains).toList();
  }

  /** Starts, probes and stops the pods once. Fails if a process has ended by itself. */
  void reconcilePods() throws IOException {
    for (JsonNode resource : server.callApi("GET", getPath("pods"), "").path("items")) {
      String uid = resource.at("/metadata/uid").asText();
      if (!podsByUid.containsKey(uid) && resource.path("spec").has("nodeName")) {
        startPod(uid, resource);
      }
      if (podsByUid.get(uid) instanceof ProcessPod pod) {
        reconcilePod(pod, uid, resource.path("metadata").has("deletionTimestamp"));
      }
    }
  }

  /** Ends a pod without notice, as the loss of its node does. */
  void killPod(ProcessPod pod) {
    stoppedPods.add(pod);
    readyPods.remove(pod);
    TestCluster.waitForExit(pod.process.destroyForcibly());
  }

  @Override
  public void close() {
    podsByUid.values().forEach(this::killPod);
  }

  private void reconcilePod(ProcessPod pod, String uid, boolean deleted) throws IOException {
    String path = getPath("pods/" + pod.name);
    if (deleted && stoppedPods.add(pod)) {
      pod.process.destroy();
    }
    if (!pod.process.isAlive()) {
      if (!stoppedPods.contains(pod)) {
        throw new AssertionError("pod=" + pod.name + " has ended:\n" + pod.readLog());
      }
      readyPods.remove(pod);
      server.sendRequest(
          "DELETE",
          path,
          "{\"gracePeriodSeconds\":0,\"preconditions\":{\"uid\":\"%s\"}}".formatted(uid));
      return;
    }
    boolean ready =
        pod.runProbe("livenessProbe", tlsContext) && pod.runProbe("readinessProbe", tlsContext);
    if (ready ? readyPods.add(pod) : readyPods.remove(pod)) {
      server.callApi(
          "PATCH",
          path + "/status",
          "{\"status\":{\"phase\":\"Running\",\"conditions\":[{\"type\":\"Ready\",\"status\":\"%s\",\"lastTransitionTime\":\"%s\"}]}}"
              .formatted(ready ? "True" : "False", Instant.now().truncatedTo(ChronoUnit.SECONDS)));
    }
  }

  private void startPod(String uid, JsonNode resource) throws IOException {
    int number = podsByUid.size() + 1;
    Path hostsFile = directory.resolve("hosts");
    podsByUid.put(
        uid,
        new ProcessPod(
            resource,
            "127.0.42." + number,
            directory.resolve(number + "-" + resource.at("/metadata/name").asText()),
            program,
            hostsFile,
            name -> server.callApi("GET", getPath("secrets/" + name), "").path("data")));
    Files.move(
        Files.write(directory.resolve("hosts.next"), listHostEntries()),
        hostsFile,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private List<String> listHostEntries() throws IOException {
    var entries = new ArrayList<>(List.of("127.0.0.1 localhost"));
    for (JsonNode service : server.callApi("GET", getPath("services"), "").path("items")) {
      String host = service.at("/metadata/name").asText() + "." + namespace + ".svc";
      podsByUid.values().stream()
          .filter(pod -> !stoppedPods.contains(pod))
          .filter(
              pod ->
                  service
                      .at("/spec/selector")
                      .propertyStream()
                      .allMatch(
                          label -> pod.getLabel(label.getKey()).equals(label.getValue().asText())))
          .forEach(pod -> entries.add(pod.ipAddress + " " + host));
    }
    return entries;
  }

  private String getPath(String resource) {
    return "/api/v1/namespaces/" + namespace + "/" + resource;
  }

  /** Lays out the files that the Dockerfile copies from the archive, and returns the command. */
  private static Path createImage(Path root) throws IOException {
    Path bin = Files.createDirectories(root.resolve("bin"));
    for (String script : List.of("weir", "common.sh")) {
      Files.copy(TestCluster.ROOT.resolve("bin").resolve(script), bin.resolve(script));
    }
    Path lib = Files.createDirectory(root.resolve("lib"));
    Path target = TestCluster.ROOT.resolve("weir-cli/target");
    try (Stream<Path> jars = Files.list(target.resolve("lib"))) {
      for (Path jar : Stream.concat(jars, Stream.of(target.resolve("weir-cli.jar"))).toList()) {
        Files.createSymbolicLink(lib.resolve(jar.getFileName()), jar);
      }
    }
    return bin.resolve("weir");
  }
}
