package io.weir.runtime.worker;

import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Registers and deregisters the JDBC drivers of one JAR, since a registered driver keeps all of its
 * classes loaded. DriverManager shows a driver only to the classes that can see it, so the JAR's
 * class loader defines its own copy of this class.
 */
public final class JarDrivers implements Consumer<Boolean> {
  private List<Driver> deregistered = List.of();

  @Override
  public void accept(Boolean isRegistered) {
    try {
      if (isRegistered) {
        for (Driver driver : deregistered) {
          DriverManager.registerDriver(driver);
        }
      } else {
        // A listing initializes the JAR's copy of each registered class, which then registers too.
        var _ = DriverManager.drivers();
        deregistered =
            DriverManager.drivers()
                .filter(
                    driver ->
                        getClass().getClassLoader().equals(driver.getClass().getClassLoader()))
                .toList();
        for (Driver driver : deregistered) {
          DriverManager.deregisterDriver(driver);
        }
      }
    } catch (SQLException exception) {
      throw new IllegalStateException("cannot change the JDBC drivers of a job's JAR", exception);
    }
  }
}
