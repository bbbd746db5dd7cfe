package gridcheck.kafka;

/**
 * The share of one of {@code count} processes: every partition or key with remainder {@code index}.
 */
public record Part(int index, int count) {
  public static final Part ALL = new Part(0, 1);

  public Part {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("part=" + index + " is outside [0, " + count + ")");
    }
  }

  public boolean containsIndex(long otherIndex) {
    return otherIndex % count == index;
  }
}
