package org.muster.lab.simulation.scenarios;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.lab.simulation.scenarios.DeliberateBugs.Bug;
import org.muster.lab.simulation.scenarios.DeliberateBugs.Edit;
import org.muster.lab.simulation.scenarios.InterceptedCall.Replacement;

/**
 * Shows that the checkers can fail: each bug is planted in a copy of the code, and must be caught.
 */
class DeliberateBugsTest {
  private static final int MOST_SEEDS = 1_000;
  private static final int MOST_HOSTILE_SEEDS = 100;
  private static Mutant mutant;

  @BeforeAll
  static void rewriteTheCalls() throws IOException {
    mutant =
        new Mutant(DeliberateBugs.all().stream().flatMap(DeliberateBugsTest::callsOf).toList());
  }

  @ParameterizedTest
  @MethodSource("org.muster.lab.simulation.scenarios.DeliberateBugs#missingDefences")
  @Execution(CONCURRENT)
  void isExploited(Bug bug) throws Exception {
    isCaught(bug);
  }

  @ParameterizedTest
  @MethodSource("org.muster.lab.simulation.scenarios.DeliberateBugs#bugs")
  @Execution(CONCURRENT)
  @SuppressWarnings("unchecked")
  void isCaught(Bug bug) throws Exception {
    assertThat(callsOf(bug))
        .as("If these methods have changed, plant the bug anew")
        .isSubsetOf(mutant.found());
    var search =
        (UnaryOperator<String>)
            mutant.loadClass(FirstFailure.class.getName()).getConstructor().newInstance();
    String failure = search.apply(bug.name());
    System.out.println(bug + "\n  " + failure);
    assertThat(failure).containsPattern("^(" + bug.caughtBy() + ")").contains("Replay: ");
  }

  /** Otherwise the rewriting itself could be what the checkers catch. */
  @Test
  void nothingFailsWithoutABug() throws Exception {
    ((Runnable) mutant.loadClass(NoBug.class.getName()).getConstructor().newInstance()).run();
  }

  private static Stream<Mutant.Calls> callsOf(Bug bug) {
    return bug.edits().stream().map(Edit::calls);
  }

  /** Runs a seed inside the mutant's class loader, with no call replaced. */
  public static final class NoBug implements Runnable {
    @Override
    public void run() {
      var _ =
          InterceptedCall.replacing(
              Map.of(), () -> Scenario.HOSTILE_MEMBER.run(Setup.of(1), _ -> {}));
    }
  }

  /**
   * Plants the named bug, and finds the first seed that fails. It runs inside the mutant's class
   * loader, so its interface uses only the JDK's types.
   */
  public static final class FirstFailure implements UnaryOperator<String> {
    @Override
    public String apply(String name) {
      Bug bug =
          DeliberateBugs.all().stream()
              .filter(each -> each.name().equals(name))
              .collect(onlyElement());
      Map<String, Replacement> replacements =
          bug.edits().stream().collect(toMap(edit -> edit.calls().toString(), Edit::replacement));
      return InterceptedCall.replacing(replacements, () -> search(bug.scenario()));
    }

    private static String search(Scenario scenario) {
      try {
        switch (scenario) {
          case CORNER -> scenario.run(Setup.of(1).withSites(24).withSeconds(8), _ -> {});
          case SLOWEST_SITE, VICTIM -> scenario.run(Setup.of(1), _ -> {});
          case DURABILITY -> scenario.run(Setup.of(1).withSites(20), _ -> {});
          case JOIN_KEY_SKEW -> scenario.run(Setup.of(1).withSites(200), _ -> {});
          case LOST_WITNESSES, LOST_REPLICAS -> scenario.run(Setup.of(1), _ -> {});
          default -> {
            int seeds = scenario == Scenario.HOSTILE_MEMBER ? MOST_HOSTILE_SEEDS : MOST_SEEDS;
            for (int seed = 1; seed <= seeds; seed++) {
              scenario.run(Setup.of(seed), _ -> {});
            }
          }
        }
        return "nothing failed";
      } catch (Scenario.Failure failure) {
        return String.valueOf(failure.getMessage());
      }
    }
  }
}
