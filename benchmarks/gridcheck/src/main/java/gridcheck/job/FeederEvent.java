package gridcheck.job;

import gridcheck.json.JsonObject;
import gridcheck.json.MalformedValueException;

/** A well-formed value of the {@code feeder-events} topic. */
public record FeederEvent(String feeder, boolean closed, int nominalMv) {
  public static FeederEvent parseValue(byte[] value) throws MalformedValueException {
    JsonObject object = JsonObject.parseValue(value);
    String state = object.getString("state");
    if (!state.equals("closed") && !state.equals("open")) {
      throw new MalformedValueException("state=" + state + " is neither closed nor open");
    }
    return new FeederEvent(
        object.getId("feeder"),
        state.equals("closed"),
        (int) object.getInteger("nominal_mv", 1, Integer.MAX_VALUE));
  }

  /** Step 3. Returns null if a reading with {@code voltageMv} raises no alert. */
  public String getAlertKind(long voltageMv) {
    if (closed) {
      return 10 * Math.abs(voltageMv - nominalMv) > nominalMv ? "voltage" : null;
    }
    return 2 * voltageMv > nominalMv ? "backfeed" : null;
  }
}
