package org.muster.sql.tree;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Charges a statement for the heap that its tree takes as it grows. Grouping sets, WITH queries and
 * several rewrites repeat a subtree, so the length of the text does not bound the tree.
 */
public final class TreeMemory {
  /** With its entries in the maps of the nodes that give it and pass it on. */
  private static final long BYTES_OF_A_COLUMN = 200;

  private static final long BYTES_OF_A_TERM = 64;

  private static final long BYTES_OF_A_CHARACTER = 3;

  private static final ScopedValue<LongConsumer> ACCOUNT = ScopedValue.newInstance();

  private TreeMemory() {}

  /** Runs the planning. The account is given each number of bytes, and throws if it has no room. */
  public static <T> T chargeTo(LongConsumer account, Supplier<T> planning) {
    return ScopedValue.where(ACCOUNT, account).call(planning::get);
  }

  static void addColumn() {
    add(BYTES_OF_A_COLUMN);
  }

  public static void addTerms(long count) {
    add(BYTES_OF_A_TERM * count);
  }

  /** For a text that the planner makes up, and that the statement's length does not bound. */
  public static void addCharacters(long count) {
    add(BYTES_OF_A_CHARACTER * count);
  }

  /** The tree shares a text among its uses, but a plan's bytes hold a copy for each. */
  static void addToPlan(String text) {
    addCharacters(text.length());
  }

  private static void add(long bytes) {
    if (ACCOUNT.isBound()) {
      ACCOUNT.get().accept(bytes);
    }
  }
}
