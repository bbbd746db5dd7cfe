package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.network.tls.ClusterKeyStore;
import io.weir.protocol.format.Release;
import io.weir.testing.server.KubernetesServer;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Installs the chart in a real control plane, runs its pods as processes, and replaces all of them
 * under load.
 */
@Tag("process")
final class KubernetesTest {
  private static final String NAMESPACE = "streams";
  private static final String PODS = "/api/v1/namespaces/" + NAMESPACE + "/pods/";
  private static final String CHART = TestCluster.ROOT.resolve("packaging/helm/weir").toString();
  private static final List<String> ZONES = List.of("zone-a", "zone-b", "zone-c");

  @TempDir Path directory;
  private final int basePort = TestPorts.reservePorts();
  private KubernetesServer server;
  private ProcessKubelet kubelet;

  @Test
  void keepsOutputExactWhileEveryPodIsReplaced() throws Exception {
    try (var controlPlane = new KubernetesServer(directory.resolve("kubernetes"));
        var kafka = new TestCluster(directory)) {
      server = controlPlane;
      server.startServer();
      createNodesAndNamespace();
      checkOtherValues();
      try (var pods = createKubelet(kafka);
          var load = new CounterLoad(kafka.bootstrapServers, "counts")) {
        kubelet = pods;
        installChart();
        checkInstallation();
        // The manifest names the abstract class.
        runWeir(
            "job submit %s --class %s --name counter --parallelism auto --param bootstrap-servers=%s"
                .formatted(
                    JobJars.writeJar(CounterJob.class, directory),
                    CounterJob.Original.class.getName(),
                    kafka.bootstrapServers));
        evictWorker();
        replacePodsInTurn();
        assertThat(runWeir("job status counter --json").parseLastLine().path("errors")).isEmpty();
        replacePodsAtOnce();
        load.close();
        assertThat(load.verifyOutput("counts").values()).containsOnly(1L);
      }
    }
  }

  private void createNodesAndNamespace() throws IOException {
    for (String zone : ZONES) {
      server.callApi(
          "POST",
          "/api/v1/nodes",
          """
          {"metadata":{"name":"node-%1$s","labels":{"topology.kubernetes.io/zone":"%1$s","kubernetes.io/hostname":"node-%1$s"}},
           "status":{"allocatable":{"cpu":"64","memory":"64Gi","ephemeral-storage":"1Ti","pods":"100"}}}"""
              .formatted(zone));
    }
    server.callApi(
        "POST",
        "/api/v1/namespaces",
        """
        {"metadata":{"name":"%s","labels":{"pod-security.kubernetes.io/enforce":"restricted"}}}"""
            .formatted(NAMESPACE));
  }

  /** The API server validates the objects that the running cluster does not use. */
  private void checkOtherValues() throws IOException {
    List<String> install = List.of("install", "other", CHART, "--set=image.repository=weir");
    assertThatThrownBy(() -> runHelm(install, "--set=secretName=weir"))
        .hasMessageContaining("store is required");
    assertThatThrownBy(() -> runHelm(install, "--set=coordinators.replicas=2,workers.replica=1"))
        .hasMessageContainingAll("/coordinators/replicas", "'replica'");
    assertThat(Files.readString(Path.of(CHART, "Chart.yaml")))
        .contains("appVersion: " + Release.CURRENT.name() + "\n");
    runHelm(
        install,
        "--namespace=default",
        "--set=store=s3://bucket/weir,secretName=weir,tls=false,zoneLabel=",
        "--set=workers.sets.blue.autoscaling.minReplicas=3,workers.sets.blue.autoscaling.maxReplicas=9");
    assertThat(
            server
                .callApi(
                    "GET",
                    "/apis/autoscaling/v2/namespaces/default/horizontalpodautoscalers/other-worker-blue",
                    "")
                .at("/spec/metrics/0/external/metric/name")
                .asText())
        .isEqualTo("weir_workers_needed");
  }

  private ProcessKubelet createKubelet(TestCluster commands) throws IOException {
    createSecret(commands, "next");
    return new ProcessKubelet(
        server, NAMESPACE, directory.resolve("pods"), createSecret(commands, "weir"));
  }

  private SSLContext createSecret(TestCluster commands, String name) throws IOException {
    Path secret = Files.createDirectory(directory.resolve(name)).resolve("secret");
    Path keyStore = secret.resolveSibling("cluster.p12");
    commands
        .runWithoutCluster("certificate create %s --secret-file %s".formatted(keyStore, secret))
        .requireSuccess();
    var data = new HashMap<String, byte[]>();
    for (String key : List.of("secret", "cluster.p12", "cluster.p12.pem")) {
      data.put(key, Files.readAllBytes(secret.resolveSibling(key)));
    }
    server.callApi(
        "POST",
        "/api/v1/namespaces/" + NAMESPACE + "/secrets",
        JsonFormat.MAPPER.writeValueAsString(
            Map.of("metadata", Map.of("name", name), "data", data)));
    return ClusterKeyStore.loadContext(keyStore, Files.readString(secret).strip());
  }

  private void installChart(String... options) throws IOException {
    runHelm(
        List.of(
            "upgrade",
            "--install",
            "weir",
            CHART,
            "--namespace=" + NAMESPACE,
            "--set=image.repository=weir,secretName=weir,listenHost=$(POD_IP)",
            "--set=store=" + Files.createDirectories(directory.resolve("store")),
            "--set=coordinators.storage=,coordinators.memory=640Mi,coordinators.port=" + basePort,
            "--set=workers.cpu=1,workers.memory=384Mi,workers.maxSurge=100%",
            "--set=workers.port=" + (basePort + 2)),
        options);
  }

  private void checkInstallation() throws IOException {
    waitForReadyPods();
    assertThat(runWeir("zone list --json").parseLastLine())
        .allMatch(zone -> zone.path("coordinator_count").asInt() == 1)
        .allMatch(zone -> zone.path("worker_count").asInt() == 1)
        .map(zone -> zone.path("name").asText())
        .isEqualTo(ZONES);
    assertThat(readJvmOptions("worker")).contains("-Xmx" + (128 << 20));
    assertThat(readJvmOptions("coordinator")).contains("-Xmx384m");
  }

  private void evictWorker() throws IOException {
    assertThat(runWeir("worker list --json").parseLastLine())
        .allMatch(worker -> worker.path("task_count").asInt() > 0);
    List<ProcessPod> workers = kubelet.listReadyPods("worker");
    waitUntil("the budget allows no eviction", () -> requestEviction(workers.getFirst()) == 201);
    assertThat(requestEviction(workers.getLast())).isEqualTo(429);
    waitUntil("the evicted worker runs", () -> !workers.getFirst().process.isAlive());
    assertThat(workers.getFirst().readLog()).contains("is drained").doesNotContain("\tat ");
    waitForReadyPods();
  }

  private void replacePodsInTurn() throws IOException {
    var formerPods = new ArrayList<>(kubelet.listPods("coordinator"));
    formerPods.addAll(kubelet.listPods("worker"));
    installChart("--set=acceptedSecretName=next,env[0].name=WEIR_LOG_FORMAT,env[0].value=json");
    waitUntil(
        "a former pod runs",
        () -> {
          assertThat(kubelet.listPods("coordinator"))
              .filteredOn(pod -> pod.process.isAlive())
              .hasSizeGreaterThanOrEqualTo(2);
          return formerPods.stream().noneMatch(pod -> pod.process.isAlive());
        });
    waitForReadyPods();
    assertThat(runWeir("worker list --json").parseLastLine())
        .as("the workers, without the drained ones")
        .hasSize(3);
  }

  private void replacePodsAtOnce() throws IOException {
    kubelet.listPods("coordinator").forEach(kubelet::killPod);
    kubelet.listPods("worker").forEach(kubelet::killPod);
    waitForReadyPods();
  }

  private int requestEviction(ProcessPod pod) {
    return server
        .sendRequest(
            "POST",
            PODS + pod.name + "/eviction",
            """
            {"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"%s"}}"""
                .formatted(pod.name))
        .statusCode();
  }

  private List<String> readJvmOptions(String role) {
    return List.of(kubelet.listPods(role).getFirst().process.info().arguments().orElseThrow());
  }

  private void waitForReadyPods() throws IOException {
    waitUntil(
        "not all pods are ready",
        () ->
            kubelet.listReadyPods("coordinator").size() == 3
                && kubelet.listReadyPods("worker").size() == 3);
  }

  private void waitUntil(String timeoutMessage, Polling.Probe<Boolean> condition)
      throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        timeoutMessage,
        () -> {
          kubelet.reconcilePods();
          return condition.check();
        });
  }

  private TestCluster.Result runWeir(String arguments) throws IOException {
    return kubelet
        .listReadyPods("coordinator")
        .getFirst()
        .runWeir(arguments + " @/etc/weir/cluster.conf")
        .requireSuccess();
  }

  private void runHelm(List<String> arguments, String... options) throws IOException {
    var all = new ArrayList<>(arguments);
    all.addAll(List.of(options));
    server.runHelm(all);
  }
}
