package org.muster;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.muster.ingest.progress.Admission;
import org.muster.protocol.overlay.FailureDetector;
import org.muster.protocol.overlay.Links;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.erasures.RecentErasures;

/** The rules on dependencies that the Maven modules cannot express. */
class ArchitectureTest {

  private static final String[] PROTOCOL = packages("protocol");

  private static final JavaClasses CODE =
      CompiledCode.importer()
          .withImportOption(
              location -> !location.contains("/test-classes/") && !location.contains("-tests.jar"))
          .importPackages("org.muster");

  @Test
  void noPackagesFormACycle() {
    slices().matching("org.muster.(**)").should().beFreeOfCycles().check(CODE);
  }

  @Test
  void theProtocolMeetsTheWorldOnlyThroughItsSeams() {
    forbid(
        PROTOCOL,
        "io.netty..",
        "java.net..",
        "java.nio.file..",
        "java.sql..",
        "org.muster.runtime..");
  }

  @Test
  void rolesAndAnswersReachOtherPeersOnlyThroughTheHashTable() {
    noClasses()
        .that()
        .resideInAnyPackage(
            packages("protocol.query protocol.health protocol.scheduling protocol.answers"))
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "it makes or serves a call",
                call ->
                    call.getTarget()
                        .getFullName()
                        .matches(".*\\.overlay\\.Calls\\.(call|open|serve)\\(.*")))
        .check(CODE);
  }

  @Test
  void rolesAskOnlyPeerHealthHowOtherPeersAre() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("protocol.query"))
        .should()
        .accessClassesThat()
        .belongToAnyOf(FailureDetector.class)
        .orShould()
        .callMethod(Links.class, "isStarved", String.class)
        .check(CODE);
  }

  @Test
  void theProtocolCanBeReplayedFromASeed() {
    String unrepeatable =
        "java\\.lang\\.(System\\.(currentTimeMillis|nanoTime)|Math\\.random|Thread\\.\\S+)\\(.*"
            + "|java\\.time\\.\\w+\\.now\\(.*"
            + "|java\\.util\\.(UUID\\.randomUUID|Random\\.<init>)\\(\\)"
            + "|java\\.security\\.SecureRandom\\..*"
            + "|java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors|CompletableFuture)\\..*";
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL)
        .should()
        .callCodeUnitWhere(
            DescribedPredicate.<JavaCodeUnitAccess<?>>describe(
                "it reads a clock, draws a number or starts a thread",
                call -> call.getTarget().getFullName().matches(unrepeatable)))
        .check(CODE);
  }

  @Test
  void theReferenceSharesNoCodeWithWhatItChecks() {
    forbid(
        packages("lab.reference"),
        packages("sql engine protocol.query protocol.health protocol.scheduling"));
  }

  @Test
  void nothingWaitsForAChildByItsNumberWhichMayBeAStrangersByThen() {
    noClasses().should().callMethod(Process.class, "onExit").check(CODE);
  }

  @Test
  void onlyTheHeapsAccountsAskHowLargeItIs() {
    noClasses()
        .that()
        .resideOutsideOfPackages("org.muster.core.memory..", "org.muster.lab..")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(CODE);
  }

  @Test
  void onlyOneStepOfIngestConsultsErasures() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.muster.store..")
        .and()
        .doNotBelongToAnyOf(Admission.class)
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ErasedRows.class, RecentErasures.class)
        .check(CODE);
  }

  private static void forbid(String[] users, String... used) {
    noClasses()
        .that()
        .resideInAnyPackage(users)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(used)
        .check(CODE);
  }

  private static String[] packages(String names) {
    return Arrays.stream(names.split(" "))
        .map(name -> "org.muster." + name + "..")
        .toArray(String[]::new);
  }
}
