package org.muster.protocol.overlay;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Range;
import com.google.common.math.DoubleMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.muster.core.roster.Bucket;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.SplitMix;

/**
 * A roster divided into about √N cells, by the leading bits of the members' IDs.
 *
 * <p>A key has an owner in every cell. Keys fall into a few <em>slots</em>, and all keys of a slot
 * have the same owners. Those keep links to one another, so that the peers with a role in one query
 * are all one hop apart, though no peer has links to more than a few times √N others.
 *
 * <p>An outbound-only member, which others cannot dial, owns no slot and ranks behind all others.
 */
public record Cells(Roster roster, int bits) {
  public static final int MOST_BITS = 10;

  private static final int MOST_SLOTS = 32;

  /** A cell's contributions to one question are megabytes: too much for a slower link. */
  private static final int FAST_MEGABITS = 100;

  /** Buckets are immutable, and compared by identity. */
  private record Place(List<Bucket> buckets, int bits, int cell) {}

  /** Each cell's owners, by slot. A new roster differs from the last in a cell or two. */
  private static final Cache<Place, List<Member>> DEALS =
      CacheBuilder.newBuilder().maximumSize(4 << MOST_BITS).build();

  public static Cells of(Roster roster) {
    return new Cells(roster, bitsFor(roster.members().size(), roster.charter().getCellSize()));
  }

  /**
   * The numbers of bits that an honest peer may choose for a pact of this size. Rosters differ
   * while news of a join travels, so this allows for a quarter more or fewer members, and four
   * more.
   */
  public static Range<Integer> plausibleBits(int members, int cellSize) {
    int slack = members / 4 + 4;
    return Range.closed(
        bitsFor(Math.max(1, members - slack), cellSize), bitsFor(members + slack, cellSize));
  }

  /** A site's cell follows from its name, so this needs no roster. */
  public static boolean areMates(String one, String other, int bits) {
    return Long.numberOfLeadingZeros(Member.idOf(one) ^ Member.idOf(other)) >= bits;
  }

  private static int bitsFor(int members, int cellSize) {
    int usual = Math.clamp(Math.round(StrictMath.log(members) / StrictMath.log(4)), 1, MOST_BITS);
    return cellSize <= 0
        ? usual
        : Math.clamp(DoubleMath.log2((double) members / cellSize, RoundingMode.HALF_UP), 0, usual);
  }

  public int count() {
    return 1 << bits;
  }

  public int slots() {
    int perCell = Integer.highestOneBit(roster.members().size() / count());
    return Math.clamp(Math.max(count(), perCell), 2, MOST_SLOTS);
  }

  public int slotOf(long key) {
    return (int) key & (slots() - 1);
  }

  public int cellOf(long id) {
    return prefixOf(id, bits);
  }

  /** So many leading bits of the ID. */
  public static int prefixOf(long id, int bits) {
    return bits == 0 ? 0 : (int) (id >>> (Long.SIZE - bits));
  }

  /** A site that has left the roster is given the first cell. */
  public int cellOf(String site) {
    return cellOf(roster.find(site).map(Member::id).orElse(0L));
  }

  public List<Member> members(int cell) {
    return roster.members().subList(firstIndex(cell), firstIndex(cell + 1));
  }

  /** The first of {@link #ranked} that is usable. */
  public Optional<Member> owner(int slot, int cell, Predicate<String> usable) {
    return firstOwner(slot, cell)
        .filter(first -> usable.test(first.site()))
        .or(
            () ->
                ranked(slot, cell).stream()
                    .filter(member -> usable.test(member.site()))
                    .findFirst());
  }

  /** The cell's members in the order in which they take over the slot. */
  public List<Member> ranked(int slot, int cell) {
    List<Member> members = new ArrayList<>(members(cell));
    members.sort(Comparator.comparingLong((Member member) -> rank(slot, member)).reversed());
    List<Member> holders = holders(slot, cell);
    members.removeAll(holders);
    members.addAll(0, holders);
    return members;
  }

  /** Slots come in pairs, whose owners are linked to one another and succeed one another. */
  public static int partnerOf(int slot) {
    return slot ^ 1;
  }

  /** The first two of {@link #ranked}: the owners of the slot and of its partner. */
  public List<Member> holders(int slot, int cell) {
    return Stream.of(slot, partnerOf(slot))
        .flatMap(each -> firstOwner(each, cell).stream())
        .distinct()
        .toList();
  }

  private Optional<Member> firstOwner(int slot, int cell) {
    int first = (cell * Bucket.COUNT) >> bits;
    int spanned = Math.max(1, Bucket.COUNT >> bits);
    Place place =
        new Place(List.copyOf(roster.buckets().subList(first, first + spanned)), bits, cell);
    List<Member> owners = DEALS.getIfPresent(place);
    if (owners == null) {
      owners = deal(seniors(fastest(dialable(cell))));
      DEALS.put(place, owners);
    }
    return owners.isEmpty() ? Optional.empty() : Optional.of(owners.get(slot));
  }

  /**
   * Each slot in turn takes its favourite among the members with the fewest slots so far. By rank
   * alone some would own five and most none, and the queue at the busiest would set every wait.
   */
  private static List<Member> deal(List<Member> members) {
    List<Member> owners = new ArrayList<>();
    List<Member> left = new ArrayList<>();
    while (owners.size() < MOST_SLOTS && !members.isEmpty()) {
      if (left.isEmpty()) {
        left.addAll(members);
      }
      int slot = owners.size();
      owners.add(Collections.max(left, Comparator.comparingLong(member -> rank(slot, member))));
      left.remove(owners.getLast());
    }
    return owners;
  }

  /**
   * Enough members for a slot each, and all who were admitted no later. So a newcomer, whose code
   * is cold, takes no slot unless it is needed, and its join costs no owner new links.
   */
  private List<Member> seniors(List<Member> members) {
    ToLongFunction<Member> admission = member -> roster.generationOf(member.site());
    long latest = members.stream().mapToLong(admission).sorted().limit(slots()).max().orElse(0);
    return members.stream().filter(member -> admission.applyAsLong(member) <= latest).toList();
  }

  /** The cell's members that are not outbound-only. */
  List<Member> dialable(int cell) {
    return members(cell).stream().filter(member -> !member.outboundOnly()).toList();
  }

  private static List<Member> fastest(List<Member> members) {
    List<Member> fast = members.stream().filter(Cells::isFast).toList();
    return fast.isEmpty() ? members : fast;
  }

  public static boolean isFast(Member member) {
    return member.linkMegabits() >= FAST_MEGABITS;
  }

  private static long rank(int slot, Member member) {
    return (member.outboundOnly() ? Long.MIN_VALUE : 0)
        | (isFast(member) ? 1L << 62 : 0)
        | liking(slot, member.id());
  }

  /** A rendezvous hash, so that a site that leaves moves few slots. */
  private static long liking(int slot, long id) {
    return SplitMix.at(id, slot) >>> 2;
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
