package org.muster.peer.policy;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.Committer;
import org.muster.core.query.Bundle;
import org.muster.core.query.Decline.Rule;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.peer.audit.AuditEntry;
import org.muster.peer.audit.AuditEntry.Asked;
import org.muster.peer.audit.AuditEntry.Outcome;
import org.muster.peer.audit.AuditEntry.Release;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.audit.AuditLog;
import org.muster.peer.audit.Usage;
import org.slf4j.LoggerFactory;

/**
 * Keeps the audit log and the hourly budgets in step. The budgets are rebuilt from the log at
 * start, so a restart neither refills them nor makes an old question look new.
 */
public final class PolicyLedger implements AutoCloseable {
  private static final String FLOORS_FILE = "floors";
  private static final long SAVE_EVERY_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** Questions that are turned away cost their asker nothing, so only a sample is logged. */
  private static final long TURNED_AWAY_GAP_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Older charges than these are dated by this site's clock alone, to bound the memory. */
  private static final int MOST_RECALLED = 50_000;

  private static final int MAX_TEXT_CHARACTERS = 200;

  /** What an entry is charged for all but its texts. */
  private static final int ENTRY_BYTES = 500;

  /** What an entry is charged for each receipt. */
  private static final int RECEIPT_BYTES = 220;

  /** What a copy of released rows costs the asker, besides its entry. */
  enum Copy {
    /** Nothing, since the release has paid for it. */
    PREPAID,
    /** Its bytes. */
    SPARE,
    /** Its bytes, and the further answer that it could give. */
    FOR_ANOTHER_RESULT,
    /** Its bytes, and all that the rows disclose. */
    SHOWN_TO_ASKER
  }

  /** What an audit entry says was taken, and when by this site's clock. */
  private record Charge(String asker, Map<String, Long> amounts, long atMillis) {}

  private final Loop loop;
  private final Disk disk;
  private volatile Policy policy;
  private final AuditLog log;
  private final RecentQuestions recent;
  private final Budgets budgets;
  private final Meters meters;
  private final Map<String, Long> lastTurnedAway = new HashMap<>();

  /** What the log had since the floors were saved, until {@link #budgets()} has charged it. */
  private final Deque<Charge> recalled = new ArrayDeque<>();

  private volatile LongSupplier agreedMillis = () -> Long.MAX_VALUE;

  /**
   * Blocks. Call it before the peer starts.
   *
   * @param tidier compresses and trims the audit log
   */
  public PolicyLedger(
      Loop loop,
      Committer committer,
      Executor tidier,
      Disk disk,
      AuditFiles files,
      long keptBytes,
      Policy policy)
      throws IOException {
    this.loop = loop;
    this.disk = disk;
    this.policy = policy;
    this.budgets = new Budgets(loop, policy);
    this.meters = new Meters(this::policy);
    Optional<ByteString> saved = disk.read(FLOORS_FILE);
    Floors floors = saved.isPresent() ? Floors.parseFrom(saved.get()) : Floors.getDefaultInstance();
    recent = new RecentQuestions(loop, floors);
    files.readUsage(Instant.ofEpochMilli(floors.getUntilMillis()), this::recall);
    log = new AuditLog(loop, committer, tidier, files, keptBytes);
    loop.schedule(SAVE_EVERY_MILLIS, this::tidy);
  }

  /**
   * Notes whose rows passed through this site as an aggregator, with their signatures, and tells
   * {@code done} whether that is on the disk. The asker's last seal may overdraw its budget, since
   * the sites have by then sent their rows.
   */
  public void sealed(Query query, List<Receipt> receipts, Consumer<Boolean> done) {
    String asker = query.getAskingSite();
    if (!log.hasRoom()
        || exceedsShare(asker)
        || budgets().allowed(asker, Resource.AUDIT_BYTES) == 0) {
      done.accept(false);
      return;
    }
    List<byte[]> encoded = receipts.stream().map(Receipt::toByteArray).toList();
    Map<Resource, Long> cost =
        Map.of(Resource.AUDIT_BYTES, ENTRY_BYTES + (long) RECEIPT_BYTES * receipts.size());
    charge(query, cost);
    log.add(
        new AuditEntry(
            now(), briefly(query), Outcome.SEALED, null, keys(cost), null, null, encoded),
        done);
  }

  @Override
  public void close() {
    log.close();
  }

  /**
   * Logs that one of this site's own analysts is about to read its logs, and tells {@code mayRun}
   * whether the entry is on the disk.
   */
  public void recordLocal(Query query, Consumer<Boolean> mayRun) {
    if (log.hasRoom()) {
      String packedSql = LoggedSql.packedIfCut(query.getSql()).orElse(null);
      log.add(opening(query, Outcome.LOCAL, null, packedSql), mayRun);
    } else {
      mayRun.accept(false);
    }
  }

  /** The share of its hourly budgets for disclosure that an asking site has left here. */
  public double disclosureLeft(String asker) {
    return Math.min(
        budgets().shareLeft(asker, Resource.DISCLOSED_ROWS),
        budgets().shareLeft(asker, Resource.DISCLOSED_BYTES));
  }

  /** The earliest date that a new question from this site can bear, and not pass for a replay. */
  public long earliestIssueTime(String asker) {
    return recent.floorOf(asker) + 1;
  }

  /** The latest date that a question from this site has borne here. */
  public long latestIssueTime(String asker) {
    return recent.latestOf(asker);
  }

  public void honour(Grants grants) {
    budgets.raiseBy(grants::timesFor);
  }

  public Policy policy() {
    return policy;
  }

  /** Holds later questions to another policy. What askers have taken this hour still counts. */
  public void enforce(Policy changed) {
    policy = changed;
    budgets.enforce(changed);
  }

  public Meters meters() {
    return meters;
  }

  /**
   * Sets the source of a time that most linked members have reached. It is called on the loop, and
   * keeps a start under a fast clock from refilling the budgets.
   */
  public void checkClockAgainst(LongSupplier agreedMillis) {
    this.agreedMillis = agreedMillis;
  }

  /** The charges from before the start are dated at first use, when other clocks are known. */
  Budgets budgets() {
    chargeRecalled(0, this::earlierTime);
    return budgets;
  }

  private void chargeRecalled(int kept, LongSupplier clock) {
    if (recalled.size() > kept) {
      long now = clock.getAsLong();
      while (recalled.size() > kept) {
        Charge charge = recalled.removeFirst();
        long age = Math.max(0, now - charge.atMillis());
        for (Resource resource : Resource.values()) {
          long amount = charge.amounts().getOrDefault(resource.key(), 0L);
          budgets.charge(charge.asker(), resource, amount, age);
        }
      }
    }
  }

  /** Whether the audit log takes entries. Thread-safe. */
  public boolean canRecord() {
    return log.hasRoom();
  }

  /**
   * Lets a question in, and charges its asker for the entry that it will get.
   *
   * @return what was charged
   */
  Map<Resource, Long> admit(Query query) throws Declined {
    String asker = query.getAskingSite();
    Map<Resource, Long> entry =
        Map.of(
            Resource.AUDIT_BYTES,
            ENTRY_BYTES + AuditFiles.bytesOf(analystOf(query)) + LoggedSql.bytesOf(query.getSql()));
    try {
      Declined.unless(
          !exceedsShare(asker),
          Rule.AUDIT_BYTES,
          "the audit log is full, and its site has more than an equal share of it");
      budgets().require(asker, entry);
      recent.admit(
          asker, query.getKey(), query.getIssuedAtMillis(), query.getTerms().getDeadlineMillis());
    } catch (Declined no) {
      turnAway(query, no);
      throw no;
    }
    charge(query, entry);
    return entry;
  }

  void charge(Query query, Map<Resource, Long> amounts) {
    amounts.forEach(
        (resource, amount) -> budgets().charge(query.getAskingSite(), resource, amount, 0));
  }

  /**
   * Logs that an admitted question is about to run, and tells {@code done} whether that is on the
   * disk. The entry repeats the texts of the one that will follow, which take almost no room once
   * they are compressed. So the asker pays only for SQL that is too long for that one.
   */
  void recordStart(Query query, Map<Resource, Long> charged, Consumer<Boolean> done)
      throws Declined {
    String packedSql = LoggedSql.packedIfCut(query.getSql()).orElse(null);
    Map<String, Long> total = keys(charged);
    if (packedSql != null) {
      Map<Resource, Long> cost = Map.of(Resource.AUDIT_BYTES, (long) packedSql.length());
      budgets().require(query.getAskingSite(), cost);
      charge(query, cost);
      keys(cost).forEach((key, amount) -> total.merge(key, amount, Long::sum));
    }
    log.add(opening(query, Outcome.STARTED, total, packedSql), done);
  }

  private AuditEntry opening(
      Query query,
      Outcome outcome,
      @Nullable Map<String, Long> charged,
      @Nullable String packedSql) {
    return new AuditEntry(now(), asked(query), outcome, null, charged, null, null, null, packedSql);
  }

  /** Logs that a question ended without rows, and what it was charged since its last entry. */
  void recordEnd(
      Query query, Outcome outcome, @Nullable String reason, Map<Resource, Long> charged) {
    String why = reason == null ? null : shorten(reason, MAX_TEXT_CHARACTERS);
    log.add(new AuditEntry(now(), asked(query), outcome, why, keys(charged), null, null, null));
  }

  /**
   * Logs rows and the recipients of their first copy, and tells {@code done} whether that is on the
   * disk.
   */
  void recordRelease(
      Query query,
      Release release,
      Map<Resource, Long> charged,
      List<String> recipients,
      Consumer<Boolean> done) {
    log.add(
        new AuditEntry(
            now(), asked(query), Outcome.RELEASED, null, keys(charged), release, recipients, null),
        done);
  }

  /**
   * Charges and logs a copy of released rows. It tells {@code done} true once the entry is on the
   * disk, or false if the asker's budgets forbid the copy or the log cannot be written.
   */
  void recordCopy(
      Query query,
      Bundle rows,
      List<String> readers,
      Copy copy,
      Consumer<Map<Resource, Long>> paid,
      Consumer<Boolean> done) {
    String asker = query.getAskingSite();
    if (!log.hasRoom() || exceedsShare(asker)) {
      done.accept(false);
      return;
    }
    Map<Resource, Long> cost = new EnumMap<>(Resource.class);
    cost.put(Resource.AUDIT_BYTES, (long) ENTRY_BYTES);
    try {
      cost.putAll(
          switch (copy) {
            case PREPAID, SPARE -> Map.of();
            case FOR_ANOTHER_RESULT -> new Disclosure(query).ofCopying(rows);
            case SHOWN_TO_ASKER -> new Disclosure(query).ofShowing(rows);
          });
      if (copy != Copy.PREPAID) {
        cost.put(Resource.TRANSIT_BYTES, ReleasedRows.transitBytesOf(rows));
      }
      cost = budgets().billFor(asker, query.getPlan(), cost);
    } catch (Declined no) {
      done.accept(false);
      return;
    }
    charge(query, cost);
    paid.accept(cost);
    AuditEntry copied =
        new AuditEntry(
            now(), briefly(query), Outcome.COPIED, null, keys(cost), null, readers, null);
    log.add(copied, done);
  }

  /**
   * Logs a reader that has the rows already, so it may overdraw the asker's budget by one entry. As
   * with a copy, an old query cannot be replayed for this.
   */
  void recordReader(Query query, String reader) {
    String asker = query.getAskingSite();
    try {
      budgets().require(asker, Map.of(Resource.AUDIT_BYTES, 1L));
      recent.admit(
          asker, query.getKey(), query.getIssuedAtMillis(), query.getTerms().getDeadlineMillis());
    } catch (Declined no) {
      turnAway(query, no);
      return;
    }
    if (log.hasRoom()) {
      Map<Resource, Long> cost = Map.of(Resource.AUDIT_BYTES, (long) ENTRY_BYTES);
      charge(query, cost);
      log.add(
          new AuditEntry(
              now(),
              briefly(query),
              Outcome.COPIED,
              null,
              keys(cost),
              null,
              List.of(reader),
              null));
    }
  }

  /** Logs where a role sends rows. Like a seal, this may overdraw the asker's budget. */
  void recordForwarding(Query query, List<String> recipients, Consumer<Boolean> done) {
    if (!log.hasRoom() || exceedsShare(query.getAskingSite())) {
      done.accept(false);
      return;
    }
    Map<Resource, Long> cost =
        Map.of(
            Resource.AUDIT_BYTES, ENTRY_BYTES + AuditFiles.bytesOf(String.join(" , ", recipients)));
    charge(query, cost);
    log.add(
        new AuditEntry(
            now(), briefly(query), Outcome.FORWARDED, null, keys(cost), null, recipients, null),
        done);
  }

  private boolean exceedsShare(String asker) {
    return policy.limits(Resource.AUDIT_BYTES) && log.isFullFor(asker);
  }

  private void turnAway(Query query, Declined no) {
    Long last = lastTurnedAway.get(query.getAskingSite());
    if (last == null || loop.now() - last >= TURNED_AWAY_GAP_MILLIS) {
      lastTurnedAway.put(query.getAskingSite(), loop.now());
      log.add(
          new AuditEntry(
              now(), briefly(query), Outcome.TURNED_AWAY, no.getMessage(), null, null, null, null));
    }
  }

  private void recall(Usage usage) {
    long atMillis = usage.time().toEpochMilli();
    if (usage.outcome().wasAdmitted()) {
      long age = Math.max(0, loop.wallClock() - atMillis);
      recent.remember(usage.asker(), usage.query(), usage.issuedAtMillis(), age);
    }
    if (!usage.charged().isEmpty()) {
      recalled.add(new Charge(usage.asker(), usage.charged(), atMillis));
      chargeRecalled(MOST_RECALLED, loop::wallClock);
    }
  }

  private long earlierTime() {
    return Math.min(loop.wallClock(), agreedMillis.getAsLong());
  }

  private void tidy() {
    budgets.forgetIdle();
    lastTurnedAway.values().removeIf(last -> loop.now() - last >= TURNED_AWAY_GAP_MILLIS);
    ByteString floors = recent.floors(earlierTime()).toByteString();
    loop.offload(
        () -> {
          try {
            disk.write(FLOORS_FILE, floors);
          } catch (IOException e) {
            // Nothing is lost: the next start just reads more of the log.
            LoggerFactory.getLogger(PolicyLedger.class)
                .warn("Cannot save a file: {}", e.toString());
          }
          return SAVE_EVERY_MILLIS;
        },
        delay -> loop.schedule(delay, this::tidy));
  }

  private String now() {
    return Instant.ofEpochMilli(loop.wallClock()).toString();
  }

  private static Map<String, Long> keys(Map<Resource, Long> amounts) {
    Map<String, Long> byKey = new LinkedHashMap<>();
    amounts.forEach((resource, amount) -> byKey.put(resource.key(), amount));
    return byKey;
  }

  private static Asked asked(Query query) {
    return asked(query, analystOf(query), LoggedSql.of(query.getSql()));
  }

  private static Asked asked(Query query, String analyst, String sql) {
    return new Asked(
        query.getAskingSite(),
        analyst,
        HexFormat.of().toHexDigits(query.getKey()),
        query.getIssuedAtMillis(),
        query.getAsOfMillis(),
        sql);
  }

  /** Without the texts, which the asker chooses. */
  private static Asked briefly(Query query) {
    return asked(query, "", "");
  }

  private static String analystOf(Query query) {
    return shorten(query.getAnalyst(), MAX_TEXT_CHARACTERS);
  }

  private static String shorten(String text, int characters) {
    return Ascii.truncate(text, characters, "...");
  }
}
