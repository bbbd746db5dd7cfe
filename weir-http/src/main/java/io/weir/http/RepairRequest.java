package io.weir.http;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.Repair;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * The body of a repair request.
 *
 * @param offset a number, {@code earliest}, {@code latest} or {@code skip-removed}
 * @param time an ISO 8601 instant
 */
public record RepairRequest(
    @Nullable String action,
    @Nullable String operator,
    @Nullable Integer partition,
    @Nullable String offset,
    @Nullable String time) {
  Repair parseRepair() {
    if (action == null || operator == null) {
      throw new RefusalException("a repair needs an action and an operator");
    }
    try {
      return new Repair(
          0,
          Repair.Action.parseName(action),
          operator,
          partition,
          offset == null ? null : parseOffset(offset),
          time == null ? null : parseTime(time));
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(String.valueOf(exception.getMessage()));
    }
  }

  private static long parseOffset(String text) {
    return switch (text) {
      case "earliest" -> Repair.EARLIEST_OFFSET;
      case "latest" -> Repair.LATEST_OFFSET;
      case "skip-removed" -> Repair.SKIP_REMOVED_OFFSET;
      case String digits when digits.matches("[0-9]{1,18}") -> Long.parseLong(digits);
      default ->
          throw new IllegalArgumentException(
              "offset=\""
                  + text
                  + "\" is not earliest, latest, skip-removed or a number of up to 18 digits");
    };
  }

  private static long parseTime(String text) {
    try {
      return Instant.parse(text).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException exception) {
      throw new IllegalArgumentException(
          "time=\"" + text + "\" is not an instant such as 2027-01-31T12:00:00Z", exception);
    }
  }
}
