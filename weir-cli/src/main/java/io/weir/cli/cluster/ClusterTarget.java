package io.weir.cli.cluster;

import io.weir.http.ApiClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster that a command addresses. */
public final class ClusterTarget {
  @Option(
      names = "--directory",
      paramLabel = "D",
      description = "The directory of a cluster on this machine.")
  @Nullable Path directory;

  @Option(
      names = "--coordinators",
      split = ",",
      paramLabel = "ID=HOST:PORT",
      description = "The coordinators of another cluster, as its nodes name them.")
  @Nullable Map<String, String> coordinators;

  @Option(names = "--secret-file", paramLabel = "FILE", description = "That cluster's secret.")
  @Nullable Path secretFile;

  @Mixin CredentialOptions credentials = new CredentialOptions();

  public ApiClient createClient() throws IOException {
    if (directory != null && coordinators == null) {
      return LocalCluster.openCluster(directory).createClient();
    }
    if (directory != null || coordinators == null || secretFile == null) {
      throw new IllegalArgumentException(
          "pass either --directory, or --coordinators and --secret-file");
    }

    return ApiClient.forAddresses(
        coordinators.values(),
        credentials.readSecret(secretFile),
        credentials.loadTlsContext(secretFile));
  }
}
