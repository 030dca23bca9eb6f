package org.muster.protocol.recovery;

import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.FailureDetector;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;

/**
 * Passes the notes of absent sites to the members that are now nearest to them. Those may have
 * joined since, taken the place of witnesses that departed, or missed the note. Such a site will
 * ask them when it returns, and the note leads it to its witnesses.
 */
final class HandOver {
  static final Procedure<PassedNote, Empty> PASS =
      new Procedure<>("note.pass", PassedNote.parser(), Empty.parser(), RenewalPolicy.PATIENT);

  private static final long REVIEW_EVERY_MILLIS = 5_000;

  private record Passing(String site, String taker) {}

  private final Overlay overlay;
  private final Loop loop;
  private final FailureDetector detector;
  private final Supplier<Set<String>> sites;
  private final Function<String, PassedNote> noteOf;

  /** For each site, the members that have its present note from here, or are being sent it. */
  private final Map<String, Set<String>> passedTo = new HashMap<>();

  private final Map<Passing, Cancellable> outstanding = new LinkedHashMap<>();

  /**
   * @param sites gives those whose notes may be passed on now
   */
  HandOver(Overlay overlay, Supplier<Set<String>> sites, Function<String, PassedNote> noteOf) {
    this.overlay = overlay;
    this.sites = sites;
    this.noteOf = noteOf;
    loop = overlay.loop();
    detector = overlay.detector();
  }

  void start() {
    review();
    forgetTakers();
  }

  /** This witness has a newer note of the site. */
  void noteChanged(String site) {
    passedTo.remove(site);
  }

  void heardStartOf(String member) {
    passedTo.values().forEach(takers -> takers.remove(member));
  }

  private void review() {
    loop.schedule(REVIEW_EVERY_MILLIS, this::review);
    sites.get().stream().filter(site -> !detector.isReachable(site)).forEach(this::handOver);
  }

  /** A member that loses its disk tells only its own vicinity that it has started. */
  private void forgetTakers() {
    loop.schedule(Announcer.REPEAT_EVERY_MILLIS, this::forgetTakers);
    passedTo.keySet().removeIf(site -> !overlay.roster().hasDeparted(site));
    for (Passing passing : List.copyOf(outstanding.keySet())) {
      if (detector.isAbsent(passing.taker()) || overlay.roster().hasDeparted(passing.taker())) {
        outstanding.getOrDefault(passing, Cancellable.NOTHING).cancel();
        outstanding.remove(passing);
        passedTo.getOrDefault(passing.site(), new HashSet<>()).remove(passing.taker());
      }
    }
  }

  private void handOver(String site) {
    PassedNote passed = noteOf.apply(site);
    List<Long> named = passed.getNote().getWitnessesList();
    if (!Witnesses.vicinityOf(site, overlay).contains(overlay.self())
        && !named.contains(Member.idOf(overlay.self()))) {
      return;
    }
    List<String> takers =
        Witnesses.candidatesOf(site, overlay).stream()
            .filter(other -> !detector.isAbsent(other))
            .limit(Witnesses.COUNT)
            .filter(other -> !other.equals(overlay.self()) && !detector.suspects(other))
            .toList();
    if (overlay.roster().hasDeparted(site)) {
      // Such notes are many, so they follow only the changes that this run sees.
      passedTo.putIfAbsent(site, new HashSet<>(takers));
    }
    takers.forEach(taker -> pass(new Passing(site, taker), passed));
  }

  private void pass(Passing passing, PassedNote passed) {
    if (!outstanding.containsKey(passing)
        && passedTo.computeIfAbsent(passing.site(), _ -> new HashSet<>()).add(passing.taker())) {
      outstanding.put(
          passing,
          overlay
              .calls()
              .call(passing.taker(), PASS, passed, Calls.URGENT, _ -> outstanding.remove(passing)));
    }
  }
}
