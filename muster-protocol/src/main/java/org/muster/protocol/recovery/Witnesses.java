package org.muster.protocol.recovery;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Overlay;

/**
 * The members that remember a site's snapshots, and the quorums among them. A note is written once
 * half of them have it on disk, and is looked for at more than half, so the two always overlap.
 *
 * <p>They are chosen from the members nearest to the site's ID, which share its cell and have links
 * to it. Each note names them, so a change of the roster does not change whom a site must ask.
 *
 * @param sites those that are still members
 * @param count how many were chosen, including those that have departed since
 */
record Witnesses(List<String> sites, int count) {
  static final int COUNT = 8;

  static Witnesses of(List<String> sites) {
    return new Witnesses(sites, sites.size());
  }

  static Witnesses namedIn(Note note, Overlay overlay) {
    Set<Long> ids = Set.copyOf(note.getWitnessesList());
    return new Witnesses(
        overlay.roster().members().stream()
            .filter(member -> ids.contains(member.id()))
            .map(Member::site)
            .toList(),
        ids.size());
  }

  /** Returns the members from which the site's witnesses are chosen, nearest first. */
  static List<String> candidatesOf(String site, Overlay overlay) {
    return nearest(site, 2 * COUNT, overlay);
  }

  /** Returns the members that take a note of the site when its witnesses cannot, nearest first. */
  static List<String> vicinityOf(String site, Overlay overlay) {
    return nearest(site, 4 * COUNT, overlay);
  }

  private static List<String> nearest(String site, int count, Overlay overlay) {
    if (!overlay.roster().knows(site)) {
      return List.of();
    }
    return overlay.nearest(Member.idOf(site), count + 1).stream()
        .map(Member::site)
        .filter(other -> !other.equals(site))
        .limit(count)
        .toList();
  }

  /** Returns this site's nearest candidates that are not suspected. */
  static List<String> inReach(Overlay overlay) {
    return candidatesOf(overlay.self(), overlay).stream()
        .filter(site -> !overlay.detector().suspects(site))
        .limit(COUNT)
        .toList();
  }

  Witnesses withoutDeparted(Roster roster) {
    return new Witnesses(sites.stream().filter(site -> !roster.hasDeparted(site)).toList(), count);
  }

  /**
   * Returns these witnesses and their reserves, which are the members that come after them in the
   * site's vicinity. Any {@link #COUNT} of them can appoint new witnesses when too few of these are
   * left. Nearer members that were passed over have no say, so a start need not wait for them.
   */
  List<String> withReserves(Overlay overlay) {
    List<String> vicinity = vicinityOf(overlay.self(), overlay);
    int farthest = sites.stream().mapToInt(vicinity::indexOf).max().orElse(-1);
    return Stream.concat(sites.stream(), vicinity.stream().skip(farthest + 1))
        .limit(2 * COUNT)
        .toList();
  }

  /** Whether those that pass the test are enough to write a note. */
  boolean haveWriteQuorum(Predicate<String> test) {
    return 2 * sites.stream().filter(test).count() >= count || sites.stream().allMatch(test);
  }

  /** Whether those that pass the test include one of every write quorum. */
  boolean haveReadQuorum(Predicate<String> test) {
    return 2 * sites.stream().filter(test).count() > count;
  }
}
