package org.muster.client;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.databind.InjectableValues;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.muster.client.Addressees.Sites;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSites;
import org.muster.core.runtime.StoppableReader;

/**
 * An answer, as docs/api.md describes it.
 *
 * @param id empty for a local answer
 * @param totalRows how many rows all the pages of a local answer have
 * @param nextPage names the page after this one, if a local answer has one
 * @param json the whole answer, exactly as the peer sent it
 */
public record Answer(
    String id,
    String sql,
    String asOf,
    List<Column> columns,
    List<List<JsonNode>> rows,
    List<Warning> warnings,
    Manifest manifest,
    @Nullable Sites sites,
    boolean local,
    long totalRows,
    @Nullable String nextPage,
    @JacksonInject("json") String json) {
  /** Answers from older releases have no warnings. */
  public Answer {
    Objects.requireNonNull(columns);
    Objects.requireNonNull(rows);
    id = Objects.requireNonNullElse(id, "");
    warnings = Objects.requireNonNullElse(warnings, List.of());
  }

  /** What files call it: its ID, or for a local answer its time. */
  public String name() {
    return local ? "local-" + asOf.replace(":", "") : id;
  }

  /** The same answer, shown with other columns. */
  public Answer showing(
      List<Column> newColumns, List<List<JsonNode>> newRows, List<Warning> newWarnings) {
    return new Answer(
        id,
        sql,
        asOf,
        newColumns,
        newRows,
        newWarnings,
        manifest,
        sites,
        local,
        totalRows,
        nextPage,
        json);
  }

  /** Something that a reader of the rows should know. */
  public record Warning(String code, String message) {}

  /** One column of the answer. Its type is named as in PostgreSQL. */
  public record Column(String name, String type) {}

  /**
   * The sites that an answer covers, and those that it does not. Every member is in exactly one of
   * the lists.
   */
  public record Manifest(int members, List<Covered> covered, List<Missing> missing) {}

  /** A site that is counted, and its snapshot. */
  public record Covered(
      String site,
      String snapshot,
      long sequence,
      @Nullable String newestRecord,
      @Nullable String retainedFrom,
      boolean masked,
      @Nullable String oldestRecord,
      long heldRecords,
      List<Gap> gaps,
      @Nullable List<Gap> lateRecords) {
    public Covered {
      gaps = Objects.requireNonNullElse(gaps, List.of());
    }
  }

  /** A span of time of which a site lacks records, and how many if it knows. */
  public record Gap(String from, String to, String cause, @Nullable Long records) {}

  /**
   * A site that is not counted, and why. The fields after the reason are for a site that has
   * declined, and amounts are in the unit of its rule.
   *
   * @param needed what the question would have taken
   * @param left what is left of the asking site's budget for the hour
   * @param perQuery the most that one question may take, if this one needs more
   */
  public record Missing(
      String site,
      String reason,
      @Nullable String rule,
      @Nullable Long needed,
      @Nullable Long left,
      @Nullable Long perQuery,
      @Nullable Long retryAfterSeconds) {
    public Missing(String site, String reason) {
      this(site, reason, null, null, null, null, null);
    }

    public static List<Missing> of(List<MissingSite> sites) {
      return sites.stream()
          .map(site -> Json.MAPPER.convertValue(MissingSites.fields(site), Missing.class))
          .toList();
    }
  }

  public static Answer parse(String json) throws IOException {
    return Json.MAPPER
        .readerFor(Answer.class)
        .with(new InjectableValues.Std().addValue("json", json))
        .readValue(new StoppableReader(json));
  }
}
