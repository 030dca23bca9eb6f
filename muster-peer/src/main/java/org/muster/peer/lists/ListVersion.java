package org.muster.peer.lists;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.IndicatorFile;
import org.muster.client.lists.ListTable;
import org.muster.core.files.TextInput;
import org.muster.ingest.progress.ListWording;
import org.muster.ingest.sources.Download;
import org.muster.ingest.sources.RefusedListException;
import org.muster.peer.api.ListCalls;
import org.muster.peer.http.HttpException;
import org.muster.sql.lists.AttachedList;

/**
 * A named list's file. Its rows, their ages and their restriction are written together, so no crash
 * can part them.
 *
 * @param addedAtMillis for each row, when its indicator came into the list. Each version's new rows
 *     are later than all others, even if the clock has been set back
 * @param skipped how many lines of the text gave no row
 */
record ListVersion(
    ListSource source,
    long fetchedAtMillis,
    ListTable table,
    List<Long> addedAtMillis,
    int skipped,
    boolean endedInNewline,
    List<String> notes) {

  /**
   * Throws unless the download is a whole list that may take the last one's place.
   *
   * @param last null if there is none. If it had other settings, only its rows' ages count
   */
  static ListVersion of(ListSource source, Download download, @Nullable ListVersion last, long now)
      throws IOException {
    String text;
    try (var in = Files.newInputStream(download.file())) {
      text = TextInput.reader(in).readAllAsString();
    }
    IndicatorFile file = parse(text);
    ListVersion next =
        new ListVersion(
            source,
            now,
            file.table(),
            ages(file.table(), last, now),
            file.skipped(),
            text.endsWith("\n"),
            file.notes());
    next.checkIsNoError(text);
    return next;
  }

  private static IndicatorFile parse(String text) throws RefusedListException {
    try {
      return ListCalls.read(text);
    } catch (HttpException | IllegalArgumentException unusable) {
      throw unusable(unusable);
    }
  }

  private static RefusedListException unusable(Exception why) {
    return new RefusedListException("it is no usable list (" + why.getMessage() + ")");
  }

  /** A server's error often names its client's address, which then reads as an entry. */
  private void checkIsNoError(String text) throws RefusedListException {
    ListWording wording = new ListWording();
    wording.begin(text.strip().lines().findFirst().orElse(""));
    wording.entry();
    if (table.rows().isEmpty()) {
      throw new RefusedListException("it has no entries");
    } else if (text.stripLeading().startsWith("<")
        || (table.rows().size() == 1 && wording.isOneAddressAmidWords())) {
      throw new RefusedListException("it reads like a server's error");
    }
  }

  /** Throws if this refresh is unlike the version before it, as a damaged one would be. */
  void checkFollows(ListVersion last, Download download) throws RefusedListException {
    if (!download.announcesItsEnd() && last.endedInNewline && !endedInNewline) {
      throw new RefusedListException("the reply breaks off inside a line");
    } else if (isMostlySkipped() && !last.isMostlySkipped()) {
      throw new RefusedListException("most of its lines give no entry");
    } else if (!columnNames().containsAll(last.columnNames())) {
      throw new RefusedListException(
          "it lacks some of the columns %s (if that is right, add the list again)"
              .formatted(last.columnNames()));
    }
  }

  private boolean isMostlySkipped() {
    return skipped > table.rows().size();
  }

  private List<String> columnNames() {
    return Lists.transform(table.columns(), ListTable.Column::name);
  }

  private static List<Long> ages(ListTable table, @Nullable ListVersion last, long now) {
    Map<List<@Nullable String>, Long> known = new HashMap<>();
    if (last != null) {
      for (int row = 0; row < last.addedAtMillis.size(); row++) {
        known.put(indicator(last.table, row), last.addedAtMillis.get(row));
      }
    }
    long added = last == null ? now : Math.max(now, last.newestMillis() + 1);
    return IntStream.range(0, table.rows().size())
        .mapToObj(row -> known.getOrDefault(indicator(table, row), added))
        .toList();
  }

  /** Its address, since feeds keep changing the scores and dates beside it. Otherwise the row. */
  private static List<@Nullable String> indicator(ListTable table, int index) {
    List<@Nullable String> row = table.rows().get(index);
    List<@Nullable String> addresses = new ArrayList<>();
    for (int column = 0; column < row.size(); column++) {
      if (table.columns().get(column).type().equals("inet") && row.get(column) != null) {
        addresses.add(row.get(column));
      }
    }
    return addresses.isEmpty() ? row : addresses;
  }

  long newestMillis() {
    return addedAtMillis.stream().reduce(0L, Math::max);
  }

  /** The rows whose time of coming passes the test, as a question reads them. */
  AttachedList encode(LongPredicate addedAt) throws RefusedListException {
    try {
      return AttachedList.of(
          source.name(),
          Lists.transform(
              table.columns(), column -> new AttachedList.Column(column.name(), column.type())),
          IntStream.range(0, table.rows().size())
              .filter(row -> addedAt.test(addedAtMillis.get(row)))
              .mapToObj(table.rows()::get)
              .toList());
    } catch (IllegalArgumentException unusable) {
      throw unusable(unusable);
    }
  }
}
