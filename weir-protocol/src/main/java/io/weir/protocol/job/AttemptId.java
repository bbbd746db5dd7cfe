package io.weir.protocol.job;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An attempt of the region with this {@link JobSpec#id}. A thread's name ends with the attempt that
 * it works for, since the JVM's error file has nothing else that identifies a job.
 */
public record AttemptId(String jobId, int attempt) {
  private static final String SEPARATOR = " job=";
  private static final Pattern SUFFIX = Pattern.compile(SEPARATOR + "(.+) attempt=([0-9]{1,9})$");

  /** Returns null if {@code threadName} has no suffix. */
  public static @Nullable AttemptId parseThreadName(String threadName) {
    Matcher suffix = SUFFIX.matcher(threadName);
    return suffix.find() ? new AttemptId(suffix.group(1), Integer.parseInt(suffix.group(2))) : null;
  }

  public static String removeThreadNameSuffix(String threadName) {
    int index = threadName.indexOf(SEPARATOR);
    return index < 0 ? threadName : threadName.substring(0, index);
  }

  public String formatThreadNameSuffix() {
    return SEPARATOR + jobId + " attempt=" + attempt;
  }
}
