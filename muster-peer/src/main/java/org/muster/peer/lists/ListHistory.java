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
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
 * @param finer the same history for each watch that matches by more than the address
 */
record ListHistory(
    Version version,
    long grewAtMillis,
    List<Long> addedIn,
    List<Departed> departed,
    long droppedUpTo,
    List<Finer> finer) {
  record Departed(List<@Nullable String> row, long addedIn, long leftIn) {}

  /** Here an entry is an address together with its values in these columns. */
  record Finer(List<String> columns, ListHistory history) {}

  /**
   * What the list's watches need.
   *
   * @param readByAll the entries that had left by this version need not be kept
   * @param matched for each, the positions of the columns that it compares with records
   */
  record Watches(long readByAll, List<Set<Integer>> matched) {}

  static ListHistory first(ListTable table, long now) {
    Version version = new Version(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), 1);
    return new ListHistory(
        version, now, Collections.nCopies(table.rows().size(), 1L), List.of(), 0, List.of());
  }

  /**
   * Release 0.4.0 dated the entries, and its watches' marks are such dates. They serve as numbers.
   */
  static ListHistory ofDates(List<Long> addedAtMillis, long fetchedAtMillis) {
    long newest = addedAtMillis.stream().reduce(0L, Math::max);
    Version version = new Version(0, Math.max(newest, fetchedAtMillis));
    return new ListHistory(version, newest, addedAtMillis, List.of(), 0, List.of());
  }

  /**
   * The history once {@code next} has replaced {@code last}. Its number rises only if an entry has
   * come or left.
   */
  ListHistory after(ListTable last, ListTable next, Watches watches, long now) {
    // After a restart, a watch knows its columns only once it has been planned again.
    boolean awaitsAWatch = watches.matched.contains(Set.<Integer>of());
    List<Finer> others =
        Stream.concat(
                watches.matched.stream().map(positions -> identifying(last, positions)),
                finer.stream().filter(_ -> awaitsAWatch).map(Finer::columns))
            .filter(columns -> !columns.isEmpty())
            .distinct()
            .map(
                columns ->
                    new Finer(
                        columns,
                        by(columns).numberedBy(columns, last, next, watches.readByAll, now)))
            .toList();
    ListHistory own = numberedBy(List.of(), last, next, watches.readByAll, now);
    Version newest =
        others.stream()
            .map(each -> each.history.version)
            .reduce(own.version, BinaryOperator.maxBy(Comparator.comparingLong(Version::number)));
    return new ListHistory(
        newest, own.grewAtMillis, own.addedIn, own.departed, own.droppedUpTo, others);
  }

  /** The history as a watch sees it that compares the columns at these positions with records. */
  ListHistory by(ListTable table, Set<Integer> matched) {
    return by(identifying(table, matched));
  }

  private ListHistory by(List<String> columns) {
    ListHistory found =
        finer.stream()
            .filter(each -> each.columns.equals(columns))
            .map(Finer::history)
            .findFirst()
            .orElse(this);
    return new ListHistory(
        version, grewAtMillis, found.addedIn, found.departed, found.droppedUpTo, List.of());
  }

  /** Feeds keep changing an entry's dates, which make no other entry of it. */
  private static List<String> identifying(ListTable table, Set<Integer> matched) {
    return IntStream.range(0, table.columns().size())
        .filter(matched::contains)
        .mapToObj(table.columns()::get)
        .filter(column -> !column.type().matches("inet|date|timestamp.*"))
        .map(ListTable.Column::name)
        .toList();
  }

  private ListHistory numberedBy(
      List<String> columns, ListTable last, ListTable next, long readByAll, long now) {
    long number = version.number() + 1;
    Map<List<@Nullable String>, Long> known = new HashMap<>();
    for (int row = 0; row < addedIn.size(); row++) {
      known.put(indicator(last, last.rows().get(row), columns), addedIn.get(row));
    }
    Set<List<@Nullable String>> present = new HashSet<>();
    List<Long> added = new ArrayList<>();
    for (List<@Nullable String> row : next.rows()) {
      List<@Nullable String> indicator = indicator(next, row, columns);
      present.add(indicator);
      added.add(known.getOrDefault(indicator, number));
    }
    List<Departed> gone =
        Stream.concat(
                departed.stream(),
                IntStream.range(0, addedIn.size())
                    .mapToObj(row -> new Departed(last.rows().get(row), addedIn.get(row), number)))
            .filter(
                each ->
                    each.leftIn > readByAll
                        && !present.contains(indicator(last, each.row, columns)))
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
        room < gone.size() ? Math.max(droppedUpTo, gone.get(room).addedIn) : droppedUpTo,
        List.of());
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
    return LongStream.concat(
            departed.stream().mapToLong(Departed::leftIn),
            finer.stream().mapToLong(each -> each.history.lastLeftIn()))
        .max()
        .orElse(0);
  }

  /**
   * Its address and those further columns, since feeds keep changing the scores and dates beside
   * it. Without an address it is the whole row.
   */
  private static List<@Nullable String> indicator(
      ListTable table, List<@Nullable String> row, List<String> further) {
    List<@Nullable String> values = new ArrayList<>();
    boolean hasAddress = false;
    for (int position = 0; position < row.size(); position++) {
      ListTable.Column column = table.columns().get(position);
      boolean isAddress = column.type().equals("inet") && row.get(position) != null;
      hasAddress |= isAddress;
      if (isAddress || further.contains(column.name())) {
        values.add(row.get(position));
      }
    }
    return hasAddress ? values : row;
  }
}
