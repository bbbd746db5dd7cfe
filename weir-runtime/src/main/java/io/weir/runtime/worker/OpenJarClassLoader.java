package io.weir.runtime.worker;

import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the classes and resources of a job's JAR, also after its file has been deleted. They take
 * precedence over the worker's, except for the JDK and the packages that a job shares with Weir.
 */
final class OpenJarClassLoader extends URLClassLoader {
  private static final String SERVICE_PREFIX = "META-INF/services/";

  /** Weir, the annotations that its codecs read, and the facade of the worker's log. */
  private static final List<String> SHARED_PREFIXES =
      List.of("io.weir.", "org.jspecify.", "org.slf4j.");

  private static final Set<String> JDK_PACKAGES =
      ModuleLayer.boot().modules().stream()
          .flatMap(module -> module.getPackages().stream())
          .collect(Collectors.toUnmodifiableSet());

  static {
    registerAsParallelCapable();
  }

  final JobThreads threads = new JobThreads(this);
  final NativeLibraries libraries = new NativeLibraries();

  /** Closed by the garbage collector, with this loader. */
  private final JarFile jar;

  OpenJarClassLoader(Path file) throws IOException {
    super(new URL[] {file.toUri().toURL()}, OpenJarClassLoader.class.getClassLoader());
    jar = new JarFile(file.toFile(), true, JarFile.OPEN_READ, JarFile.runtimeVersion());
    // Makes the superclass open the file.
    var _ = super.findResource(JarFile.MANIFEST_NAME);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!prefersJar(toResourceName(name))) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    JarEntry entry = jar.getJarEntry(toResourceName(name));
    if (entry == null) {
      // The manifest's Class-Path can name further JARs.
      return super.findClass(name);
    }
    try (InputStream input = jar.getInputStream(entry)) {
      byte[] replaced = ClassRewriter.rewriteClass(input.readAllBytes());
      if (replaced == null) {
        return super.findClass(name);
      }
      URL location = getURLs()[0];
      defineMissingPackage(getPackageName(name), location);
      return defineClass(
          name, replaced, 0, replaced.length, new CodeSource(location, entry.getCodeSigners()));
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    } catch (IllegalArgumentException _) {
      // The JVM names the defect of a class file, or accepts one that cannot be transformed.
      return super.findClass(name);
    }
  }

  @Override
  protected @Nullable String findLibrary(String name) {
    return libraries.findLibrary(name);
  }

  @Override
  public @Nullable URL getResource(String name) {
    return prefersJar(name) ? findResource(name) : super.getResource(name);
  }

  /** Omits the worker's providers of a service that the JAR defines, since they are no subtypes. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    if (name.startsWith(SERVICE_PREFIX)
        && prefersJar(toResourceName(name.substring(SERVICE_PREFIX.length())))) {
      return findResources(name);
    }
    List<URL> resources = Collections.list(super.getResources(name));
    if (prefersJar(name)) {
      resources.addFirst(resources.removeLast());
    }
    return Collections.enumeration(resources);
  }

  /** The default handler of a resource's URL would open the file again. */
  @Override
  public @Nullable URL findResource(String name) {
    URL location = super.findResource(name);
    try {
      return location == null || jar.getEntry(name) == null
          ? location
          : URL.of(URI.create(location.toString()), createHandler(name, location.getFile()));
    } catch (MalformedURLException exception) {
      throw new IllegalArgumentException("resource name=" + name + " has no URL", exception);
    }
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  /** Returns true if one of the JAR's classes has resolved a reference to {@code type}. */
  boolean hasResolvedClass(Class<?> type) {
    return findLoadedClass(type.getName()) != null;
  }

  /** Defines a class of the worker again, as one of this loader. It must have no nested class. */
  Class<?> defineCopy(Class<?> type) throws IOException {
    try (InputStream input = getParent().getResourceAsStream(toResourceName(type.getName()))) {
      byte[] bytes = input.readAllBytes();
      return defineClass(type.getName(), bytes, 0, bytes.length);
    }
  }

  private boolean prefersJar(String resourceName) {
    String directory = resourceName.substring(0, resourceName.lastIndexOf('/') + 1);
    String prefix = directory.replace('/', '.');
    return SHARED_PREFIXES.stream().noneMatch(prefix::startsWith)
        && !JDK_PACKAGES.contains(getPackageName(prefix))
        && jar.getEntry(resourceName) != null;
  }

  private void defineMissingPackage(String name, URL location) throws IOException {
    try {
      if (!name.isEmpty() && jar.getManifest() != null) {
        definePackage(name, jar.getManifest(), location);
      }
    } catch (IllegalArgumentException _) {
      // An earlier class has defined it.
    }
  }

  private static String getPackageName(String className) {
    return className.substring(0, Math.max(0, className.lastIndexOf('.')));
  }

  private static String toResourceName(String className) {
    return className.replace('.', '/') + ".class";
  }

  private URLStreamHandler createHandler(String name, String urlFile) {
    return new URLStreamHandler() {
      @Override
      protected URLConnection openConnection(URL location) throws IOException {
        if (!location.getFile().equals(urlFile)) {
          throw new IOException(
              "url="
                  + location
                  + " is relative to resource "
                  + name
                  + ": request it from the class loader");
        }
        return new URLConnection(location) {
          @Override
          public void connect() {}

          @Override
          public InputStream getInputStream() throws IOException {
            return jar.getInputStream(jar.getEntry(name));
          }
        };
      }
    };
  }
}
