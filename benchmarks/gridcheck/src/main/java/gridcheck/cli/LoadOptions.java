package gridcheck.cli;

import gridcheck.job.JobParameters;
import gridcheck.job.Topic;
import gridcheck.load.WriterSettings;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import gridcheck.workload.measured.MeasuredLoad;
import java.io.File;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that describe a load. */
final class LoadOptions {
  private static final int REPORT_INTERVAL_SECONDS = 4;

  @Option(names = "--rate", required = true, description = "Readings per second of log time.")
  private Long rate;

  @Option(names = "--meters", description = "Number of meters. Default: 4 x rate.")
  private Integer meterCount;

  @Option(names = "--feeders", description = "Number of feeders.")
  private int feederCount = 4000;

  @Option(names = "--partitions", description = "Partitions of readings.")
  private int readingPartitionCount = Topic.READINGS.getPartitionCount();

  @Option(names = "--seed", description = "Random seed.")
  private long seed = 1;

  @Option(
      names = "--workload",
      description = "Name of a class that implements gridcheck.workload.Workload.")
  private String workloadClassName = MeasuredLoad.class.getName();

  @Option(
      names = "--workload-classpath",
      description = "Extra directories and jar files for --workload.")
  private String workloadClasspath;

  @Option(names = "--threads", description = "Writer threads for readings. Default: at most 8.")
  private Integer threadCount;

  @Option(names = "--readings-heartbeat-ms", description = "Longest gap in a readings partition.")
  private long readingsHeartbeatMs = 100;

  @Option(
      names = "--feeder-heartbeat-ms",
      description = "Longest gap in a feeder-events partition.")
  private long feederHeartbeatMs = 20;

  @Option(names = "--no-close", description = "Omit the final heartbeats that close all windows.")
  private boolean noClose;

  long getRate() {
    return rate;
  }

  WorkloadContext createContext(JobParameters job, long startMs, long readingCount) {
    int meters = meterCount != null ? meterCount : Math.toIntExact(rate * REPORT_INTERVAL_SECONDS);
    return new WorkloadContext(
        job, seed, startMs, readingCount, rate, meters, feederCount, readingPartitionCount);
  }

  WriterSettings createSettings(boolean paced, long defaultThreadCount, int lingerMs) {
    int threads = threadCount != null ? threadCount : Math.clamp(defaultThreadCount, 1, 8);
    return new WriterSettings(
        paced, threads, lingerMs, readingsHeartbeatMs, feederHeartbeatMs, !noClose);
  }

  Workload loadWorkload() throws ReflectiveOperationException, MalformedURLException {
    List<URL> urls = new ArrayList<>();
    if (workloadClasspath != null) {
      for (String entry : workloadClasspath.split(File.pathSeparator, -1)) {
        urls.add(Path.of(entry).toUri().toURL());
      }
    }
    ClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), Workload.class.getClassLoader());
    return loader
        .loadClass(workloadClassName)
        .asSubclass(Workload.class)
        .getConstructor()
        .newInstance();
  }
}
