package io.weir.runtime.plan;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Base64;
import java.util.List;

/**
 * Stores the rules of a calendar window's zone in the plan, in the JDK's specified serial form, so
 * that all tasks compute the same bounds. See journal/calendar-windows.md.
 */
final class PlannedZoneRules {
  private static final ObjectInputFilter CLASS_FILTER =
      ObjectInputFilter.Config.createFilter("java.time.zone.*;!*");

  private PlannedZoneRules() {}

  /** Returns an entry with the rules that this JVM has for {@code zone}. */
  static JobPlan.StateSchema createEntry(ZoneId zone) {
    var bytes = new ByteArrayOutputStream();
    try (var output = new ObjectOutputStream(bytes)) {
      output.writeObject(zone.getRules());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Retention.createEntry(
        Retention.ZONE_RULES, List.of(Base64.getEncoder().encodeToString(bytes.toByteArray())));
  }

  @SuppressWarnings("BanSerializableRead")
  static ZoneRules readRules(JobPlan.Vertex vertex) {
    String encoded = requireNonNull(Retention.findValues(vertex, Retention.ZONE_RULES)).getFirst();
    try (var input =
        new ObjectInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(encoded)))) {
      input.setObjectInputFilter(CLASS_FILTER);
      return (ZoneRules) input.readObject();
    } catch (IOException | ClassNotFoundException exception) {
      throw new IllegalStateException(
          "cannot read the zone rules of operator " + vertex.id(), exception);
    }
  }
}
