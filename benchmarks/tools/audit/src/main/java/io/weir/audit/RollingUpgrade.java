package io.weir.audit;

import static io.weir.audit.LocalProcesses.COORDINATORS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * The steps of docs/operations/upgrade.md without spare workers: to the build of
 * tests/build-next-release, back, and to that build for good.
 */
final class RollingUpgrade {
  /** After each step, the cluster must survive the same faults as before. */
  record Step(String name, Function<LocalProcesses, Operations.Command> createCommand) {}

  private RollingUpgrade() {}

  static List<Step> buildSteps(LocalProcesses.Settings settings) throws IOException {
    Path next = settings.directory().resolve("next-release");
    buildRelease(settings.root().resolve("tests/build-next-release"), next);
    Path current = settings.getCurrentRelease();
    List<String> workerIds = settings.listWorkerIds();
    List<String> firstIds = workerIds.subList(0, workerIds.size() / 2);
    List<String> lastIds = workerIds.subList(firstIds.size(), workerIds.size());
    return List.of(
        createRestart(COORDINATORS, next),
        createRestart(firstIds, next),
        createRestart(lastIds, next),
        createRestart(COORDINATORS, current),
        createRestart(workerIds, current),
        createRestart(COORDINATORS, next),
        createRestart(workerIds, next),
        new Step("finalize", processes -> () -> processes.runWeir("cluster", "finalize")));
  }

  private static Step createRestart(List<String> ids, Path release) {
    return new Step(
        "ids=" + ids + " release=" + release,
        processes ->
            () -> {
              for (String id : ids) {
                processes.restartNode(id, release);
              }
            });
  }

  private static void buildRelease(Path script, Path directory) throws IOException {
    var builder = new ProcessBuilder(script.toString(), directory.toString()).inheritIO();
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    int exitCode = builder.start().onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(script + " returned exitCode=" + exitCode);
    }
  }
}
