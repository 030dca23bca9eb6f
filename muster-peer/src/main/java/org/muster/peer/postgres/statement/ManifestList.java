package org.muster.peer.postgres.statement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.sql.lists.AttachedList;

/** An answer's manifest as a list, so that a question can read it like any other table. */
final class ManifestList {
  static final String NAME = "muster_manifest";

  private static final List<AttachedList.Column> COLUMNS =
      List.of(
          new AttachedList.Column("site", "text"),
          new AttachedList.Column("covered", "boolean"),
          new AttachedList.Column("reason", "text"),
          new AttachedList.Column("snapshot", "text"),
          new AttachedList.Column("sequence", "bigint"),
          new AttachedList.Column("newest_record", "timestamp"),
          new AttachedList.Column("retained_from", "timestamp"),
          new AttachedList.Column("masked", "boolean"),
          new AttachedList.Column("oldest_record", "timestamp"),
          new AttachedList.Column("held_records", "bigint"),
          new AttachedList.Column("gaps", "bigint"));

  static final AttachedList EMPTY = AttachedList.of(NAME, COLUMNS, List.of());

  private ManifestList() {}

  static AttachedList of(Answer.Manifest manifest) throws SqlError {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (Answer.Covered site : manifest.covered()) {
      rows.add(
          row(
              site.site(),
              "true",
              null,
              site.snapshot(),
              Long.toString(site.sequence()),
              site.newestRecord(),
              site.retainedFrom(),
              Boolean.toString(site.masked()),
              site.oldestRecord(),
              Long.toString(site.heldRecords()),
              Integer.toString(site.gaps().size())));
    }
    for (Answer.Missing site : manifest.missing()) {
      rows.add(row(site.site(), "false", site.reason()));
    }
    try {
      return AttachedList.of(NAME, COLUMNS, rows);
    } catch (IllegalArgumentException unusable) {
      throw new SqlError(State.QUERY_FAILED, String.valueOf(unusable.getMessage()));
    }
  }

  /** The columns that are not given are NULL. */
  private static List<@Nullable String> row(@Nullable String... values) {
    return Arrays.asList(Arrays.copyOf(values, COLUMNS.size()));
  }
}
