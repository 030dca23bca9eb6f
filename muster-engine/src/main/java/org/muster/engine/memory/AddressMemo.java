package org.muster.engine.memory;

import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;

/**
 * Computes a small number that depends only on one address of a stored row, such as the truth of a
 * condition or the number of a group. It does so once for each address, and remembers the result by
 * the address's code. Ten or more rows usually share an address.
 */
final class AddressMemo {
  /** Writes a number, which must not be negative, for each row of the page. */
  interface Calculation {
    void apply(Page page, int[] numbers);
  }

  private final Scalar codes;
  private final Calculation calculation;
  private final int addresses;
  private final Page unknown;
  private final int[] places = new int[Page.MOST_ROWS];
  private final int[] calculated = new int[Page.MOST_ROWS];

  /** By the code: the number plus one, or zero if it is not known. */
  private int[] known = {};

  /**
   * @param addresses the size of the dictionary that the codes are of
   * @param unknown a page of the memo's own, with the columns of those that it will be given
   */
  AddressMemo(Scalar codes, int addresses, Page unknown, Calculation calculation) {
    this.codes = codes;
    this.addresses = addresses;
    this.unknown = unknown;
    this.calculation = calculation;
  }

  /** Writes the number of each row of the page. */
  void apply(Page page, int[] numbers) {
    known = known.length < addresses ? new int[addresses] : known;
    long[] rowCodes = codes.evaluate(page).getFirst().values();
    int missing = recall(known, rowCodes, page.size(), numbers, places);
    if (missing == 0) {
      return;
    }
    // A source's rows follow one another, so each new address usually comes many times at once.
    int distinct = 0;
    long last = -1;
    for (int i = 0; i < missing; i++) {
      int place = places[i];
      places[distinct] = place;
      distinct += rowCodes[place] == last ? 0 : 1;
      last = rowCodes[place];
    }
    calculation.apply(unknown.turnToSome(page, places, distinct), calculated);
    for (int i = 0; i < distinct; i++) {
      known[(int) rowCodes[places[i]]] = calculated[i] + 1;
    }
    var _ = recall(known, rowCodes, page.size(), numbers, places);
  }

  /** Also writes the places of the rows whose numbers are not known, and counts those. */
  private static int recall(int[] known, long[] codes, int size, int[] numbers, int[] places) {
    int missing = 0;
    for (int row = 0; row < size; row++) {
      int number = known[(int) codes[row]] - 1;
      numbers[row] = number;
      places[missing] = row;
      missing += number >>> 31;
    }
    return missing;
  }
}
