package org.muster.peer.audit;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log: a question, and what this site did about it.
 *
 * @param at this site's clock, in ISO 8601
 * @param reason why no rows were released. It is never sent to the asker
 * @param charged what was taken from the asking site's budgets, by their names in the policy
 * @param recipients the peers to which the rows were sent
 * @param receipts for {@link Outcome#SEALED}: each site's signature, as an encoded {@code Receipt}
 * @param packedSql all of the SQL, if that in {@code asked} is cut. It is stored only with the
 *     start
 */
public record AuditEntry(
    String at,
    Asked asked,
    Outcome outcome,
    @Nullable String reason,
    @Nullable Map<String, Long> charged,
    @Nullable Release release,
    @Nullable List<String> recipients,
    @Nullable List<byte[]> receipts,
    @Nullable String packedSql) {

  public AuditEntry(
      String at,
      Asked asked,
      Outcome outcome,
      @Nullable String reason,
      @Nullable Map<String, Long> charged,
      @Nullable Release release,
      @Nullable List<String> recipients,
      @Nullable List<byte[]> receipts) {
    this(at, asked, outcome, reason, charged, release, recipients, receipts, null);
  }

  /** How the site's part began or ended. */
  public enum Outcome {
    /**
     * The question is about to run. If no entry for its end follows, it is still running, or the
     * process ended while it ran.
     */
    STARTED,
    RELEASED,
    /** Rows that had been released were sent to a further peer, by this site or its aggregator. */
    COPIED,
    /** The site's policy declined the question. */
    DECLINED,
    /**
     * The question was a replay, or part of a flood. At most one such entry a minute is logged for
     * each asking site.
     */
    TURNED_AWAY,
    /** The site was stale, overloaded or broken. */
    ABSENT,
    /** The question itself was at fault. */
    FAILED,
    /** The question was cancelled before any rows were released. */
    CANCELLED,
    /** As an aggregator, this site merged other sites' rows. */
    SEALED,
    /** As an aggregator or a reducer, this site sent rows on. Its own may be among them. */
    FORWARDED,
    /** One of this site's own analysts asked a local question. Nothing left the site. */
    LOCAL;

    /** Returns whether this outcome begins or ends a question that the site had admitted. */
    public boolean wasAdmitted() {
      return this != COPIED
          && this != TURNED_AWAY
          && this != SEALED
          && this != FORWARDED
          && this != LOCAL;
    }
  }

  /**
   * What the asking site signed. The analyst and the SQL are empty unless the entry's outcome
   * {@link Outcome#wasAdmitted}, or is {@link Outcome#LOCAL}.
   *
   * @param analyst as that site names them
   * @param query the question's key, in hexadecimal, as in the answer
   * @param sql what that site says that the plan does. {@link Release} says what it really took
   */
  public record Asked(
      String site,
      String analyst,
      String query,
      long issuedAtMillis,
      long asOfMillis,
      String sql) {}

  /**
   * Describes the rows that were released, and the snapshot that they came from.
   *
   * @param rowsDigest the hash of the rows, which the site signs. Earlier releases did not log it
   * @param columns the stored columns that the rows' values were made from
   * @param plan the encoded plan. 0.2.0 logged it only if it followed a hint or read a list
   */
  @SuppressWarnings("ArrayRecordComponent") // Jackson writes an array of bytes as Base64.
  public record Release(
      String snapshot,
      long sequence,
      long rows,
      long bytes,
      byte @Nullable [] rowsDigest,
      @Nullable List<String> columns,
      @JsonProperty("hinted_plan") byte @Nullable [] plan) {}

  Instant time() {
    return Instant.parse(at);
  }

  /** As much of the question's SQL as this entry has. */
  public String sql() {
    return packedSql == null ? asked.sql() : PackedSql.unpack(packedSql);
  }

  /** Leaves out what may be large: the receipts, the plan, and the end of a long SQL text. */
  public AuditEntry withoutAttachments() {
    Release brief =
        release == null
            ? null
            : new Release(
                release.snapshot(),
                release.sequence(),
                release.rows(),
                release.bytes(),
                release.rowsDigest(),
                release.columns(),
                null);
    return new AuditEntry(at, asked, outcome, reason, charged, brief, recipients, null);
  }

  /** Returns this entry, with the charges and the SQL of the question's start. */
  AuditEntry withStart(AuditEntry other) {
    Map<String, Long> both = new LinkedHashMap<>(requireNonNullElse(charged, Map.of()));
    requireNonNullElse(other.charged, Map.<String, Long>of())
        .forEach((resource, amount) -> both.merge(resource, amount, Long::sum));
    return new AuditEntry(
        at, asked, outcome, reason, both, release, recipients, receipts, other.packedSql);
  }
}
