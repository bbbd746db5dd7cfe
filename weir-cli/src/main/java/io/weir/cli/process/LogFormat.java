package io.weir.cli.process;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.weir.http.JsonFormat;
import io.weir.protocol.job.SecretMask;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.logging.ConsoleHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.regex.Pattern;

/** Formats a process's log as text or JSON lines, with credentials in URLs and settings masked. */
public final class LogFormat extends Formatter {
  private static final Map<String, Level> LEVELS =
      Map.of("error", Level.SEVERE, "warn", Level.WARNING, "info", Level.INFO, "debug", Level.FINE);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);
  private static final Pattern FIELD =
      Pattern.compile("\\b([A-Za-z]{1,40}+)=([^\\s,;:]++(?::[^\\s,;:]++){0,8})");

  /** The log manager forgets the level of a logger that nothing references. */
  private static final List<Logger> OWN_AND_LIBRARY_LOGGERS =
      List.of(
          Logger.getLogger("io.weir"),
          Logger.getLogger("org.apache.kafka"),
          Logger.getLogger("org.apache.ratis"),
          Logger.getLogger("org.postgresql"));

  private final SecretMask mask = new SecretMask(Map.of());
  private final boolean json;

  LogFormat(boolean json) {
    this.json = json;
  }

  /** Logs to standard error as WEIR_LOG_FORMAT and WEIR_LOG_LEVEL say. */
  public static void configureLogging() {
    String format = readChoice("WEIR_LOG_FORMAT", List.of("text", "json"));
    String level = readChoice("WEIR_LOG_LEVEL", List.of("info", "debug", "warn", "error"));
    LogManager.getLogManager().reset();
    var handler = new ConsoleHandler();
    handler.setLevel(Level.ALL);
    handler.setFormatter(new LogFormat(format.equals("json")));
    Logger.getLogger("").addHandler(handler);
    OWN_AND_LIBRARY_LOGGERS.forEach(logger -> logger.setLevel(Level.SEVERE));
    OWN_AND_LIBRARY_LOGGERS.getFirst().setLevel(LEVELS.get(level));
  }

  @Override
  public String format(LogRecord record) {
    String time = TIME_FORMAT.format(record.getInstant());
    String level = getLevelName(record.getLevel());
    String logger = Objects.requireNonNullElse(record.getLoggerName(), "");
    String thread = Thread.currentThread().getName();
    String message = mask.maskText(String.valueOf(formatMessage(record)));
    String stackTrace = mask.maskText(formatStackTrace(record));
    if (!json) {
      return "%s [%s] %s %s - %s\n%s"
          .formatted(
              time,
              thread,
              level.toUpperCase(Locale.ROOT),
              logger.substring(logger.lastIndexOf('.') + 1),
              message,
              stackTrace);
    }
    ObjectNode line = JsonFormat.MAPPER.createObjectNode();
    line.put("time", time).put("level", level).put("logger", logger).put("thread", thread);
    ObjectNode fields = line.put("message", message).putObject("fields");
    FIELD
        .matcher(message)
        .results()
        .forEach(field -> fields.putIfAbsent(field.group(1), fields.textNode(field.group(2))));
    return (stackTrace.isEmpty() ? line : line.put("stack_trace", stackTrace)) + "\n";
  }

  private static String getLevelName(Level level) {
    return LEVELS.entrySet().stream()
        .filter(entry -> entry.getValue().equals(level))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse("debug");
  }

  private static String formatStackTrace(LogRecord record) {
    var text = new StringWriter();
    if (record.getThrown() != null) {
      record.getThrown().printStackTrace(new PrintWriter(text));
    }
    return text.toString();
  }

  /** The first of {@code choices} is the default. */
  private static String readChoice(String variable, List<String> choices) {
    String value = System.getenv().getOrDefault(variable, "").toLowerCase(Locale.ROOT);
    if (!value.isEmpty() && !choices.contains(value)) {
      throw new IllegalArgumentException(variable + "=" + value + " is not one of " + choices);
    }
    return value.isEmpty() ? choices.getFirst() : value;
  }
}
