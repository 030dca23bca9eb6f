package org.muster.lab.testpact;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How the numbered sites of a test pact become members. The first {@code founders} are in the
 * charter, the rest of the first {@code sites} are admitted as the pact starts, and any others are
 * admitted while it runs.
 *
 * @param cellSize for the charter: about how many sites make a cell, or 0 for the usual number
 */
public record Enrolment(int sites, int founders, int cellSize) {
  /** How many later sites name each site as a contact. */
  private static final int FAN_OUT = 8;

  private static final int MOST_JOINING_AT_ONCE = 128;

  /** Up to this size, every site is a contact of every other. */
  private static final int SMALL_PACT = 8;

  public Enrolment {
    checkArgument(sites >= 1, "A pact needs one site at least.");
    checkArgument(founders >= 1 && founders <= sites, "From 1 to %s sites can be founders.", sites);
  }

  /**
   * As in a real pact: three founders, or fewer where that would be over a quarter of the sites.
   */
  public static Enrolment withFewFounders(int sites) {
    return new Enrolment(sites, Math.clamp(sites / 4, 1, 3), 0);
  }

  /**
   * Whether the site starts with the roster of the first sites on its disk, as in a pact that grew
   * earlier. In a small pact the sites really join instead. For thousands to join at once, every
   * record would have to be sent to every site, which is gigabytes.
   */
  public boolean hasJoinedEarlier(int number) {
    return number < sites && sites - founders > MOST_JOINING_AT_ONCE;
  }

  /**
   * Half of the first sites, for tests of sites that cannot be dialled. They leave out the
   * founders, the founders' contacts and the tree of {@link #contactsOf}, through which the pact
   * starts.
   */
  public IntStream firewalledHalf() {
    checkArgument(sites >= 16, "Half of the sites can be firewalled only from 16 sites on.");
    int first = Math.max(founders + 2, sites / FAN_OUT + 2);
    return IntStream.range(first, first + sites / 2);
  }

  public boolean isFounder(int number) {
    return number < founders;
  }

  /**
   * The generation of a site's admission. Roles go to the earliest generations, so the sites that
   * start together share one, and each later site has a higher one.
   */
  public long generationOf(int number) {
    return 1L + Math.max(0, number + 1 - sites);
  }

  /**
   * The sites that one is configured to contact. Two earlier sites form a tree through which the
   * pact starts, so that no founder serves everyone. Two admitted sites let the site find the pact
   * again after a lost disk, when the founders may be gone.
   */
  public List<Integer> contactsOf(int number) {
    if (sites <= SMALL_PACT && founders < sites) {
      return IntStream.range(0, sites).filter(other -> other != number).boxed().toList();
    }
    IntStream earlier =
        IntStream.of(number / FAN_OUT, number / FAN_OUT + 1)
            .filter(other -> other < number && !isFounder(number));
    IntStream admitted =
        IntStream.rangeClosed(1, Math.min(2, sites - founders))
            .map(step -> founders + Math.floorMod(number + step - founders, sites - founders));
    return IntStream.concat(earlier, admitted)
        .filter(other -> other != number)
        .distinct()
        .boxed()
        .toList();
  }
}
