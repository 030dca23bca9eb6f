package org.muster.site.audit;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One question, and what this site did about it.
 *
 * @param at this site's clock, in ISO 8601
 * @param reason for any outcome but {@link Outcome#RELEASED}. It is never sent to the asker
 * @param workMillis how long the question ran on this site's logs
 * @param receipts for {@link Outcome#SEALED}: each site's signature, as an encoded {@code Receipt}
 */
public record AuditEntry(
    String at,
    Asked asked,
    Outcome outcome,
    @Nullable String reason,
    long workMillis,
    @Nullable Release release,
    @Nullable List<byte[]> receipts) {

  /** How the site's part ended. */
  public enum Outcome {
    RELEASED,
    /** By the site's policy. */
    DECLINED,
    /** The site was stale, overloaded or broken. */
    ABSENT,
    /** The question itself was at fault. */
    FAILED,
    /** Given up before anything left. */
    CANCELLED,
    /** As a custodian, this site merged other sites' rows. */
    SEALED
  }

  /**
   * What the asking site signed.
   *
   * @param analyst as that site names them
   * @param query the question's key, in hexadecimal, as in the answer
   * @param sql what that site says that the plan does. {@link Output} says what it really took
   */
  public record Asked(
      String site,
      String analyst,
      String query,
      long issuedAtMillis,
      long asOfMillis,
      String sql) {}

  /** What left, and of which snapshot. */
  public record Release(String snapshot, long sequence, long bytes, List<Output> outputs) {}

  /**
   * One set of rows that left.
   *
   * @param detail the policy's class for them: summary_rows, pair_rows or record_rows
   * @param columns the stored columns that their values were made from
   */
  public record Output(String detail, long rows, List<String> columns) {}

  public Instant time() {
    return Instant.parse(at);
  }
}
