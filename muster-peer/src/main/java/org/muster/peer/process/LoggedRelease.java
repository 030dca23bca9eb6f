package org.muster.peer.process;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.attestation.Subject;
import org.muster.core.query.CoveredSite;
import org.muster.peer.audit.AuditEntry.Release;
import org.muster.peer.audit.AuditFiles;

/**
 * What a site's audit log says of the rows that it put into one answer.
 *
 * @param entries none if the log no longer has the question, and several if the site computed its
 *     rows more than once
 */
record LoggedRelease(List<Release> entries) {
  private static final Duration CLOCK_SLACK = Duration.ofHours(1);

  static LoggedRelease find(AuditFiles audit, Subject subject, CoveredSite snapshot)
      throws IOException {
    // The answer does not say when it was asked, but that was after its records were logged.
    long after =
        snapshot.hasNewestRecordMillis()
            ? Math.min(subject.asOfMillis(), snapshot.getNewestRecordMillis())
            : subject.asOfMillis();
    List<Release> found =
        since(Instant.ofEpochMilli(after).minus(CLOCK_SLACK), audit, subject, snapshot);
    // This site's clock, which dates the entries, may have been slower still.
    return new LoggedRelease(
        found.isEmpty() ? since(Instant.EPOCH, audit, subject, snapshot) : found);
  }

  private static List<Release> since(
      Instant earliest, AuditFiles audit, Subject subject, CoveredSite snapshot)
      throws IOException {
    String key = HexFormat.of().toHexDigits(subject.key());
    String snapshotId = HexFormat.of().formatHex(snapshot.getSnapshot().toByteArray());
    List<Release> found = new ArrayList<>();
    audit.read(
        earliest,
        entry -> {
          if (entry.release() != null
              && entry.release().snapshot().equals(snapshotId)
              && entry.asked().query().equals(key)
              && entry.asked().site().equals(subject.askingSite())) {
            found.add(entry.release());
          }
        });
    return found;
  }

  Optional<byte[]> plan() {
    return entries.stream().flatMap(entry -> Stream.ofNullable(entry.plan())).findFirst();
  }

  /**
   * Adds to a replay the hash that the site signed, and whether the replayed rows have it.
   *
   * @param isExact false if the question has several right results, so that another hash shows
   *     nothing
   */
  void compareWith(ByteString replayed, boolean isExact, ObjectNode replay) {
    if (entries.isEmpty()) {
      replay.put(
          "note",
          "The audit log no longer has this question. These rows are those of a plan that was made again from its SQL, and may not be the ones that the site sent.");
      return;
    }
    List<ByteString> signed =
        entries.stream()
            .flatMap(entry -> Stream.ofNullable(entry.rowsDigest()))
            .map(ByteString::copyFrom)
            .toList();
    replay.put("replayed_digest", replayed.toByteArray());
    if (signed.isEmpty()) {
      replay.put(
          "note",
          "An earlier release logged this question without the hash that it signed, so these rows may not be the ones that the site sent.");
      return;
    }
    boolean matches = signed.contains(replayed);
    replay.put("rows_digest", (matches ? replayed : signed.getLast()).toByteArray());
    if (!matches && !isExact) {
      replay.put(
          "note",
          "This question has a LIMIT without an order, or aggregates floating-point numbers, so it has several right results. These rows are one of them, and the site signed another hash.");
      return;
    }
    replay.put("matches", matches);
    if (!matches) {
      replay.put(
          "note",
          "These are not the very rows that the site signed. They can differ after an upgrade, a withdrawal or retention.");
    }
  }
}
