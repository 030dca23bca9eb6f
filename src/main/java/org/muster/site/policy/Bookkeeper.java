package org.muster.site.policy;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.site.audit.AuditEntry;
import org.muster.site.audit.AuditEntry.Asked;
import org.muster.site.audit.AuditEntry.Outcome;
import org.muster.site.audit.AuditEntry.Output;
import org.muster.site.audit.AuditEntry.Release;
import org.muster.site.audit.AuditFiles;
import org.muster.site.audit.AuditLog;
import org.muster.site.policy.RecentQuestions.Question;
import org.slf4j.LoggerFactory;

/**
 * Keeps the audit log and the hourly budgets in step. The budgets are rebuilt from the log at
 * start, so a restart neither refills them nor makes an old question look new.
 */
public final class Bookkeeper implements AutoCloseable {
  private static final String FLOORS_FILE = "floors";
  private static final long SAVE_EVERY_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** Another site chooses these texts, and must not be able to flush the log out with them. */
  private static final int MAX_SQL_CHARACTERS = 8_000;

  private static final int MAX_TEXT_CHARACTERS = 200;

  private final Loop loop;
  private final Disk disk;
  private final AuditLog log;
  private final RecentQuestions recent;

  /** Blocks. Call it before the peer starts. */
  public Bookkeeper(Loop loop, Disk disk, AuditFiles files, long keptBytes) throws IOException {
    this.loop = loop;
    this.disk = disk;
    this.log = new AuditLog(loop, files, keptBytes);
    Optional<ByteString> saved = disk.read(FLOORS_FILE);
    Floors floors = saved.isPresent() ? Floors.parseFrom(saved.get()) : Floors.getDefaultInstance();
    recent = new RecentQuestions(loop, floors);
    files.read(Instant.ofEpochMilli(floors.getUntilMillis()), this::recall);
    loop.schedule(SAVE_EVERY_MILLIS, this::saveFloors);
  }

  /** Notes whose rows passed through this site as a custodian, with their signatures. */
  public void sealed(Query query, List<Receipt> receipts) {
    if (log.hasRoom()) {
      List<byte[]> encoded = receipts.stream().map(Receipt::toByteArray).toList();
      log.add(new AuditEntry(now(), asked(query), Outcome.SEALED, null, 0, null, encoded));
    }
  }

  @Override
  public void close() {
    log.close();
  }

  boolean canRecord() {
    return log.hasRoom();
  }

  Question admit(Query query) throws Declined {
    return recent.admit(
        query.getAskingSite(),
        query.getKey(),
        query.getIssuedAtMillis(),
        query.getTerms().getDeadlineMillis());
  }

  long takenThisHour(Question question, Resource resource) {
    return recent.takenThisHour(question, resource);
  }

  /** The question is null if it was not admitted. */
  void record(
      Query query,
      @Nullable Question question,
      Outcome outcome,
      @Nullable String reason,
      long workMillis,
      @Nullable Release release) {
    String why = reason == null ? null : shorten(reason, MAX_TEXT_CHARACTERS);
    var entry = new AuditEntry(now(), asked(query), outcome, why, workMillis, release, null);
    log.add(entry);
    if (question != null) {
      charge(question, entry);
    }
  }

  private void recall(AuditEntry entry) {
    if (entry.outcome() != Outcome.SEALED && !RecentQuestions.isReplay(entry.reason())) {
      Asked asked = entry.asked();
      long age = Math.max(0, loop.wallClock() - entry.time().toEpochMilli());
      long key = HexFormat.fromHexDigitsToLong(asked.query());
      charge(recent.remember(asked.site(), key, asked.issuedAtMillis(), age), entry);
    }
  }

  private void charge(Question question, AuditEntry entry) {
    recent.charge(question, Resource.WORK_MILLIS, entry.workMillis());
    Release release = entry.release();
    if (release != null) {
      recent.charge(question, Resource.BYTES, release.bytes());
      for (Output output : release.outputs()) {
        recent.charge(question, Resource.parse(output.detail()), output.rows());
      }
    }
  }

  private void saveFloors() {
    ByteString floors = recent.floors().toByteString();
    loop.offload(
        () -> {
          try {
            disk.write(FLOORS_FILE, floors);
          } catch (IOException e) {
            // Nothing is lost: the next start just reads more of the log.
            LoggerFactory.getLogger(Bookkeeper.class).warn("Cannot save a file: {}", e.toString());
          }
          return SAVE_EVERY_MILLIS;
        },
        delay -> loop.schedule(delay, this::saveFloors));
  }

  private String now() {
    return Instant.ofEpochMilli(loop.wallClock()).toString();
  }

  private static Asked asked(Query query) {
    return new Asked(
        query.getAskingSite(),
        shorten(query.getAnalyst(), MAX_TEXT_CHARACTERS),
        HexFormat.of().toHexDigits(query.getKey()),
        query.getIssuedAtMillis(),
        query.getAsOfMillis(),
        shorten(query.getSql(), MAX_SQL_CHARACTERS));
  }

  private static String shorten(String text, int characters) {
    return Ascii.truncate(text, characters, "...");
  }
}
