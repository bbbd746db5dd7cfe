package io.weir.cli.cluster;

import io.weir.network.ClusterSecret;
import io.weir.network.tls.ClusterKeyStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of nodes and commands that accompany {@code --secret-file}. */
public final class CredentialOptions {
  @Option(
      names = "--tls-key-store",
      paramLabel = "FILE",
      description =
          "Use mutual TLS between nodes, and HTTPS, with a file from `weir certificate create`.")
  private @Nullable Path tlsKeyStore;

  @Option(
      names = "--accepted-secret-file",
      paramLabel = "FILE",
      description = "During a rotation, a second secret that peers may use.")
  private @Nullable Path acceptedSecretFile;

  @Option(
      names = "--accepted-certificate",
      paramLabel = "FILE",
      description = "During a rotation, the .pem of a second certificate that peers may use.")
  private @Nullable Path acceptedCertificate;

  public boolean usesTls() {
    return tlsKeyStore != null;
  }

  public ClusterSecret readSecret(Path secretFile) throws IOException {
    return readSecrets(secretFile, acceptedSecretFile);
  }

  public @Nullable SSLContext loadTlsContext(Path secretFile) throws IOException {
    if (tlsKeyStore == null && acceptedCertificate != null) {
      throw new IllegalArgumentException("--accepted-certificate needs --tls-key-store");
    }
    return tlsKeyStore == null
        ? null
        : ClusterKeyStore.loadContext(
            tlsKeyStore, Files.readString(secretFile).strip(), acceptedCertificate);
  }

  static ClusterSecret readSecrets(Path secretFile, @Nullable Path acceptedFile)
      throws IOException {
    return new ClusterSecret(
        Files.readString(secretFile),
        acceptedFile == null ? null : new ClusterSecret(Files.readString(acceptedFile)));
  }
}
