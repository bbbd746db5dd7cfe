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
import java.util.Collections;
import java.util.Enumeration;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the classes and resources of a JAR after its file has been deleted. */
final class OpenJarClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  /** Closed by the garbage collector, with this loader. */
  private final JarFile jar;

  OpenJarClassLoader(Path file) throws IOException {
    super(new URL[] {file.toUri().toURL()}, OpenJarClassLoader.class.getClassLoader());
    jar = new JarFile(file.toFile(), true, JarFile.OPEN_READ, JarFile.runtimeVersion());
    // Makes the superclass open the file.
    var _ = super.findResource(JarFile.MANIFEST_NAME);
  }

  /** The default handler of a resource's URL would open the file again. */
  @Override
  public @Nullable URL findResource(String name) {
    URL location = super.findResource(name);
    try {
      return location == null
          ? null
          : URL.of(URI.create(location.toString()), createHandler(name, location.getFile()));
    } catch (MalformedURLException exception) {
      throw new IllegalArgumentException("resource name=" + name + " has no URL", exception);
    }
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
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
