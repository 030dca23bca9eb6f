package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.recovery.OwnBatches;
import org.muster.protocol.recovery.Recovery;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedDisk.Backup;
import org.muster.testkit.world.World;

/**
 * What an operator has done with a site's two machines. A start runs {@link Recovery} on the
 * machine's files.
 *
 * @param starter the machine of the last step
 * @param addressee the machine to which the site's address leads, if any
 * @param knownMove the latest move that a peer has shown to the pact
 */
record TwoMachines(Machine starter, Machine other, String addressee, int knownMove, String steps) {
  private static final String NEITHER = "neither";
  private static final String SITE = SeededPact.siteName(0);
  private static final SeededPact PACT = SeededPact.of(1);

  /**
   * @param lineage the machines on which these files have run since their move, once for each copy
   */
  record Machine(
      String name,
      int move,
      Backup state,
      Backup marks,
      int timesCopied,
      String lineage,
      boolean runs) {
    Machine stopped() {
      return new Machine(name, move, state, marks, timesCopied, lineage, false);
    }

    Machine moved(int next) {
      return new Machine(name, next, state, marks, timesCopied, "", false);
    }

    Machine copyOf(Machine twin) {
      return new Machine(
          name, twin.move, twin.state, Backup.EMPTY, twin.timesCopied, twin.lineage, false);
    }

    boolean isFreshCopy() {
      return marks.equals(Backup.EMPTY);
    }

    Machine started(long seed) {
      World world = new World(seed);
      Host host = world.addHost(SITE);
      host.disk().restore(state);
      host.keyDisk().restore(marks);
      Recovery recovery = recover(host, move == 0 ? PACT.roster() : rosterAfter(move));
      world.runFor(1_000);
      return new Machine(
          name,
          move,
          host.disk().backUp(),
          host.keyDisk().backUp(),
          recovery.timesCopied(),
          isFreshCopy() || lineage.isEmpty() ? lineage + name : lineage,
          true);
    }
  }

  /** Returns the histories of up to so many steps that end with a start, one for each outcome. */
  static List<TwoMachines> afterEveryStart(int length) {
    Machine first = new Machine("A", 0, Backup.EMPTY, Backup.EMPTY, 0, "", false).started(0);
    Machine second = new Machine("B", 0, first.state(), Backup.EMPTY, 0, "A", false);
    List<TwoMachines> histories =
        List.of(
            new TwoMachines(first, second, "A", 0, "A has the address and runs, copy to B"),
            new TwoMachines(first, second, NEITHER, 0, "A runs behind NAT, copy to B"));
    List<TwoMachines> starts = new ArrayList<>();
    Set<List<?>> seen = new HashSet<>();
    for (int step = 0; step < length; step++) {
      List<TwoMachines> longer = new ArrayList<>();
      for (TwoMachines history : histories) {
        history.extend(history.starter, history.other, longer, starts);
        history.extend(history.other, history.starter, longer, starts);
      }
      histories = longer.stream().filter(history -> seen.add(history.outcome())).toList();
    }
    return starts;
  }

  /** The site is where its latest move is, or else its address, or else the original files. */
  boolean starterIsTheSite() {
    if (starter.move < knownMove || other.move != knownMove) {
      return starter.move == knownMove;
    }
    if (!addressee.equals(NEITHER)) {
      return addressee.equals(starter.name);
    }
    int further = starter.lineage.length() - other.lineage.length();
    return further == 0 ? !other.runs : (further < 0) != isMovedInSecret();
  }

  /**
   * Whether the old machine ran between a move and the copy, and no address shows where the site
   * has gone. A restore drill takes the same steps, but is meant otherwise. Here the site is meant
   * to go from A to B by its first move, and any other such copy is a drill.
   */
  boolean isMovedInSecret() {
    return addressee.equals(NEITHER)
        && starter.move == 1
        && other.move == 1
        && Set.copyOf(List.of(starter.lineage, other.lineage)).equals(Set.of("A", "AB"));
  }

  private void extend(
      Machine own, Machine twin, List<TwoMachines> longer, List<TwoMachines> starts) {
    if (addressee.equals(twin.name)) {
      longer.add(new TwoMachines(own, twin, own.name, knownMove, then("address to", own)));
    }
    if (own.runs) {
      longer.add(after("stop", own.stopped(), twin));
      return;
    }
    int latest = Math.max(knownMove, Math.max(own.move, twin.move));
    longer.add(after("move on", own.moved(latest + 1), twin));
    longer.add(after("copy to", own.copyOf(twin), twin));

    String all = then("start", own);
    Machine started = own.started(all.hashCode());
    int known = Math.max(knownMove, own.move);
    TwoMachines start = new TwoMachines(started, twin, addressee, known, all);
    starts.add(start);
    longer.add(
        start.starterIsTheSite()
            ? new TwoMachines(started, twin.stopped(), addressee, known, all)
            : new TwoMachines(started.stopped(), twin, addressee, known, all));
  }

  private TwoMachines after(String step, Machine own, Machine twin) {
    return new TwoMachines(own, twin, addressee, knownMove, then(step, own));
  }

  private String then(String step, Machine machine) {
    return steps + ", " + step + " " + machine.name;
  }

  /** Histories with the same outcome go on alike. */
  private List<?> outcome() {
    return List.of(Set.of(outcomeOf(starter), outcomeOf(other)), addressee, knownMove);
  }

  private static List<?> outcomeOf(Machine one) {
    return List.of(one.name, one.move, one.isFreshCopy(), one.timesCopied, one.lineage, one.runs);
  }

  private static Roster rosterAfter(int move) {
    return PACT.roster().with(List.of(PACT.move(SITE, move)));
  }

  private static Recovery recover(Host host, Roster roster) {
    Overlay overlay =
        new Overlay(
            SITE, host.loop(), host.transport(), () -> roster, ModelNotary.of(roster, SITE));
    try {
      Recovery recovery =
          new Recovery(overlay, host.disk(), host.keyDisk(), new NoBatches(), () -> true);
      overlay.start();
      recovery.start(false);
      recovery.check();
      return recovery;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class NoBatches implements OwnBatches {
    @Override
    public Mark newest() {
      return new Mark(0, ByteString.EMPTY);
    }

    @Override
    public boolean contradicts(Mark earlier) {
      return false;
    }
  }
}
