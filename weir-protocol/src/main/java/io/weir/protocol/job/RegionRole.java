package io.weir.protocol.job;

import io.weir.api.graph.RegionDeclaration;
import java.util.List;

/**
 * The part of a job that one {@link JobSpec} runs. Each region is deployed like a job of its own.
 *
 * @param sharedSourceIds the sources that another region reads too
 */
public record RegionRole(String name, List<String> sharedSourceIds) {
  /** The region of a job that declares none. */
  public static final RegionRole MAIN = new RegionRole(RegionDeclaration.MAIN, List.of());

  /** The whole graph, whatever regions it declares. */
  public static final RegionRole UNDIVIDED = new RegionRole("", List.of());

  /** Returns true for a region that the job has declared by name. */
  public boolean isDeclared() {
    return !name.equals(MAIN.name) && !name.equals(UNDIVIDED.name);
  }

  /** Returns the name of a declared region, or else "". */
  public String getDeclaredName() {
    return isDeclared() ? name : "";
  }

  /** Returns {@code prefix}, followed by the name of a declared region. */
  public String qualifyName(String prefix) {
    return isDeclared() ? prefix + "." + name : prefix;
  }
}
