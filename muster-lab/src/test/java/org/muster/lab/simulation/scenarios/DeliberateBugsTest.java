package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.lab.simulation.scenarios.Mutant.Edit;

/**
 * Shows that the checkers can fail: each bug is planted in a copy of the code, and must be caught.
 */
class DeliberateBugsTest {
  private static final int MOST_SEEDS = 1_000;
  private static final int MOST_HOSTILE_SEEDS = 100;
  private static final String INSPECTOR = "verification/AnswerInspector.java";

  /**
   * @param caughtBy a pattern for the name of the checker that fails first
   */
  record Bug(String name, Scenario scenario, String caughtBy, List<Edit> edits) {
    static Bug of(String name, String caughtBy, String file, String before, String after) {
      return new Bug(name, Scenario.MIXED, caughtBy, List.of(new Edit(file, before, after)));
    }

    Bug and(String file, String before, String after) {
      Stream<Edit> all = Stream.concat(edits.stream(), Stream.of(new Edit(file, before, after)));
      return new Bug(name, scenario, caughtBy, all.toList());
    }

    /** The signed chain of steps would stop most wrong answers before a checker could see them. */
    Bug unchained() {
      return and(
              "dataflow/root/RoundTracker.java",
              "!hasReadWhatWasWritten(step.get(), byStage, dismissal)",
              "false")
          .and("verification/ManifestRules.java", "rules.checkChain();", "");
    }

    Bug under(Scenario other) {
      return new Bug(name, other, caughtBy, edits);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static List<Bug> bugs() {
    return List.of(
        Bug.of(
                "a flooded site is a giant however fast its link is",
                "victim",
                "membership/GiantCheck.java",
                "self.linkMegabits()",
                "20")
            .under(Scenario.VICTIM),
        Bug.of(
                "a site is recovering as soon as one witness has lost its disk",
                "progress",
                "recovery/WitnessInquiry.java",
                "witnesses().haveWriteQuorum(forgetful::contains)",
                "isForgottenByAWitness()")
            .under(Scenario.LOST_WITNESSES),
        Bug.of(
                "a wiped site waits for one replica more than it needs",
                "progress",
                "answers/Placement.java",
                "sites - safeCopies() + 1",
                "sites - safeCopies() + 2")
            .under(Scenario.LOST_REPLICAS),
        Bug.of(
                "a seal is offered twice, and there is no disjointness check",
                "counted once",
                "dataflow/root/Root.java",
                "groups.add(new GroupTracker(rootContext, Groups.of(query.getCellBits(), cell)));",
                "groups.add(new GroupTracker(rootContext, Groups.of(query.getCellBits(), cell)));"
                    .repeat(2))
            .and("dataflow/root/Root.java", "== choice.manifest().getCoveredCount()", "> 0")
            .and("dataflow/root/Choice.java", "covered.containsKey(site.getSite())))", "false))")
            .and("verification/ManifestRules.java", "rules.checkSeals(cellBits);", ""),
        Bug.of(
            "an aggregator merges contributions twice",
            "counted once",
            "dataflow/aggregator/Aggregator.java",
            "submissions.add(new Submission(site.site(), site.kind(), site.region(), rows));",
            "submissions.add(new Submission(site.site(), site.kind(), site.region(), rows));"
                .repeat(2)),
        Bug.of(
            "a stale seal's rows are served for a later one",
            "counted once|exact over the manifest",
            "dataflow/aggregator/Aggregator.java",
            "merged.rows()",
            "seals.isEmpty() ? merged.rows() : store.get(context.self(), seals.getFirst().seal().getId())"),
        Bug.of(
            "each reducer's block comes from another execution",
            "exact over the manifest",
            "dataflow/aggregator/SealedRows.java",
            "blocks -> partitioned(layout, blocks)",
"""
first -> job.<List<Bundle>>compute(
    done -> job.context().engine().split(job.query(), merged, layout, done),
    second -> {
      List<Bundle> mixed = new java.util.ArrayList<>(second);
      mixed.set(0, first.getFirst());
      partitioned(layout, mixed);
    })
"""),
        Bug.of(
                "rounds share their stages' outputs",
                "counted once|exact over the manifest|site-\\d+ threw",
                "dataflow/wire/Topology.java",
                "SplitMix.at(round, stage)",
                "SplitMix.at(0, stage)")
            .unchained(),
        Bug.of(
                "a backup's two partitions are taken for one",
                "counted once|exact over the manifest|site-\\d+ threw",
                "dataflow/wire/Topology.java",
                "SplitMix.at(round, stage), partition)",
                "SplitMix.at(round, stage), 0)")
            .unchained(),
        Bug.of(
                "a late seal is in the manifest, but not in the round",
                "counted once",
                "dataflow/root/Choice.java",
                ".getSealsList().forEach(seal -> sources",
                ".getSealsList().stream().limit(1).forEach(seal -> sources")
            .unchained(),
        Bug.of(
            "a cell that is cut off is left out of the members",
            "complete manifest|refused below coverage",
            "dataflow/root/Choice.java",
            "if (!covered.containsKey(member.site()))",
            "if (false)"),
        Bug.of(
                "required sites are ignored",
                "refused below coverage",
                "dataflow/root/Choice.java",
                "new ArrayList<>(terms.getRequireSitesList())",
                "new ArrayList<>()")
            .and(INSPECTOR, "!unmet.isEmpty()", "false"),
        Bug.of(
                "the ID is given after the first copy",
                "same answer forever",
                "answers/Placing.java",
                "receipts.size() >= placement.safeCopies()",
                "receipts.size() >= 1")
            .and("answers/Storing.java", ">= placement.safeCopies()", ">= 1"),
        Bug.of(
            "a replica acknowledges before its copy is synced",
            "same answer forever",
            "answers/ReplicaStore.java",
            "waiters.add(done);",
            "waiters.add(_ -> {}); done.accept(true);"),
        Bug.of(
            "a replica with a full disk acknowledges",
            "same answer forever",
            "answers/ReplicaStore.java",
            "waiter.accept(trouble.isEmpty())",
            "waiter.accept(true)"),
        Bug.of(
            "a lost request is never put again",
            "answers when it can|progress",
            "overlay/OutgoingCalls.java",
            "if (call != null && call.probed)",
            "if (false)"),
        Bug.of(
                "an aggregation is never forgotten",
                "progress",
                "dataflow/role/HeldRoles.java",
                "root.onAbandoned(job::cancel);",
                "")
            .and(
                "dataflow/role/HeldRoles.java",
                "job.own(context.loop().schedule(Timetable.longestWork(job.query()), job::cancel));",
                ""),
        Bug.of(
                "lost copies are not repaired",
                "progress",
                "answers/RepairFetcher.java",
                "wanted.addAll(shuffled);",
                "")
            .under(Scenario.DURABILITY),
        Bug.of(
                "hot keys are not spread",
                "join key skew",
                "dataflow/root/Layouts.java",
                "layouts.addHotKeys(exchange, layout);",
                "")
            .under(Scenario.JOIN_KEY_SKEW),
        Bug.of(
                "a site that has stepped down keeps its roles",
                "corner",
                "dht/Dht.java",
                "reputation.hasSteppedDown().test(site)",
                "false")
            .under(Scenario.CORNER),
        Bug.of(
                "a long queue does not wait for its slowest sites",
                "slowest site",
                "dataflow/aggregator/Aggregator.java",
                "job.hasReached(queuedUntil)",
                "true")
            .under(Scenario.SLOWEST_SITE),
        Bug.of(
                "only the measured rate counts",
                "slowest site",
                "dataflow/admission/Window.java",
                "credit * time",
                "0")
            .under(Scenario.SLOWEST_SITE));
  }

  /**
   * Lists changes that each remove one defence. Only a hostile member can show that it is missing.
   */
  static Stream<Bug> missingDefences() {
    return Stream.of(
            Bug.of(
                "a relayed frame's origin is believed",
                "hostile member",
                "overlay/Router.java",
                "!proofs.accepts(relay, relayed)",
                "false"),
            Bug.of(
                "a witness's note is believed",
                "hostile member",
                "recovery/OwnIncarnation.java",
                "Notes.isSignedBy(overlay, overlay.self(), note)",
                "true"),
            Bug.of(
                "the asking peer does not compare the answer with its question",
                "complete manifest|exact over the manifest",
                INSPECTOR,
                "!answers(answer, query)",
                "false"),
            Bug.of(
                "the asking peer does not check the terms",
                "complete manifest|refused below coverage",
                INSPECTOR,
                "!unmet.isEmpty()",
                "false"),
            Bug.of(
                "a manifest need not name the roster",
                "complete manifest",
                "verification/ManifestRules.java",
                "rules.checkNames(members);",
                ""),
            Bug.of(
                "a seal in an answer may cover any cell",
                "complete manifest",
                "verification/ManifestRules.java",
                "!Cells.areMates(site, seal.getSite(), cellBits)",
                "false"),
            Bug.of(
                "a root takes a seal for sites of any cell",
                "hostile member|complete manifest|site-\\d+ threw",
                "dataflow/root/GroupTracker.java",
                "Groups.contains(group, Member.idOf(site))",
                "true"),
            Bug.of(
                "a contribution's signature is not checked",
                "complete manifest",
                "dataflow/trust/Attestations.java",
                "!claim.isSigned(notary, overlay.keyOf(site), rows.getSignature())",
                "false"),
            Bug.of(
                "a site whose rows were rejected stays in the seal",
                "complete manifest",
                "dataflow/aggregator/Aggregator.java",
                "objection != null",
                "false"),
            Bug.of(
                "a site gives its rows to anyone who shows a signed query",
                "hostile member",
                "dataflow/trust/Appointments.java",
                "|| isFirstOwner(site, query)",
                "|| !site.equals(query.getAskingSite())"),
            Bug.of(
                    "an asker may appoint itself",
                    "hostile member",
                    "dataflow/trust/Appointments.java",
                    "members() < SMALLEST_ENFORCING_PACT",
                    "true")
                .and(
                    "dataflow/trust/Appointments.java",
                    "members() >= SMALLEST_ENFORCING_PACT",
                    "false"),
            Bug.of(
                "an aggregator pushes its rows wherever any caller says",
                "hostile member",
                "dataflow/trust/Appointments.java",
                "isSigned(asker, ROOT, content(signed, site), appointment.getByAsker())",
                "true"),
            Bug.of(
                    "nobody compares what a reducer read with what was written",
                    "exact over the manifest|counted once",
                    "dataflow/root/RoundTracker.java",
                    "!hasReadWhatWasWritten(step.get(), byStage, dismissal)",
                    "false")
                .and("verification/ManifestRules.java", "rules.checkChain();", ""),
            Bug.of(
                "one site's word fails a query",
                "exact over the manifest",
                "dataflow/trust/FailureReports.java",
                "reporters.size() >= ENOUGH",
                "true"),
            Bug.of(
                "one root's word ends a query",
                "exact over the manifest|hostile member",
                "dataflow/asking/Asking.java",
                "if (isBelieved(root, result))",
                "if (true)"),
            Bug.of(
                "the asker chooses its place in the queues",
                "hostile member",
                "dataflow/root/Roots.java",
                "Precedence.assign(admitted.get(), place)",
                "admitted.get()"))
        .map(bug -> bug.under(Scenario.HOSTILE_MEMBER));
  }

  @ParameterizedTest
  @MethodSource("missingDefences")
  @Execution(CONCURRENT)
  void isExploited(Bug bug, @TempDir Path folder) throws Exception {
    isCaught(bug, folder);
  }

  @ParameterizedTest
  @MethodSource("bugs")
  @Execution(CONCURRENT)
  @SuppressWarnings("unchecked")
  void isCaught(Bug bug, @TempDir Path folder) throws Exception {
    try (Mutant mutant = Mutant.compile(bug.edits(), folder)) {
      var search =
          (UnaryOperator<String>)
              mutant.loadClass(FirstFailure.class.getName()).getConstructor().newInstance();
      String failure = search.apply(bug.scenario().name());
      System.out.println(bug + "\n  " + failure);
      assertThat(failure).containsPattern("^(" + bug.caughtBy() + ")").contains("Replay: ");
    }
  }

  /**
   * Finds the first seed that fails. It runs inside the mutant's class loader, so its interface
   * uses only the JDK's types.
   */
  public static final class FirstFailure implements UnaryOperator<String> {
    @Override
    public String apply(String name) {
      Scenario scenario = Scenario.valueOf(name);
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
