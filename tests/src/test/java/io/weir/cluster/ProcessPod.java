package io.weir.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;

/** A pod's container as a process, with a loopback address and directories for its volumes. */
final class ProcessPod {
  private static final Pattern MAP_FIELD = Pattern.compile("metadata\\.(\\w+)\\['(.+)']");
  private static final Pattern VARIABLE = Pattern.compile("\\$\\((\\w+)\\)");

  /** Reads the data of a Secret. */
  interface SecretReader {
    JsonNode readSecret(String name) throws IOException;
  }

  final String name;
  final String ipAddress;
  final JsonNode resource;
  final Process process;
  private final JsonNode container;
  private final Path directory;
  private final Path program;
  private final Map<String, String> environment = new HashMap<>();
  private final Map<String, Path> directoriesByMountPath = new HashMap<>();

  ProcessPod(
      JsonNode resource,
      String ipAddress,
      Path directory,
      Path program,
      Path hostsFile,
      SecretReader secrets)
      throws IOException {
    this.name = resource.at("/metadata/name").asText();
    this.ipAddress = ipAddress;
    this.resource = resource;
    this.container = resource.at("/spec/containers/0");
    this.directory = Files.createDirectories(directory);
    this.program = program;
    for (JsonNode mount : container.path("volumeMounts")) {
      directoriesByMountPath.put(
          mount.path("mountPath").asText(),
          Files.createDirectory(directory.resolve(mount.path("name").asText())));
    }
    Path temporaryDirectory = directoriesByMountPath.remove("/tmp");
    for (JsonNode volume : resource.at("/spec/volumes")) {
      projectVolume(volume, secrets);
    }
    for (JsonNode variable : container.path("env")) {
      environment.put(variable.path("name").asText(), resolveVariable(variable));
    }
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.put("PATH", "/usr/bin:/bin");
    environment.put(
        "JAVA_TOOL_OPTIONS",
        "-XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=%s -Djava.io.tmpdir=%s"
            .formatted(hostsFile, temporaryDirectory));
    process =
        startProcess(
            container.path("args").valueStream().map(JsonNode::asText).toList(),
            directory.resolve("container.log"));
  }

  String getLabel(String key) {
    return resource.at("/metadata/labels").path(key).asText();
  }

  String readLog() throws IOException {
    return Files.readString(directory.resolve("container.log"));
  }

  /** Like {@code kubectl exec -- weir}, with space-separated {@code arguments}. */
  TestCluster.Result runWeir(String arguments) throws IOException {
    Path outputFile = Files.createTempFile(directory, "exec-", ".log");
    return new TestCluster.Command(
            startProcess(List.of(arguments.split(" ", -1)), outputFile), outputFile)
        .awaitResult();
  }

  /** Runs the probe that the container declares as {@code probeName}. */
  boolean runProbe(String probeName, SSLContext tlsContext) {
    JsonNode request = container.path(probeName).path("httpGet");
    int port =
        container
            .path("ports")
            .valueStream()
            .filter(entry -> entry.path("name").equals(request.path("port")))
            .mapToInt(entry -> entry.path("containerPort").asInt())
            .findFirst()
            .orElseThrow();
    String scheme = request.path("scheme").asText().toLowerCase(Locale.ROOT);
    URI uri = URI.create(scheme + "://" + ipAddress + ":" + port + request.path("path").asText());
    try {
      var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(tlsContext.getSocketFactory());
        secure.setHostnameVerifier((_, _) -> true);
      }
      connection.setReadTimeout(1000 * container.path(probeName).path("timeoutSeconds").asInt());
      connection.getInputStream().close();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private Process startProcess(List<String> arguments, Path outputFile) throws IOException {
    // A container has its own share of the CPU. With the kernel's autogroups, so has a session, as
    // for the nodes of concurrent tests, which would otherwise starve the pods.
    var command = new ArrayList<>(List.of("setsid", program.toString()));
    for (String argument : arguments) {
      command.add(
          mapPaths(
              VARIABLE
                  .matcher(argument)
                  .replaceAll(match -> environment.getOrDefault(match.group(1), "undefined"))));
    }
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().clear();
    builder.environment().putAll(environment);
    return builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
  }

  private String mapPaths(String text) {
    String mapped = text;
    for (Map.Entry<String, Path> mount : directoriesByMountPath.entrySet()) {
      mapped = mapped.replace(mount.getKey(), mount.getValue().toString());
    }
    return mapped;
  }

  private void projectVolume(JsonNode volume, SecretReader secrets) throws IOException {
    Path root = directory.resolve(volume.path("name").asText());
    for (JsonNode source : volume.at("/projected/sources")) {
      if (source.has("secret")) {
        projectSecret(source.path("secret"), root, secrets);
      }
      for (JsonNode item : source.at("/downwardAPI/items")) {
        Files.writeString(
            root.resolve(item.path("path").asText()),
            mapPaths(readField(item.at("/fieldRef/fieldPath").asText())));
      }
    }
  }

  private static void projectSecret(JsonNode source, Path root, SecretReader secrets)
      throws IOException {
    JsonNode data = secrets.readSecret(source.path("name").asText());
    var pathsByKey = new HashMap<String, String>();
    source
        .path("items")
        .forEach(item -> pathsByKey.put(item.path("key").asText(), item.path("path").asText()));
    if (pathsByKey.isEmpty()) {
      data.fieldNames().forEachRemaining(key -> pathsByKey.put(key, key));
    }
    for (Map.Entry<String, String> entry : pathsByKey.entrySet()) {
      Files.write(
          root.resolve(entry.getValue()),
          Base64.getDecoder().decode(data.required(entry.getKey()).asText()));
    }
  }

  private String resolveVariable(JsonNode variable) {
    JsonNode source = variable.path("valueFrom");
    if (source.has("fieldRef")) {
      return readField(source.at("/fieldRef/fieldPath").asText());
    }
    if (source.has("resourceFieldRef")) {
      String path = source.at("/resourceFieldRef/resource").asText().replace('.', '/');
      return Long.toString(
          (long)
              Math.ceil(
                  parseQuantity(container.at("/resources/" + path).asText())
                      / parseQuantity(source.at("/resourceFieldRef/divisor").asText())));
    }
    return variable.path("value").asText();
  }

  private String readField(String fieldPath) {
    Matcher entry = MAP_FIELD.matcher(fieldPath);
    if (entry.matches()) {
      return resource.path("metadata").path(entry.group(1)).path(entry.group(2)).asText();
    }
    return fieldPath.equals("status.podIP")
        ? ipAddress
        : resource.requiredAt("/" + fieldPath.replace('.', '/')).asText();
  }

  private static double parseQuantity(String text) {
    return Double.parseDouble(text.replaceAll("\\D", ""))
        * Map.of("", 1.0, "m", 1e-3, "Mi", 0x1p20, "Gi", 0x1p30).get(text.replaceAll("\\d", ""));
  }
}
