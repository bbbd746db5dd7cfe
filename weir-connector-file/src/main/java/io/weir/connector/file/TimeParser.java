package io.weir.connector.file;

import io.weir.api.io.MalformedRecordException;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts text to an instant. It refuses the times that {@code java.time} would adjust. */
record TimeParser(DateTimeFormatter formatter) {
  static final TimeParser ISO =
      new TimeParser(
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern("[uuuu-M-d][uuuu/M/d]")
              .optionalStart()
              .appendPattern("['T'][' ']")
              .appendPattern("H:mm[:ss")
              .optionalStart()
              .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
              .optionalEnd()
              .optionalEnd()
              .appendPattern("[' '][XXX][XX][X]['UTC']")
              .toFormatter(Locale.ROOT)
              .withResolverStyle(ResolverStyle.STRICT));

  private static final List<ChronoField> TIME_FIELDS =
      Stream.of(ChronoField.values()).filter(ChronoField::isTimeBased).toList();

  private static final List<DateTimeFormatter> ZONE_NAME_FORMATS =
      List.of(DateTimeFormatter.ofPattern("z"), DateTimeFormatter.ofPattern("zzzz"));

  /** Returns null if {@code text} does not have the format. */
  @Nullable Instant parseTime(String text) throws MalformedRecordException {
    try {
      TemporalAccessor fields = formatter.parse(text);
      if (!fields.isSupported(ChronoField.EPOCH_DAY)) {
        // ISO_INSTANT yields no date and no time of day.
        return Instant.from(fields);
      }
      LocalDateTime time = resolveDate(text, fields).atTime(resolveTimeOfDay(fields));
      return time.toInstant(resolveOffset(text, fields, time));
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** The default resolver style replaces February 30 with the last day of the month. */
  private LocalDate resolveDate(String text, TemporalAccessor fields)
      throws MalformedRecordException {
    LocalDate date = LocalDate.from(fields);
    LocalDate writtenDate = date.minus(fields.query(DateTimeFormatter.parsedExcessDays()));
    if (formatter.getResolverStyle() == ResolverStyle.SMART
        && writtenDate.getDayOfMonth() == writtenDate.lengthOfMonth()) {
      TemporalAccessor written = formatter.parseUnresolved(text, new ParsePosition(0));
      if (written.isSupported(ChronoField.DAY_OF_MONTH)
          && written.getLong(ChronoField.DAY_OF_MONTH) > writtenDate.lengthOfMonth()) {
        throw new MalformedRecordException("has a day that its month does not have");
      }
    }
    return date;
  }

  private static LocalTime resolveTimeOfDay(TemporalAccessor fields)
      throws MalformedRecordException {
    LocalTime timeOfDay = fields.query(TemporalQueries.localTime());
    if (timeOfDay == null && TIME_FIELDS.stream().anyMatch(fields::isSupported)) {
      throw new MalformedRecordException(
          "has no hour of the day: use HH, or hh with AM or PM, in withTimeFormat");
    }
    return Objects.requireNonNullElse(timeOfDay, LocalTime.MIDNIGHT);
  }

  private ZoneOffset resolveOffset(String text, TemporalAccessor fields, LocalDateTime time)
      throws MalformedRecordException {
    ZoneOffset offset = fields.query(TemporalQueries.offset());
    ZoneId zone = fields.query(TemporalQueries.zone());
    if (offset != null || zone == null) {
      return Objects.requireNonNullElse(offset, ZoneOffset.UTC);
    }
    boolean parsedZone =
        !zone.equals(formatter.getZone())
            || formatter.parseUnresolved(text, new ParsePosition(0)).query(TemporalQueries.zoneId())
                != null;
    // A day starts at its first instant, also where midnight is skipped or repeated.
    List<ZoneOffset> validOffsets =
        fields.isSupported(ChronoField.HOUR_OF_DAY)
            ? zone.getRules().getValidOffsets(time)
            : List.of(zone.getRules().getOffset(time));
    List<ZoneOffset> offsets =
        validOffsets.stream()
            .filter(
                valid ->
                    !parsedZone
                        || matchesZoneName(text, ZonedDateTime.ofInstant(time, valid, zone)))
            .toList();
    if (offsets.size() != 1) {
      String cause =
          validOffsets.isEmpty()
              ? "is skipped by a clock change"
              : offsets.isEmpty()
                  ? "has a zone name that does not apply at that time"
                  : "is repeated by a clock change";
      throw new MalformedRecordException(
          cause + " in zone=" + zone + ": write an offset such as +01:00");
    }
    return offsets.getFirst();
  }

  /**
   * Returns true if {@code text} names the zone of {@code time} as it is called at that instant.
   * The formatter reads a name as a region, so it takes {@code CET} in July for daylight saving
   * time, and a name that its locale lacks for an unrelated region.
   */
  private boolean matchesZoneName(String text, ZonedDateTime time) {
    String zoneId = time.getZone().getId();
    return (time.getZone().getRules().isFixedOffset() && !zoneId.contains("/"))
        || containsIgnoringCase(text, zoneId)
        || containsZoneName(text, time, formatter.getLocale())
        || containsZoneName(text, time, Locale.US)
        // The format has generic names, such as ET.
        || !containsZoneName(formatter.withZone(null).format(time), time, formatter.getLocale());
  }

  private static boolean containsZoneName(String text, ZonedDateTime time, Locale locale) {
    return ZONE_NAME_FORMATS.stream()
        .anyMatch(format -> containsIgnoringCase(text, format.withLocale(locale).format(time)));
  }

  private static boolean containsIgnoringCase(String text, String part) {
    return text.toLowerCase(Locale.ROOT).contains(part.toLowerCase(Locale.ROOT));
  }
}
