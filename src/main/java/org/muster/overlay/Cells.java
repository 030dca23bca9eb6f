package org.muster.overlay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.muster.roster.Member;
import org.muster.roster.Roster;

/**
 * A roster divided into about √N cells, by the leading bits of the members' IDs.
 *
 * <p>A key has an owner in every cell. Keys fall into a few <em>tracks</em>, and all keys of a
 * track have the same owners. Those keep links to one another, so that the peers with a role in one
 * query are all one hop apart, though no peer has links to more than a few times √N others.
 */
public record Cells(Roster roster, int bits) {
  public static final int MOST_BITS = 10;

  private static final int MOST_TRACKS = 32;

  /** A cell's contributions to one question are megabytes: too much for a slower link. */
  private static final int FAST_MEGABITS = 100;

  public static Cells of(Roster roster) {
    double halfLogarithm = StrictMath.log(roster.members().size()) / StrictMath.log(4);
    return new Cells(roster, Math.clamp(Math.round(halfLogarithm), 1, MOST_BITS));
  }

  public int count() {
    return 1 << bits;
  }

  public int tracks() {
    return Math.min(count(), MOST_TRACKS);
  }

  public int trackOf(long key) {
    return (int) key & (tracks() - 1);
  }

  public int cellOf(long id) {
    return (int) (id >>> (Long.SIZE - bits));
  }

  /** A site that has left the roster is given the first cell. */
  public int cellOf(String site) {
    return cellOf(roster.find(site).map(Member::id).orElse(0L));
  }

  public List<Member> members(int cell) {
    return roster.members().subList(firstIndex(cell), firstIndex(cell + 1));
  }

  /** The first of {@link #ranked} that is usable. */
  public Optional<Member> owner(int track, int cell, Predicate<String> usable) {
    Member best = null;
    for (Member member : members(cell)) {
      if ((best == null || rank(track, member) > rank(track, best)) && usable.test(member.site())) {
        best = member;
      }
    }
    return Optional.ofNullable(best);
  }

  /** The cell's members in the order in which they take over the track. */
  public List<Member> ranked(int track, int cell) {
    List<Member> members = new ArrayList<>(members(cell));
    members.sort(Comparator.comparingLong((Member member) -> rank(track, member)).reversed());
    return members;
  }

  /** A rendezvous hash, so that a site that joins or leaves moves only its own tracks. */
  private static long rank(int track, Member member) {
    long hash = member.id() + (track + 1) * 0x9e3779b97f4a7c15L;
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    long tier = member.linkMegabits() >= FAST_MEGABITS ? 1L << 62 : 0;
    return tier | (hash ^ (hash >>> 31)) >>> 2;
  }

  private int firstIndex(int cell) {
    List<Member> members = roster.members();
    int low = 0;
    int high = members.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cellOf(members.get(middle).id()) < cell) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
