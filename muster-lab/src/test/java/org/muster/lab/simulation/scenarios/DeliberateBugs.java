package org.muster.lab.simulation.scenarios;

import static org.muster.lab.simulation.scenarios.Mutant.Calls.ANYWHERE;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.MapMaker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Computed;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.scenarios.InterceptedCall.Replacement;
import org.muster.lab.simulation.scenarios.Mutant.Calls;
import org.muster.protocol.query.wire.Step;

/**
 * The bugs that {@link DeliberateBugsTest} plants. Each replaces some calls in the protocol, which
 * it names by class and method.
 */
final class DeliberateBugs {
  /** A bug. {@code caughtBy} is a pattern for the name of the checker that fails first. */
  record Bug(String name, Scenario scenario, String caughtBy, List<Edit> edits) {
    Bug under(Scenario other) {
      return new Bug(name, other, caughtBy, edits);
    }

    /** Also turns off the checks of steps, which would stop this bug before it showed. */
    Bug unchecked() {
      return uncheckedByAsker().and(give("CheckTracker", "isWanted", false));
    }

    /** Honest roots still have steps checked, but the asking peer no longer demands it. */
    Bug uncheckedByAsker() {
      return and(give(ANYWHERE, "Confirmations.bearOut", true))
          .and(give("AnswerInspector", "leadsToItsRows", true));
    }

    private Bug and(Edit more) {
      return new Bug(
          name, scenario, caughtBy, Stream.concat(edits.stream(), Stream.of(more)).toList());
    }

    @Override
    public String toString() {
      return name;
    }
  }

  /** See {@link Calls} for how the calls are named. */
  record Edit(Calls calls, Replacement replacement) {}

  /** The signed chain of steps would stop most wrong answers before a checker could see them. */
  private static final Edit ROOT_SKIPS_CHAIN = give("RoundTracker", "hasReadWhatWasWritten", true);

  private static final Edit ASKER_SKIPS_CHAIN = skip("ManifestRules", "checkChain");
  private static final Edit ASKER_SKIPS_TERMS = give("AnswerInspector", "unmetTerms", List.of());

  private DeliberateBugs() {}

  static List<Bug> all() {
    return Stream.concat(bugs(), missingDefences()).toList();
  }

  static Stream<Bug> bugs() {
    return Stream.of(
        bug(
                "a flooded site is a giant however fast its link is",
                "victim",
                give("GiantCheck", "linkMegabits", 20))
            .under(Scenario.VICTIM),
        bug(
                "a site is recovering as soon as one witness has lost its disk",
                "progress",
                replace(
                    "WitnessInquiry.mayHaveBeenForgotten",
                    "haveWriteQuorum",
                    call -> call.askCaller("isForgottenByAWitness")))
            .under(Scenario.LOST_WITNESSES),
        bug(
                "a wiped site waits for one replica more than it needs",
                "progress",
                replace("Placement.readQuorum", "safeCopies", call -> call.<Integer>result() - 1))
            .under(Scenario.LOST_REPLICAS),
        bug(
                "a seal is offered twice, and there is no disjointness check",
                "counted once",
                replace("Roots", "Root.start", DeliberateBugs::callTwice),
                skip("Root.pack", "checkState"),
                give("Choice.of", "noneMatch", true),
                skip("ManifestRules", "checkSeals"))
            .unchecked(),
        bug(
                "an aggregator merges contributions twice",
                "counted once",
                replace(
                    "Aggregator",
                    "Engine.merge",
                    call -> call.with(1, eachTwice(call.argument(1))).proceed()))
            .unchecked(),
        bug(
                "a stale seal's rows are served for a later one",
                "counted once|exact over the manifest",
                replace("Aggregator", "Merged.rows", firstResult()))
            .unchecked(),
        bug(
                "each reducer's block comes from another execution",
                "exact over the manifest",
                replace("StepWork", "Engine.split", DeliberateBugs::mixTwoSplits))
            .unchecked(),
        bug(
                "rounds share their stages' outputs",
                "counted once|exact over the manifest|site-\\d+ threw",
                replace(ANYWHERE, "Topology.blockName", call -> call.with(0, 0).proceed()),
                ROOT_SKIPS_CHAIN,
                ASKER_SKIPS_CHAIN)
            .unchecked(),
        bug(
                "a backup's two partitions are taken for one",
                "counted once|exact over the manifest|site-\\d+ threw",
                replace(ANYWHERE, "Topology.blockName", call -> call.with(-1, 0).proceed()),
                ROOT_SKIPS_CHAIN,
                ASKER_SKIPS_CHAIN)
            .unchecked(),
        bug(
                "a late seal is in the manifest, but not in the round",
                "counted once",
                replace(
                    "Choice.sources",
                    "getSealsList",
                    call -> call.<List<?>>result().stream().limit(1).toList()),
                ROOT_SKIPS_CHAIN,
                ASKER_SKIPS_CHAIN)
            .unchecked(),
        bug(
            "a cell that is cut off is left out of the members",
            "complete manifest|refused below coverage",
            give("Choice.of", "Audience.among", List.of())),
        bug(
            "required sites are ignored",
            "refused below coverage",
            give("Choice", "getRequireSitesList", Terms.getDefaultInstance().getRequireSitesList()),
            ASKER_SKIPS_TERMS),
        bug(
            "the ID is given after the first copy",
            "same answer forever",
            give("Placing", "safeCopies", 1),
            give("Storing.isSafe", "safeCopies", 1)),
        bug(
            "a replica acknowledges before its copy is synced",
            "same answer forever",
            replace(ANYWHERE, "ReplicaStore.write", DeliberateBugs::acknowledgeAtOnce)),
        bug(
            "a replica with a full disk acknowledges",
            "same answer forever",
            replace(ANYWHERE, "ReplicaStore.write", DeliberateBugs::acknowledgeFailures)),
        bug(
            "a lost request is never put again",
            "answers when it can|progress",
            skip("OutgoingCalls.repair", "putAgain")),
        bug(
            "an aggregation is never forgotten",
            "progress",
            skip("HeldRoles.start", "onAbandoned"),
            give("HeldRoles.start", "schedule", Cancellable.NOTHING)),
        bug("lost copies are not repaired", "progress", give("RepairFetcher.want", "addAll", false))
            .under(Scenario.DURABILITY),
        bug("hot keys are not spread", "join key skew", skip("Layouts", "addHotKeys"))
            .under(Scenario.JOIN_KEY_SKEW),
        bug(
                "a site that has stepped down keeps its roles",
                "corner",
                give("Dht", "hasSteppedDown", (Predicate<String>) _ -> false))
            .under(Scenario.CORNER),
        bug(
                "a long queue does not wait for its slowest sites",
                "slowest site",
                give("Aggregator.shouldStopWaiting", "wasQueueLongSince", false))
            .under(Scenario.SLOWEST_SITE),
        bug("no question is taken on trust", "slowest site", give("Line", "isOverloaded", true))
            .under(Scenario.SLOWEST_SITE));
  }

  /** Changes that each remove one defence. Only a hostile member can show that it is missing. */
  static Stream<Bug> missingDefences() {
    return Stream.of(
            bug(
                "a relayed frame's origin is believed",
                "hostile member",
                give("Router", "OriginProofs.accepts", true)),
            bug(
                "a witness's note is believed",
                "hostile member",
                give("OwnIncarnation.isOwn", "isSignedBy", true)),
            bug(
                    "the asking peer does not compare the answer with its question",
                    "complete manifest|exact over the manifest",
                    give("AnswerInspector", "answers", true))
                .uncheckedByAsker(),
            bug(
                    "the asking peer does not check the terms",
                    "complete manifest|refused below coverage",
                    ASKER_SKIPS_TERMS)
                .uncheckedByAsker(),
            bug(
                    "a manifest need not name the roster",
                    "complete manifest",
                    skip("ManifestRules", "checkNames"))
                .uncheckedByAsker(),
            bug(
                    "a seal in an answer may cover any cell",
                    "complete manifest",
                    give("ManifestRules", "areMates", true))
                .uncheckedByAsker(),
            bug(
                "a root takes a seal for sites of any cell",
                "hostile member|complete manifest|site-\\d+ threw",
                give("GroupTracker", "Groups.contains", true)),
            bug(
                "a contribution's signature is not checked",
                "complete manifest",
                give("Attestations.receiptFor", "isSigned", true)),
            bug(
                "a site whose rows were rejected stays in the seal",
                "complete manifest",
                give("Aggregator", "Merged.rejected", ImmutableMap.of()),
                give("Reruns", "Merged.rejected", ImmutableMap.of())),
            bug(
                "a site gives its rows to anyone who shows a signed query",
                "hostile member",
                replace(
                    "Appointments",
                    "isFirstOwner",
                    call -> !call.argument(0).equals(call.<Query>argument(1).getAskingSite()))),
            bug(
                "an asker may appoint itself",
                "hostile member",
                give("Appointments.isRoot", "Appointments.members", 0),
                give("Appointments.mayCheck", "Appointments.members", 0)),
            bug(
                "an aggregator pushes its rows wherever any caller says",
                "hostile member",
                give("Appointments.isRoot", "isSigned", true)),
            bug(
                    "nobody compares what a reducer read with what was written",
                    "exact over the manifest|counted once",
                    ROOT_SKIPS_CHAIN,
                    ASKER_SKIPS_CHAIN,
                    replace(
                        ANYWHERE, "CheckTracker.confirmed", DeliberateBugs::passIfItReadNothing))
                .uncheckedByAsker(),
            bug(
                "a checker confirms whatever it is shown",
                "exact over the manifest|counted once",
                give("StepCheck", "hasWritten", true)),
            bug(
                "one site's word fails a query",
                "exact over the manifest",
                give("FailureReports.add", "Set.size", Integer.MAX_VALUE)),
            bug(
                "one root's word ends a query",
                "exact over the manifest|hostile member",
                give("Asking", "isBelieved", true)),
            bug(
                "the asker chooses its place in the queues",
                "hostile member",
                replace("Roots", "Precedence.assign", call -> call.argument(0))))
        .map(bug -> bug.under(Scenario.HOSTILE_MEMBER));
  }

  private static Bug bug(String name, String caughtBy, Edit... edits) {
    return new Bug(name, Scenario.MIXED, caughtBy, List.of(edits));
  }

  private static Edit replace(String caller, String callee, Replacement replacement) {
    return new Edit(new Calls(caller, callee), replacement);
  }

  private static Edit give(String caller, String callee, Object result) {
    return replace(caller, callee, _ -> result);
  }

  private static Edit skip(String caller, String callee) {
    return replace(caller, callee, _ -> null);
  }

  /** Spares only a forged step its check. With no checks at all, any false step would show. */
  private static @Nullable Object passIfItReadNothing(InterceptedCall confirmation) {
    Step step = confirmation.argument(0);
    return step.getAttestation().getStage() > 0 && step.getInputsCount() == 0
        ? Optional.of(step)
        : confirmation.proceed();
  }

  private static @Nullable Object callTwice(InterceptedCall call) {
    var _ = call.proceed();
    return call.proceed();
  }

  private static List<Object> eachTwice(List<Object> list) {
    return list.stream().flatMap(item -> Stream.of(item, item)).toList();
  }

  /** Gives each calling object the result of its first call again. */
  private static Replacement firstResult() {
    Map<Object, Object> results = new MapMaker().weakKeys().makeMap();
    return call -> results.computeIfAbsent(call.caller(), _ -> call.result());
  }

  /**
   * Splits a bundle twice, and takes the first block from one result and the rest from the other.
   */
  private static @Nullable Object mixTwoSplits(InterceptedCall split) {
    Consumer<Computed<List<Bundle>>> done = split.argument(-1);
    Query query = split.argument(0);
    Consumer<Computed<List<Bundle>>> again =
        first -> {
          Consumer<Computed<List<Bundle>>> mix = second -> done.accept(mixed(first, second));
          // The model deals the rows of another query differently.
          Query other = query.toBuilder().setKey(query.getKey() + 1).build();
          var _ = split.with(0, other).with(-1, mix).proceed();
        };
    return split.with(-1, again).proceed();
  }

  private static Computed<List<Bundle>> mixed(
      Computed<List<Bundle>> first, Computed<List<Bundle>> second) {
    if (!(first instanceof Computed.Value<List<Bundle>>(List<Bundle> earlier))) {
      return first;
    }
    return second.map(
        later -> {
          List<Bundle> blocks = new ArrayList<>(later);
          blocks.set(0, earlier.getFirst());
          return blocks;
        });
  }

  private static @Nullable Object acknowledgeAtOnce(InterceptedCall write) {
    Consumer<Boolean> ignore = _ -> {};
    write.<Consumer<Boolean>>argument(-1).accept(true);
    return write.with(-1, ignore).proceed();
  }

  private static @Nullable Object acknowledgeFailures(InterceptedCall write) {
    Consumer<Boolean> done = write.argument(-1);
    Consumer<Boolean> hopeful = _ -> done.accept(true);
    return write.with(-1, hopeful).proceed();
  }
}
