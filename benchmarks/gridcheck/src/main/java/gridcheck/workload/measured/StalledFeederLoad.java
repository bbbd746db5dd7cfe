package gridcheck.workload.measured;

/** A {@link LaggingFeederLoad} whose silence lasts 7 s, like the failover of a broker. */
public final class StalledFeederLoad extends LaggingFeederLoad {
  public StalledFeederLoad() {
    super(7000);
  }
}
