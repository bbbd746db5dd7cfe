package io.weir.testing.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.JsonFormat;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * A Kubernetes control plane on loopback: etcd, the API server, the scheduler, and the controllers
 * of workloads and disruption budgets. It has no kubelet, and uses only its own kubeconfig.
 */
public final class KubernetesServer implements AutoCloseable {
  private static final List<String> PROGRAMS =
      List.of("etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler", "helm");

  private final List<ServerProcess> processes = new ArrayList<>();
  private final String token = UUID.randomUUID().toString();
  private final int port = TestPorts.reservePorts();
  private final Path directory;
  private HttpClient client;

  /** Skips the test if a program is missing. */
  public KubernetesServer(Path directory) {
    PROGRAMS.forEach(ServerProcess::findProgram);
    this.directory = directory;
  }

  public void startServer() throws IOException, GeneralSecurityException {
    Files.createDirectories(directory);
    String etcdUrl = "http://127.0.0.1:" + (port + 1);
    startProgram(
        "etcd",
        "--data-dir=data",
        "--listen-client-urls=" + etcdUrl,
        "--advertise-client-urls=" + etcdUrl,
        "--listen-peer-urls=http://127.0.0.1:" + (port + 2));
    Path key = writeSigningKey();
    Path tokens = Files.writeString(directory.resolve("tokens"), token + ",test,1,system:masters");
    ServerProcess apiServer =
        startProgram(
            "kube-apiserver",
            "--etcd-servers=" + etcdUrl,
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            "--secure-port=" + port,
            "--cert-dir=" + directory,
            "--token-auth-file=" + tokens,
            "--service-account-issuer=test",
            "--service-account-key-file=" + key,
            "--service-account-signing-key-file=" + key,
            "--service-cluster-ip-range=10.96.0.0/24",
            "--disable-admission-plugins=TaintNodesByCondition",
            // The default from version 1.35 on.
            "--feature-gates=PodTopologyLabelsAdmission=true");
    apiServer.waitUntil(
        () -> {
          client = client == null ? createClient() : client;
          return sendRequest("GET", "/readyz", "").statusCode() == 200;
        });
    String kubeconfig = "--kubeconfig=" + writeKubeconfig();
    startProgram("kube-scheduler", kubeconfig, "--secure-port=0", "--leader-elect=false");
    startProgram(
        "kube-controller-manager",
        kubeconfig,
        "--secure-port=0",
        "--leader-elect=false",
        "--controllers=deployment,replicaset,statefulset,disruption");
  }

  /** A PATCH is a JSON merge patch. */
  public HttpResponse<String> sendRequest(String method, String path, String json) {
    return client
        .sendAsync(
            HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + path))
                .header("Authorization", "Bearer " + token)
                .header(
                    "Content-Type",
                    method.equals("PATCH") ? "application/merge-patch+json" : "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(json))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  /** Like {@link #sendRequest}, and requires success. */
  public JsonNode callApi(String method, String path, String json) throws IOException {
    HttpResponse<String> response = sendRequest(method, path, json);
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 299);
    return JsonFormat.MAPPER.readTree(response.body());
  }

  /** Returns the output, and throws it after a failure. */
  public String runHelm(List<String> arguments) throws IOException {
    var command = new ArrayList<>(List.of(ServerProcess.findProgram("helm")));
    command.add("--kubeconfig=" + directory.resolve("kubeconfig"));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().clear();
    builder.environment().put("HOME", directory.toString());
    Process process = builder.start();
    var output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output);
    }
    return output;
  }

  @Override
  public void close() {
    processes.reversed().forEach(ServerProcess::close);
    if (client != null) {
      client.shutdownNow();
    }
  }

  private ServerProcess startProgram(String name, String... arguments) throws IOException {
    var command = new ArrayList<>(List.of(ServerProcess.findProgram(name)));
    command.addAll(List.of(arguments));
    processes.add(new ServerProcess(name));
    processes.getLast().startProcess(command);
    return processes.getLast();
  }

  private Path writeSigningKey() throws IOException, GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    return Files.writeString(
        directory.resolve("signing.key"),
        "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
            .formatted(
                Base64.getEncoder()
                    .encodeToString(generator.generateKeyPair().getPrivate().getEncoded())));
  }

  private Path writeKubeconfig() throws IOException {
    return Files.writeString(
        directory.resolve("kubeconfig"),
        """
        apiVersion: v1
        kind: Config
        clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: apiserver.crt}}]
        users: [{name: test, user: {token: "%s"}}]
        contexts: [{name: test, context: {cluster: test, user: test}}]
        current-context: test
        """
            .formatted(port, token));
  }

  private HttpClient createClient() throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    try (InputStream input = Files.newInputStream(directory.resolve("apiserver.crt"))) {
      trusted.setCertificateEntry(
          "server", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    managers.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, managers.getTrustManagers(), null);
    return HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).sslContext(context).build();
  }
}
