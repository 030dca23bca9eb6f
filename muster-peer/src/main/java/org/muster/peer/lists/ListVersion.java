package org.muster.peer.lists;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.IndicatorFile;
import org.muster.client.lists.ListTable;
import org.muster.core.files.TextInput;
import org.muster.core.lists.FeedJudge;
import org.muster.core.lists.ListShape;
import org.muster.core.lists.RefusedListException;
import org.muster.ingest.sources.Download;
import org.muster.peer.api.ListCalls;
import org.muster.peer.http.HttpException;
import org.muster.sql.lists.AttachedList;

/**
 * A named list's file. Its rows, their history and their restriction are written together, so no
 * crash can part them.
 *
 * @param heading see {@link IndicatorFile#heading}
 */
record ListVersion(
    ListSource source,
    long fetchedAtMillis,
    ListTable table,
    ListHistory history,
    ListShape shape,
    List<String> heading,
    List<String> notes) {

  /**
   * A file of release 0.4.0 has dates in place of a history, and counts in place of a shape. That
   * release overlooked a column of labels.
   */
  @JsonCreator
  static ListVersion read(
      @JsonProperty("source") ListSource source,
      @JsonProperty("fetched_at_millis") long fetchedAtMillis,
      @JsonProperty("table") ListTable table,
      @JsonProperty("history") @Nullable ListHistory history,
      @JsonProperty("added_at_millis") List<Long> addedAtMillis,
      @JsonProperty("shape") @Nullable ListShape shape,
      @JsonProperty("heading") @Nullable List<String> heading,
      @JsonProperty("skipped") int skipped,
      @JsonProperty("ended_in_newline") boolean endedInNewline,
      @JsonProperty("notes") List<String> notes) {
    ListHistory known =
        history == null ? ListHistory.ofDates(addedAtMillis, fetchedAtMillis) : history;
    return new ListVersion(
        source,
        fetchedAtMillis,
        shape == null ? table.markedByItsCells() : table,
        known,
        shape == null ? ListShape.ofCounts(table.rows().size(), skipped, endedInNewline) : shape,
        heading == null ? List.of() : heading,
        notes);
  }

  /**
   * The file as the version after another.
   *
   * @param inForce its restriction goes on, unless the source or the text gives another label
   * @param last its file, unless that is damaged
   */
  static ListVersion of(
      ListSource source,
      IndicatorFile file,
      @Nullable NamedList inForce,
      @Nullable ListVersion last,
      ListHistory.Watches watches,
      long now) {
    return new ListVersion(
        inForce == null ? source : source.replacing(inForce.source(), file.marking()),
        now,
        inForce == null || file.marking() != null
            ? file.table()
            : file.table().marked(inForce.tlp()),
        last == null
            ? ListHistory.first(file.table(), now)
            : last.history.after(last.table, file.table(), watches, now),
        file.survey().shape(),
        file.heading(),
        file.notes());
  }

  /**
   * Reads a download, and throws unless it is a whole list. It is empty if the judge wants to see
   * the next one first.
   *
   * @param last the version whose form it must have, if any
   */
  static Optional<IndicatorFile> judged(
      Download download, FeedJudge judge, @Nullable ListVersion last) throws IOException {
    IndicatorFile file;
    try (var in = Files.newInputStream(download.file())) {
      file = ListCalls.read(TextInput.reader(in).readAllAsString());
    } catch (HttpException | IllegalArgumentException unusable) {
      throw unusable(unusable);
    }
    List<List<@Nullable String>> rows = file.table().rows();
    if (rows.isEmpty()) {
      throw new RefusedListException("it has no entries");
    }
    boolean wasListed = last != null && last.table.rows().contains(rows.getLast());
    if (!judge.admits(
        file.survey(), last == null ? null : last.shape, wasListed, download.announcesItsEnd())) {
      return Optional.empty();
    }
    try {
      return Optional.of(last == null ? file : file.following(last.table, last.heading));
    } catch (IllegalArgumentException unlike) {
      throw new RefusedListException(
          unlike.getMessage() + " (if that is right, add the list again)");
    }
  }

  private static RefusedListException unusable(Exception why) {
    return new RefusedListException("it is no usable list (" + why.getMessage() + ")");
  }

  /** Those entries, as a question reads them. */
  AttachedList encode(NamedLists.Selection selection) throws RefusedListException {
    try {
      return AttachedList.of(
          source.name(),
          Lists.transform(
              table.columns(), column -> new AttachedList.Column(column.name(), column.type())),
          history.by(table, selection.matched()).rows(table, selection));
    } catch (IllegalArgumentException unusable) {
      throw unusable(unusable);
    }
  }
}
