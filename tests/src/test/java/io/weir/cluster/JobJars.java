package io.weir.cluster;

import io.weir.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/** Packages the jobs of tests. */
final class JobJars {
  private JobJars() {}

  /** Writes a JAR with the nests of {@code job} and {@code dependencies} to {@code directory}. */
  static Path writeJar(Class<? extends Job> job, Path directory, Class<?>... dependencies)
      throws IOException {
    return writeJar(job, directory, List.of(), dependencies);
  }

  /** Also adds all classes of the JAR or directory that each of {@code libraries} comes from. */
  static Path writeJar(
      Class<? extends Job> job, Path directory, List<Class<?>> libraries, Class<?>... dependencies)
      throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Weir-Job", job.getName());
    Path file = directory.resolve(job.getSimpleName() + ".jar");
    try (var jar = new JarOutputStream(Files.newOutputStream(file), manifest)) {
      for (Class<?> member :
          Stream.concat(Stream.of(job), Stream.of(dependencies))
              .flatMap(host -> Stream.of(host.getNestMembers()))
              .toList()) {
        String name = member.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(name));
        try (InputStream bytes = job.getResourceAsStream("/" + name)) {
          bytes.transferTo(jar);
        }
      }
      for (Class<?> library : libraries) {
        Path location =
            Path.of(library.getProtectionDomain().getCodeSource().getLocation().getPath());
        try (FileSystem archive =
            Files.isDirectory(location) ? null : FileSystems.newFileSystem(location)) {
          addClasses(archive == null ? location : archive.getPath("/"), jar);
        }
      }
    }
    return file;
  }

  private static void addClasses(Path root, JarOutputStream jar) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        jar.putNextEntry(new JarEntry(root.relativize(file).toString()));
        Files.copy(file, jar);
      }
    }
  }
}
