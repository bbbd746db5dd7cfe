package io.weir.runtime.worker;

import java.io.File;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The native libraries of one copy of a JAR's classes. The JVM binds a library's file to one class
 * loader, so each loader but the first gets a temporary copy of it. Thread-safe.
 */
final class NativeLibraries {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final Set<Path> BOUND_FILES = ConcurrentHashMap.newKeySet();

  private final Map<Path, Path> selectedFiles = new HashMap<>();

  /** Searches like {@link System#loadLibrary}, and returns null if no directory has the library. */
  @Nullable String findLibrary(String name) {
    return Stream.of("sun.boot.library.path", "java.library.path")
        .flatMap(property -> Stream.of(System.getProperty(property, "").split(File.pathSeparator)))
        .map(directory -> Path.of(directory, System.mapLibraryName(name)).toAbsolutePath())
        .filter(Files::isRegularFile)
        .findFirst()
        .map(file -> selectFile(file.toString()))
        .orElse(null);
  }

  /** Returns the file to load for {@code filename}, or that name if the JVM will refuse it. */
  synchronized String selectFile(String filename) {
    var file = new File(filename);
    if (!file.isAbsolute() || !file.isFile()) {
      return filename;
    }
    try {
      Path original = file.toPath().toRealPath();
      Path selected = selectedFiles.get(original);
      if (selected == null) {
        selected = BOUND_FILES.add(original) ? original : copyFile(original);
        selectedFiles.put(original, selected);
      }
      return selected.toString();
    } catch (IOException exception) {
      throw new UnsatisfiedLinkError("cannot copy library=" + filename + ": " + exception);
    }
  }

  private Path copyFile(Path original) throws IOException {
    File copy = Files.createTempFile("weir-", "-" + original.getFileName()).toFile();
    copy.deleteOnExit();
    CLEANER.register(this, copy::delete);
    try (var output = Files.newOutputStream(copy.toPath())) {
      Files.copy(original, output);
    }
    return copy.toPath();
  }
}
