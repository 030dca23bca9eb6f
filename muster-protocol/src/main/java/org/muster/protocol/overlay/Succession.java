package org.muster.protocol.overlay;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;

/** Hands a key's role in one cell to one owner after another, as they fail. */
public final class Succession {
  private static final int SUCCESSORS_CONSIDERED = 3;
  private static final int MOST_SECOND_LOOKS = 3;
  private static final long HANDOVER_MILLIS = 15_000;

  private final Overlay overlay;
  private final int bits;
  private final int slot;
  private final int cell;
  private final Set<String> appointed = new HashSet<>();
  private final @Nullable String passedOver;
  private int retries;

  public Succession(Overlay overlay, int bits, long key, int cell) {
    this(overlay, bits, key, cell, null);
  }

  /**
   * @param passedOver a site that gets the role only if it is {@link #appoint appointed} by name
   */
  public Succession(Overlay overlay, int bits, long key, int cell, @Nullable String passedOver) {
    this.passedOver = passedOver;
    this.overlay = overlay;
    this.bits = bits;
    this.slot = new Cells(overlay.roster(), bits).slotOf(key);
    this.cell = cell;
  }

  /** Gives the role out of turn. */
  public String appoint(String site) {
    appointed.add(site);
    return site;
  }

  /**
   * The best-ranked member that has not had the role and is not suspected; if possible, not busy.
   */
  public Optional<String> next(Predicate<String> isBusy) {
    Cells cells = new Cells(overlay.roster(), bits);
    if (!appointed.isEmpty()) {
      // Failures come together. Trying the successors now keeps their timeouts from adding up.
      cells.ranked(slot, cell).stream()
          .map(Member::site)
          .filter(this::isEligible)
          .limit(1L << Math.min(2 * appointed.size() - 1, Cells.MOST_BITS))
          .forEach(site -> overlay.detector().check(site, 0));
    }
    Predicate<String> isFree = site -> isEligible(site) && !isBusy.test(site);
    return cells
        .owner(slot, cell, _ -> true)
        .filter(first -> isFree.test(first.site()))
        .map(first -> isWarm(first.site()) ? first : warmSuccessor(cells, isFree).orElse(first))
        .or(() -> linkedSuccessor(cells, isFree))
        .or(() -> bridgedSuccessor(cells, isFree))
        .or(() -> cells.owner(slot, cell, isFree))
        // A thin link is worse than any queue.
        .filter(Cells::isFast)
        .or(() -> cells.owner(slot, cell, this::isEligible))
        .map(owner -> appoint(owner.site()));
  }

  /** The site that was passed over, if it is in this cell and available. */
  public Optional<String> lastResort() {
    Cells cells = new Cells(overlay.roster(), bits);
    return Optional.ofNullable(passedOver)
        .flatMap(overlay.roster()::find)
        .filter(member -> cells.cellOf(member.id()) == cell && isAvailable(member.site()))
        .map(member -> appoint(member.site()));
  }

  /** An owner that is just back is busy with handshakes, so its successor stays on for a while. */
  private Optional<Member> warmSuccessor(Cells cells, Predicate<String> isFree) {
    return linkedSuccessor(cells, isFree.and(this::isWarm));
  }

  private boolean isWarm(String site) {
    return !overlay.detector().hasJustArrived(site, HANDOVER_MILLIS);
  }

  /** A successor that has dialled this peer knows better whether those before it are there. */
  private Optional<Member> linkedSuccessor(Cells cells, Predicate<String> isFree) {
    return successors(cells, isFree)
        .filter(successor -> overlay.detector().isLinked(successor.site()))
        .findFirst();
  }

  private Optional<Member> bridgedSuccessor(Cells cells, Predicate<String> isFree) {
    Bridges bridges = new Bridges(overlay);

    return successors(cells, isFree)
        .filter(successor -> bridges.to(successor.site()).isPresent())
        .findFirst();
  }

  private Stream<Member> successors(Cells cells, Predicate<String> isFree) {
    return cells.ranked(slot, cell).stream()
        .filter(member -> Cells.isFast(member) && isFree.test(member.site()))
        .limit(SUCCESSORS_CONSIDERED);
  }

  /**
   * For when nobody is left: a few of the suspected may be there after all.
   *
   * @return how many times {@code over} will be run
   */
  public int takeSecondLooks(Runnable over) {
    int taken = 0;
    for (Member member : new Cells(overlay.roster(), bits).ranked(slot, cell)) {
      if (taken < MOST_SECOND_LOOKS && overlay.detector().takeSecondLook(member.site(), over)) {
        taken++;
      }
    }
    return taken;
  }

  /** For as long as nobody is left. One that starts again dials only its own neighbours. */
  public void retryAFew() {
    List<Member> members = new Cells(overlay.roster(), bits).members(cell);
    for (int tried = 0; tried < Math.min(MOST_SECOND_LOOKS, members.size()); tried++) {
      overlay.detector().retryNow(members.get(retries++ % members.size()).site());
    }
  }

  private boolean isEligible(String site) {
    return !site.equals(passedOver) && isAvailable(site);
  }

  private boolean isAvailable(String site) {
    return !appointed.contains(site) && !overlay.detector().suspects(site);
  }
}
