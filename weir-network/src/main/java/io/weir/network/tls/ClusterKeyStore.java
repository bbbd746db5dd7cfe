package io.weir.network.tls;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** A PKCS #12 file with a node's private key and the only certificates that the node trusts. */
public final class ClusterKeyStore {
  private static final String TYPE = "PKCS12";
  private static final String PASSWORD_VARIABLE = "WEIR_KEY_STORE_PASSWORD";
  private static final int VALIDITY_DAYS = 3650;

  private ClusterKeyStore() {}

  /**
   * Creates {@code file}, mode 0600, with a new key and a self-signed certificate for all nodes.
   *
   * @param hosts the names and IP addresses for which browsers and other HTTPS clients accept it
   */
  public static void createKeyStore(Path file, String password, String... hosts)
      throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new IllegalArgumentException("keyStore=" + file + " already exists");
    }
    // keytool creates its file with the default mode, so it writes into a private directory.
    Path directory =
        Files.createTempDirectory(
            requireNonNull(file.toAbsolutePath().getParent()), "weir-key-store");
    Path draft = directory.resolve("draft.p12");
    try {
      runKeytool(draft, password, hosts);
      Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-------"));
      Files.move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
      Files.delete(directory);
    }
  }

  /** Returns a context that presents the key in {@code file} and trusts its certificates. */
  public static SSLContext loadContext(Path file, String password) throws IOException {
    return loadContext(file, password, null);
  }

  /** Also trusts the certificate in the PEM file {@code acceptedFile}, during a rotation. */
  public static SSLContext loadContext(Path file, String password, @Nullable Path acceptedFile)
      throws IOException {
    Certificate accepted = acceptedFile == null ? null : readCertificate(acceptedFile);
    try {
      KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, password.toCharArray());
      if (accepted != null) {
        store.setCertificateEntry("accepted", accepted);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance(TlsTransport.PROTOCOL);
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
      throw new IOException(
          "cannot load keyStore=" + file + " as " + TYPE + ": " + exception, exception);
    }
  }

  /** Returns the certificate in PEM form, which is not secret. */
  public static String exportCertificate(Path file, String password) throws IOException {
    try {
      byte[] encoded =
          KeyStore.getInstance(file.toFile(), password.toCharArray())
              .getCertificate("weir")
              .getEncoded();
      return "-----BEGIN CERTIFICATE-----\n"
          + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded)
          + "\n-----END CERTIFICATE-----\n";
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot read the certificate of keyStore=" + file, exception);
    }
  }

  private static Certificate readCertificate(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (CertificateException exception) {
      throw new IOException(
          "file=" + file + " is not a certificate, such as the .pem of `weir certificate create`",
          exception);
    }
  }

  private static void runKeytool(Path file, String password, String... hosts)
      throws IOException, InterruptedException {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    var builder =
        new ProcessBuilder(
            keytool,
            "-genkeypair",
            "-keystore",
            file.toString(),
            "-storetype",
            TYPE,
            "-storepass:env",
            PASSWORD_VARIABLE,
            "-alias",
            "weir",
            "-dname",
            "CN=weir",
            "-ext",
            Stream.concat(Stream.of("weir"), Stream.of(hosts))
                .map(host -> (host.matches("[0-9.]+|.*:.*") ? "ip:" : "dns:") + host)
                .collect(Collectors.joining(",", "san=", "")),
            "-keyalg",
            "EC",
            "-groupname",
            "secp256r1",
            "-validity",
            Integer.toString(VALIDITY_DAYS));
    builder.redirectErrorStream(true).environment().put(PASSWORD_VARIABLE, password);
    Process process = builder.start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "keytool ended with exitCode=" + process.exitValue() + ": " + output.strip());
    }
  }
}
