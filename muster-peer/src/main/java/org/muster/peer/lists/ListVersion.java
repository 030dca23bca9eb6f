package org.muster.peer.lists;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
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
 * A named list's file. Its rows, their history and their restriction are written together, so no
 * crash can part them.
 *
 * @param skipped how many lines of the text gave no row
 */
record ListVersion(
    ListSource source,
    long fetchedAtMillis,
    ListTable table,
    ListHistory history,
    int skipped,
    boolean endedInNewline,
    List<String> notes) {

  /** A file of release 0.4.0 has dates in place of a history. */
  @JsonCreator
  static ListVersion read(
      @JsonProperty("source") ListSource source,
      @JsonProperty("fetched_at_millis") long fetchedAtMillis,
      @JsonProperty("table") ListTable table,
      @JsonProperty("history") @Nullable ListHistory history,
      @JsonProperty("added_at_millis") List<Long> addedAtMillis,
      @JsonProperty("skipped") int skipped,
      @JsonProperty("ended_in_newline") boolean endedInNewline,
      @JsonProperty("notes") List<String> notes) {
    ListHistory known =
        history == null ? ListHistory.ofDates(addedAtMillis, fetchedAtMillis) : history;
    return new ListVersion(source, fetchedAtMillis, table, known, skipped, endedInNewline, notes);
  }

  /**
   * Throws unless the download is a whole list that may take the last one's place.
   *
   * @param inForce its restriction goes on, unless the source or the text gives another label
   * @param last its file, unless that is damaged
   * @param readByAll see {@link ListHistory#after}
   */
  static ListVersion of(
      ListSource source,
      Download download,
      @Nullable NamedList inForce,
      @Nullable ListVersion last,
      long readByAll,
      long now)
      throws IOException {
    String text;
    try (var in = Files.newInputStream(download.file())) {
      text = TextInput.reader(in).readAllAsString();
    }
    IndicatorFile file = parse(text);
    ListVersion next =
        new ListVersion(
            inForce == null ? source : source.replacing(inForce.source(), file.marking()),
            now,
            inForce == null || file.marking() != null
                ? file.table()
                : file.table().marked(inForce.tlp()),
            last == null
                ? ListHistory.first(file.table(), now)
                : last.history.after(last.table, file.table(), readByAll, now),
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

  /** Those entries, as a question reads them. */
  AttachedList encode(NamedLists.Selection selection) throws RefusedListException {
    try {
      return AttachedList.of(
          source.name(),
          Lists.transform(
              table.columns(), column -> new AttachedList.Column(column.name(), column.type())),
          history.rows(table, selection));
    } catch (IllegalArgumentException unusable) {
      throw unusable(unusable);
    }
  }
}
