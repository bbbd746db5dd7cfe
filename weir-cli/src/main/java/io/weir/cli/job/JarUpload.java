package io.weir.cli.job;

import io.weir.http.ApiClient;
import io.weir.http.ApiServer;
import io.weir.runtime.worker.JarJobLoader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Sends a job's JAR to the cluster. */
final class JarUpload {
  /** A JAR's name is its digest, which must not depend on the time of the upload. */
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private JarUpload() {}

  /** Returns the stored JAR's name. A {@code jobClass} replaces the one of its manifest. */
  static String uploadJar(ApiClient client, Path jar, @Nullable String jobClass)
      throws IOException {
    return client.postBody("/api/jars", readJar(jar, jobClass), true).path("jar").asText();
  }

  static byte[] readJar(Path jar, @Nullable String jobClass) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException(
          jar + (Files.exists(jar) ? " is not a JAR file" : " does not exist"));
    }
    if (Files.size(jar) > ApiServer.MAX_JAR_BYTES) {
      throw new IllegalArgumentException(
          "%s has %d bytes, above the limit of %d"
              .formatted(jar, Files.size(jar), ApiServer.MAX_JAR_BYTES));
    }
    try (var archive = new JarFile(jar.toFile(), false)) {
      return jobClass == null ? Files.readAllBytes(jar) : replaceJobClass(archive, jobClass);
    } catch (ZipException exception) {
      throw new IllegalArgumentException(jar + " is not a JAR file", exception);
    }
  }

  /** The class is then part of the JAR's digest, so the update rules see a change of it. */
  private static byte[] replaceJobClass(JarFile archive, String jobClass) throws IOException {
    if (archive.getEntry(jobClass.replace('.', '/') + ".class") == null) {
      throw new IllegalArgumentException(
          "--class=%s is not in %s: give the binary name, such as com.example.Jobs$Orders"
              .formatted(jobClass, archive.getName()));
    }
    Manifest manifest = Objects.requireNonNullElseGet(archive.getManifest(), Manifest::new);
    manifest.getMainAttributes().putIfAbsent(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue(JarJobLoader.JOB_ATTRIBUTE, jobClass);
    var bytes = new ByteArrayOutputStream();
    try (var output = new ZipOutputStream(bytes)) {
      startEntry(output, JarFile.MANIFEST_NAME);
      manifest.write(output);
      for (JarEntry entry : archive.stream().toList()) {
        if (!isManifestOrSignature(entry.getName())) {
          startEntry(output, entry.getName());
          try (InputStream input = archive.getInputStream(entry)) {
            input.transferTo(output);
          }
        }
      }
    }
    return bytes.toByteArray();
  }

  /** A signature covers the former manifest. */
  private static boolean isManifestOrSignature(String name) {
    return name.matches("(?i)META-INF/(MANIFEST\\.MF|[^/]+\\.(SF|RSA|DSA|EC))");
  }

  private static void startEntry(ZipOutputStream output, String name) throws IOException {
    var entry = new ZipEntry(name);
    entry.setTimeLocal(ENTRY_TIME);
    output.putNextEntry(entry);
  }
}
