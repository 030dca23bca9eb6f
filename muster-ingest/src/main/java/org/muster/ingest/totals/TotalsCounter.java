package org.muster.ingest.totals;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.muster.core.schema.Flow;
import org.muster.core.schema.RowText;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Settlement;

/**
 * Turns reports into rows. Each flow adds up to its highest totals. Where two flows may be one,
 * only what is right either way is stored, and the rest is held until they are seen to take turns.
 */
final class TotalsCounter {
  private record Match(CountedFlow flow, Relation relation, long distance) {
    static final Comparator<Match> BEST_FIRST =
        comparing(Match::relation).thenComparingLong(Match::distance);
  }

  private final KnownFlows known;
  private final Senders senders;

  private final Predicate<Flow> beganBeforeAnErasure;
  private final List<Flow> rows = new ArrayList<>();
  private final List<HeldRecord> held = new ArrayList<>();
  private final Set<Settlement> settlements = new LinkedHashSet<>();
  private final Set<Long> inexact = new LinkedHashSet<>();

  TotalsCounter(KnownFlows known, Senders senders, Predicate<Flow> beganBeforeAnErasure) {

    this.beganBeforeAnErasure = beganBeforeAnErasure;
    this.known = known;
    this.senders = senders;
  }

  /** Takes note of totals whose rows are stored already. */
  void adopt(Report report) {
    if (!known.isCopy(report)) {
      known.add(known.begin(firstState(report)), report);
    }
  }

  /**
   * @param beforeUpgrade the sums of an earlier format's rows that may be of the same flow
   */
  void count(RunningTotal total, Volume beforeUpgrade) {
    Report report = total.report();
    List<CountedFlow> near = known.near(report);
    if (known.isCopy(report)) {
      known.flowOfCopy(report).ifPresent(flow -> share(total, flow, near, Volume.NONE));
    } else {
      share(total, flowOf(report, near, beforeUpgrade), near, Volume.of(report.getDeltasList()));
    }
  }

  List<Flow> rows() {
    return rows;
  }

  List<HeldRecord> held() {
    return held;
  }

  Set<Settlement> settlements() {
    return settlements;
  }

  /** The exporters of whose totals some are held only for want of {@code exact_starts}. */
  Set<Long> inexact() {
    return inexact;
  }

  private CountedFlow flowOf(Report report, List<CountedFlow> near, Volume beforeUpgrade) {
    List<Match> matches = new ArrayList<>(1);
    for (CountedFlow flow : near.reversed()) {
      Relation relation = relation(flow.last(), report);
      if (relation == Relation.SAME
          || (relation == Relation.IN_DOUBT && !isSuperseded(flow, near, report))) {
        matches.add(new Match(flow, relation, flow.distanceTo(report)));
      }
    }
    if (matches.isEmpty()) {
      FlowState.Builder first = firstState(report);
      return known.begin(
          beforeUpgrade.isEmpty() ? first : first.addAllBeforeUpgrade(beforeUpgrade.toList()));
    }
    Match best = Collections.min(matches, Match.BEST_FIRST);
    CountedFlow flow = best.flow();
    if (best.relation() == Relation.SAME) {
      return flow;
    }
    if (Relation.of(flow.last(), report, senders.areOne(flow.last(), report), false)
        == Relation.OTHER) {
      inexact.add(report.getExporter());
    }
    return known.begin(
        firstState(report)
            .setFamily(flow.state().getFamily())
            .setPredecessor(flow.id())
            .addAllInherited(flow.highest().min(Relation.totalsOf(report)).toList())
            .addAllBeforeUpgrade(flow.state().getBeforeUpgradeList()));
  }

  /** A flow that may have gone on as another can go on further only as that one. */
  private boolean isSuperseded(CountedFlow flow, List<CountedFlow> near, Report report) {
    return near.stream()
        .anyMatch(
            other ->
                other.state().getPredecessor() == flow.id()
                    && other.distanceTo(report) <= flow.distanceTo(report)
                    && !areShownToBeTwo(flow, other));
  }

  /** Shares a report's growth out between the rows and what is held. */
  private void share(RunningTotal total, CountedFlow flow, List<CountedFlow> near, Volume deltas) {
    Report report = total.report();
    Report before = flow.last();
    Volume totals = Relation.totalsOf(report);
    Volume growth = known.add(flow, report);
    Volume sure = growth.min(totals.beyond(Volume.of(flow.state().getBeforeUpgradeList())));
    hold(HoldCause.BEFORE_UPGRADE, "", total, flow, growth.beyond(sure));
    for (CountedFlow rival : rivalsOf(flow, near)) {
      String pair = HexFormat.of().toHexDigits(flow.id() ^ rival.id());
      if (areShownToBeTwo(flow, rival)) {
        settlements.add(Settlement.store(HoldCause.RUNNING_TOTAL, pair));
        continue;
      }
      Volume own = totals.beyond(rival.highest());
      if (rival.state().getPredecessor() == flow.id()) {
        // The rival left this much to its predecessor, which has been withdrawn and comes again.
        own = own.max(Volume.of(rival.state().getInheritedList()).beyond(totals.beyond(growth)));
      }
      if (relation(rival.last(), before) == Relation.SAME
          && relation(rival.last(), report) == Relation.SAME) {
        // The file between the two has come.
        settlements.add(Settlement.drop(HoldCause.RUNNING_TOTAL, pair));
      } else {
        hold(HoldCause.RUNNING_TOTAL, pair, total, flow, sure.beyond(own));
      }
      sure = sure.min(own);
    }
    Volume added = sure.plus(deltas);
    if (added.isEmpty()) {
      return;
    }
    RunningTotal.Holder holder = total.holder();
    if (before.equals(report) && beganBeforeAnErasure.test(total.flow())) {
      hold(HoldCause.POSSIBLY_ERASED, "", total, flow, added);
    } else if (holder != null) {
      held.add(holder.hold(added, flow.startMillis(report)));
    } else if (report.getLacksOptions()) {
      hold(HoldCause.MISSING_OPTIONS, "", total, flow, added);
    } else {
      rows.addAll(total.rowsOf(added, flow.startMillis(report)));
    }
  }

  /** Returns the others of a flow's family, with the highest totals first. */
  private static List<CountedFlow> rivalsOf(CountedFlow flow, List<CountedFlow> near) {
    if (near.isEmpty() || near.equals(List.of(flow))) {
      return List.of();
    }
    return near.stream()
        .filter(
            other ->
                other.id() != flow.id() && other.state().getFamily() == flow.state().getFamily())
        .sorted(comparingLong(other -> -other.highest().size()))
        .toList();
  }

  /** Taking turns shows nothing if only their starts differ, since a start may move to and fro. */
  private boolean areShownToBeTwo(CountedFlow one, CountedFlow other) {
    return one.takesTurnsWith(other)
        && !(Relation.haveOneSetOfLabels(one.last(), other.last())
            && senders.areOne(one.last(), other.last()));
  }

  private Relation relation(Report earlier, Report next) {
    return Relation.of(earlier, next, senders.areOne(earlier, next), !next.getExactStarts());
  }

  private void hold(
      HoldCause cause, String subject, RunningTotal total, CountedFlow flow, Volume volume) {
    if (!volume.isEmpty()) {
      long start = flow.startMillis(total.report());
      Flow whole = total.rows().getFirst();
      held.add(
          new HeldRecord(
              cause,
              subject,
              String.join(",", RowText.format(whole)),
              total.rowsOf(volume, start)));
    }
  }

  private static FlowState.Builder firstState(Report report) {
    return FlowState.newBuilder()
        .setLast(report)
        .setStartMillis(report.getStartMillis())
        .setUndated(report.getUndated())
        .setFamily(report.getRecord());
  }
}
