package io.weir.project;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each module, and each package of the coordinator, may use only those listed beside it, all of
 * which are in earlier rows.
 */
class ModuleDependencyTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.weir");

  @ParameterizedTest
  @CsvSource({
    "api, ''",
    "codec, api",
    "store, api",
    "connector.file, api codec",
    "connector.kafka, api codec",
    "connector.postgres, api codec",
    "format.registry, api codec",
    "format.avro, api codec format.registry",
    "format.protobuf, api format.registry",
    "examples.energy, api codec connector",
    "examples.grid, api codec connector format",
    "examples.outages, api codec connector",
    "examples.scoring, api codec connector",
    "protocol, api codec",
    "network, api codec protocol",
    "state, api codec protocol",
    "runtime, api codec protocol state",
    "coordinator, api codec protocol state",
    "http, api store protocol network state coordinator",
    "testing, api codec store protocol state runtime",
    "cli, api codec store protocol network state runtime coordinator http",
  })
  void usesOnlyLowerModules(String module, String dependencies) {
    checkDependencies("io.weir.", module, dependencies);
  }

  @ParameterizedTest
  @CsvSource({
    "state, ''",
    "raft, state",
    "membership, state raft",
    "period, state",
    "health, state period",
    "handover, state health",
    "placement, state health",
    "planning, state period health placement",
    "commit, state period health",
    "adoption, state membership period commit",
    "region, state period health placement planning commit",
    "job, state period health planning commit region",
    "update, state period health planning region job",
    "savepoint, state period planning commit region job update",
    "leader, state period health handover placement planning commit adoption region job update savepoint",
  })
  void usesOnlyLowerCoordinatorPackages(String packageName, String dependencies) {
    checkDependencies("io.weir.coordinator.", packageName, dependencies);
  }

  /**
   * Omits the API, whose package names are public, and the class that the CLI launches nodes with.
   */
  @Test
  void hasNoPackageCycle() {
    slices()
        .matching("io.weir.(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(not(resideInAnyPackage("io.weir.api..", "io.weir.cli"))));
  }

  private static void checkDependencies(String prefix, String name, String dependencies) {
    String[] allowedPackages =
        Arrays.stream((name + " " + dependencies).strip().split(" ", -1))
            .map(allowed -> prefix + allowed + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(allowedPackages[0])
        .should()
        .dependOnClassesThat(
            resideInAPackage(prefix + ".").and(not(resideInAnyPackage(allowedPackages))))
        .check(CLASSES);
  }
}
