package org.muster.peer.lists;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.ListTable;
import org.muster.core.plan.ListEncoding;
import org.muster.peer.lists.NamedLists.Selection;
import org.muster.peer.lists.NamedLists.Version;

/**
 * In which of a list's numbered versions each entry came, and which entries have left since a watch
 * last read it. No clock decides what is new.
 *
 * @param grewAtMillis when an entry last came. It is only shown
 * @param addedIn for each row of the present version, the number of the one that brought it
 * @param droppedUpTo some entries that came by this version have left, and could not be kept
 */
record ListHistory(
    Version version,
    long grewAtMillis,
    List<Long> addedIn,
    List<Departed> departed,
    long droppedUpTo) {
  record Departed(List<@Nullable String> row, long addedIn, long leftIn) {}

  static ListHistory first(ListTable table, long now) {
    Version version = new Version(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), 1);
    return new ListHistory(
        version, now, Collections.nCopies(table.rows().size(), 1L), List.of(), 0);
  }

  /**
   * Release 0.4.0 dated the entries, and its watches' marks are such dates. They serve as numbers.
   */
  static ListHistory ofDates(List<Long> addedAtMillis, long fetchedAtMillis) {
    long newest = addedAtMillis.stream().reduce(0L, Math::max);
    Version version = new Version(0, Math.max(newest, fetchedAtMillis));
    return new ListHistory(version, newest, addedAtMillis, List.of(), 0);
  }

  /**
   * The history once {@code next} has replaced {@code last}. Its number rises only if an entry has
   * come or left.
   *
   * @param readByAll the entries that had left by this version need not be kept
   */
  ListHistory after(ListTable last, ListTable next, long readByAll, long now) {
    long number = version.number() + 1;
    Map<List<@Nullable String>, Long> known = new HashMap<>();
    for (int row = 0; row < addedIn.size(); row++) {
      known.put(indicator(last, last.rows().get(row)), addedIn.get(row));
    }
    Set<List<@Nullable String>> present = new HashSet<>();
    List<Long> added = new ArrayList<>();
    for (List<@Nullable String> row : next.rows()) {
      List<@Nullable String> indicator = indicator(next, row);
      present.add(indicator);
      added.add(known.getOrDefault(indicator, number));
    }
    List<Departed> gone =
        Stream.concat(
                departed.stream(),
                IntStream.range(0, addedIn.size())
                    .mapToObj(row -> new Departed(last.rows().get(row), addedIn.get(row), number)))
            .filter(each -> each.leftIn > readByAll && !present.contains(indicator(last, each.row)))
            .sorted(Comparator.comparingLong(Departed::addedIn).reversed())
            .toList();
    int room =
        last.columns().equals(next.columns())
            ? Math.clamp(ListEncoding.MOST_ROWS - added.size(), 0, gone.size())
            : 0;
    return new ListHistory(
        present.equals(known.keySet()) ? version : new Version(version.lineage(), number),
        added.contains(number) ? now : grewAtMillis,
        added,
        gone.subList(0, room),
        room < gone.size() ? Math.max(droppedUpTo, gone.get(room).addedIn) : droppedUpTo);
  }

  List<List<@Nullable String>> rows(ListTable table, Selection selection) {
    return Stream.concat(
            IntStream.range(0, addedIn.size())
                .filter(row -> selection.takes(addedIn.get(row), Long.MAX_VALUE))
                .mapToObj(table.rows()::get),
            departed.stream()
                .filter(each -> selection.takes(each.addedIn, each.leftIn))
                .map(Departed::row))
        .toList();
  }

  /** The version in which the last of the kept entries left, or 0. */
  long lastLeftIn() {
    return departed.stream().mapToLong(Departed::leftIn).max().orElse(0);
  }

  /** Its address, since feeds keep changing the scores and dates beside it. Otherwise the row. */
  private static List<@Nullable String> indicator(ListTable table, List<@Nullable String> row) {
    List<@Nullable String> addresses = new ArrayList<>();
    for (int column = 0; column < row.size(); column++) {
      if (table.columns().get(column).type().equals("inet") && row.get(column) != null) {
        addresses.add(row.get(column));
      }
    }
    return addresses.isEmpty() ? row : addresses;
  }
}
