package org.muster.peer.lists;

import static java.util.Objects.requireNonNullElse;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.IndicatorFile;
import org.muster.client.lists.ListTable;
import org.muster.client.lists.Tlp;
import org.muster.core.lists.RefusedListException;
import org.muster.core.plan.ListEncoding;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.sources.Download;
import org.muster.sql.lists.AttachedList;

/**
 * What the peer keeps in memory of a list's version in force.
 *
 * @param lastLeftIn see {@link ListHistory#lastLeftIn}
 * @param problem why the latest refresh failed, if it did
 */
record NamedList(
    ListSource source,
    AttachedList content,
    List<ListTable.Column> columns,
    Tlp tlp,
    long fetchedAtMillis,
    NamedLists.Version version,
    long lastLeftIn,
    long grewAtMillis,
    List<String> notes,
    @Nullable String problem) {
  /** A failing feed is tried this often, unless its own interval is shorter. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  static NamedList of(ListVersion version) throws IOException {
    AttachedList content = version.encode(NamedLists.Selection.PRESENT);
    if (content.content().size() > ListEncoding.MOST_BYTES) {
      throw new RefusedListException(
          "its values take more than the 16 MB that a question can read");
    }
    return new NamedList(
        version.source(),
        content,
        version.table().columns(),
        requireNonNullElse(
            version.source().tlp(), requireNonNullElse(version.table().tlp(), Tlp.CLEAR)),
        version.fetchedAtMillis(),
        version.history().version(),
        version.history().lastLeftIn(),
        version.history().grewAtMillis(),
        version.notes(),
        null);
  }

  NamedList failing(String why) {
    return new NamedList(
        source,
        content,
        columns,
        tlp,
        fetchedAtMillis,
        version,
        lastLeftIn,
        grewAtMillis,
        notes,
        why);
  }

  Duration pause() {
    return Duration.ofMillis(Math.min(source.refreshMillis(), LONGEST_PAUSE.toMillis()));
  }

  /** A restart does not make it due: feeds ban eager clients. */
  boolean isDue(long now) {
    return Math.abs(now - fetchedAtMillis) >= source.refreshMillis();
  }

  /** Whether a refresh has failed, or should have ended by now. */
  boolean isStale(long now) {
    return problem != null
        || now - fetchedAtMillis
            > source.refreshMillis() + pause().plus(Download.PATIENCE).toMillis();
  }

  /** A feed's lines may repeat its key, and a file's may be restricted. */
  ObjectNode describe(long now, boolean toAdministrator) {
    boolean mayQuote = toAdministrator && source.url().getHost() == null;
    return JSON.createObjectNode()
        .put("name", source.name())
        .put("source", source.origin())
        .put("refresh_ms", source.refreshMillis())
        .put("tlp", tlp.label())
        .put("rows", content.reference().getRows())
        .putPOJO("columns", columns)
        .put("refreshed_at", Timestamps.format(fetchedAtMillis))
        .put("newest_entry_at", Timestamps.format(grewAtMillis))
        .put("stale", isStale(now))
        .put("problem", problem)
        .putPOJO(
            "notes",
            mayQuote ? notes : notes.stream().map(IndicatorFile::withoutQuotation).toList());
  }
}
