package org.muster.peer.health;

import static org.muster.client.display.Durations.roughly;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.muster.peer.health.Problem.Kind;
import org.muster.protocol.Readiness;
import org.muster.protocol.answers.AnswerUsage;
import org.muster.protocol.membership.Tally;

/** What one peer can see of itself at one moment. */
record HealthReport(
    String site,
    Standing standing,
    Network network,
    Storage storage,
    AnswerUsage answers,
    Duration longestStuck,
    long failedCallbacks,
    boolean diskStalled,
    List<String> falsifiers,
    List<String> failingWatches) {
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(5);
  private static final Duration LONGEST_QUIET = Duration.ofMinutes(10);
  private static final long LEAST_FREE_BYTES = 1L << 30;
  private static final double LEAST_FREE_SHARE = 0.05;
  private static final double NEAR_LIMIT_SHARE = 0.8;

  /**
   * Retention cuts full logs back to about 80% of their limit, and the warning should outlast that.
   */
  private static final double LOGS_NEAR_LIMIT_SHARE = 0.75;

  /**
   * A typical size of answer. A peer that has no room for one of this size declines many answers.
   */
  private static final long ORDINARY_ANSWER_BYTES = 1 << 20;

  /**
   * The site as a member.
   *
   * @param address where the roster says that this site listens; empty once it has departed
   * @param rollCall the last one held for this peer's start, while it has not reached a majority
   * @param awaitedWitnesses the members that have yet to say whether the site has lost logs
   * @param unnotedBatches how many this run has acknowledged before a quorum had noted them
   */
  public record Standing(
      Readiness readiness,
      boolean contactsOutdated,
      boolean recovering,
      boolean lostWithdrawals,
      int members,
      Optional<String> address,
      Optional<Tally> rollCall,
      List<String> awaitedWitnesses,
      long unnotedBatches) {
    boolean ready() {
      return readiness == Readiness.READY;
    }
  }

  /**
   * What the links tell about this site.
   *
   * @param clocksAheadMillis for each linked site, its clock less this one's
   * @param outboundOnly the site has found that other members cannot dial it
   * @param silentShare how many of this peer's neighbours and itself are silent. They are a fair
   *     sample of the members
   */
  public record Network(List<Long> clocksAheadMillis, boolean outboundOnly, double silentShare) {
    /** The time by the median of this site's clock and those of the linked sites. */
    long medianTime(long ownMillis) {
      List<Long> sorted =
          Stream.concat(clocksAheadMillis.stream(), Stream.of(0L)).sorted().toList();
      return ownMillis + sorted.get(sorted.size() / 2);
    }

    /** A time that has come by more than half of the clocks, of which this site's is one. */
    OptionalLong agreedTime(long ownMillis) {
      List<Long> sorted =
          Stream.concat(clocksAheadMillis.stream(), Stream.of(0L)).sorted().toList();
      return clocksAheadMillis.isEmpty()
          ? OptionalLong.empty()
          : OptionalLong.of(ownMillis + sorted.get((sorted.size() - 1) / 2));
    }

    /** A time that has not passed by this clock, nor by those of most linked sites. */
    OptionalLong latestTime(long ownMillis) {
      List<Long> sorted = clocksAheadMillis.stream().sorted().toList();
      return sorted.isEmpty()
          ? OptionalLong.empty()
          : OptionalLong.of(ownMillis + Math.max(0, sorted.get(sorted.size() / 2)));
    }

    /** A time that has come by this clock, and by those of three quarters of the linked sites. */
    OptionalLong confirmedTime(long ownMillis) {
      List<Long> sorted = clocksAheadMillis.stream().sorted().toList();
      return sorted.isEmpty()
          ? OptionalLong.empty()
          : OptionalLong.of(ownMillis + Math.min(0, sorted.get(sorted.size() / 4)));
    }
  }

  /**
   * The logs, and the disk that holds them.
   *
   * @param newestRecordAge empty if the site holds no log record. It leaves out those that were
   *     dated far ahead when they came
   * @param datedAhead by how much the latest such record was ahead, if one came in the last day
   * @param trouble what is wrong with the store's files
   * @param failingSources the name and the trouble of each log source that is held up, or that
   *     stores little or nothing
   */
  public record Storage(
      Optional<Duration> newestRecordAge,
      Optional<Duration> datedAhead,
      Optional<String> trouble,
      long freeBytes,
      long totalBytes,
      List<String> failingSources,
      List<String> uncarriedRemovals,
      SizeLimits limits,
      LogUpkeep upkeep) {}

  /**
   * Returns how far this clock is ahead of the linked sites'. It uses their median, so a few wrong
   * clocks elsewhere do not matter.
   */
  Duration clockAhead() {
    List<Long> sorted = network.clocksAheadMillis().stream().sorted().toList();
    return Duration.ofMillis(sorted.isEmpty() ? 0 : -sorted.get(sorted.size() / 2));
  }

  boolean ready() {
    return standing.ready() && !diskStalled;
  }

  /** Returns the problems, with the most serious first. */
  List<Problem> problems() {
    List<Problem> problems = new ArrayList<>();
    if (standing.address().isEmpty()) {
      problems.add(
          new Problem(Kind.DEPARTED, "This site has resigned or been expelled. Stop its peer."));
      return problems;
    }
    addNetworkProblems(problems);
    if (diskStalled) {
      problems.add(
          new Problem(
              Kind.DISK_STALLED,
              "The state folder's disk has completed no write for seconds, so this site stores no"
                  + " logs, and answers leave it out. Mend or thaw the disk. The figures on"
                  + " storage are the last that could be read."));
    }
    if (standing.recovering()) {
      problems.add(
          new Problem(
              Kind.RECOVERING,
              "This site's disk has lost logs, so answers leave the site out. Restore the state"
                  + " folder, or accept the loss with `muster site accept-loss`."));
    }
    if (standing.lostWithdrawals()) {
      problems.add(
          new Problem(
              Kind.WITHDRAWALS_LOST,
              "Withdrawals are among what this disk has lost, so any of its rows that were later"
                  + " withdrawn or erased are back. Repeat those withdrawals and erasures, and then"
                  + " run `muster site accept-loss --withdrawals-too`."));
    }
    if (!storage.uncarriedRemovals().isEmpty()) {
      problems.add(
          new Problem(
              Kind.WITHDRAWALS_LOST,
              ("Release 0.2.0 kept too little to keep these in force: %s. Repeat any whose records"
                      + " are back, take a new backup, and run `muster site accept-loss --withdrawals-too`.")
                  .formatted(String.join("; ", storage.uncarriedRemovals()))));
    }
    if (longestStuck.isPositive()) {
      problems.add(
          new Problem(
              Kind.WORK_STUCK,
              ("A cancelled job has run on for %s, because of a bug. If it lasts, this peer will"
                      + " end, to be started again. Please report event=job_stuck in its log.")
                  .formatted(roughly(longestStuck))));
    }
    if (!falsifiers.isEmpty()) {
      problems.add(
          new Problem(
              Kind.STEP_FALSIFIED,
              "These members have signed false results in the last seven days: %s. No answer has those. Give the files in the state folder's `disputes` to the stewards, who can check them with `muster verify --evidence`, and then delete them."
                  .formatted(String.join(", ", falsifiers))));
    }
    addStorageProblems(problems);
    addLimitProblems(problems);
    problems.addAll(storage.upkeep().problems());
    addAnswerProblems(problems);
    if (failedCallbacks > 0) {
      problems.add(
          new Problem(
              Kind.INTERNAL_ERROR,
              ("%d of this peer's callbacks failed, because of a bug. Please report the lines"
                      + " after event=callback_failed in its log. The peer may soon end, to be started again.")
                  .formatted(failedCallbacks)));
    }
    return problems;
  }

  private void addNetworkProblems(List<Problem> problems) {
    if (network.clocksAheadMillis().isEmpty() && standing.members() > 1) {
      problems.add(
          new Problem(
              Kind.ISOLATED,
              "No other member can be reached. Check the firewall and links.contacts. If those are"
                  + " right, ask a steward whether this site was expelled or its key replaced."));
    } else if (standing.rollCall().isPresent()) {
      Tally tally = standing.rollCall().get();
      problems.add(
          new Problem(
              Kind.NO_MAJORITY,
              "Only %d of %d members have answered, and this site waits for more than half. A new site can need one more. `muster members` shows who is silent."
                      .formatted(tally.getAnswered(), tally.getAnswered() + tally.getSilent())
                  + (tally.getAnswered() == tally.getSilent()
                      ? " After a reboot, half will do if the stewards confirm that list, and you run `muster pact open`."
                      : "")));
    } else if (standing.ready() && network.silentShare() > 0.5) {
      problems.add(
          new Problem(
              Kind.NO_MAJORITY,
              "About %d%% of the members are silent, so most questions will be refused. `muster members --problems` shows who."
                  .formatted(Math.round(100 * network.silentShare()))));
    } else {
      whyNotReady().ifPresent(why -> problems.add(new Problem(Kind.STARTING, why)));
    }
    if (standing.contactsOutdated() && standing.members() > 1) {
      problems.add(
          new Problem(
              Kind.CONTACTS_OUTDATED,
              "Too many of the founders and of this site's contacts have left the pact. After a lost"
                  + " disk it could be misled by them. Name three present members in links.contacts."));
    }
    Duration ahead = clockAhead();
    if (ahead.abs().compareTo(CLOCK_TOLERANCE) > 0) {
      problems.add(
          new Problem(
              Kind.CLOCK_OFF,
              "This machine's clock is %s %s the other members'. Set it by NTP."
                  .formatted(roughly(ahead.abs()), ahead.isNegative() ? "behind" : "ahead of")));
    }
  }

  private Optional<String> whyNotReady() {
    return Optional.ofNullable(
        switch (standing.readiness()) {
          case AWAITING_OPENING ->
              "This site is a founder with an empty state folder, or has started as the only member, so it"
                  + " cannot tell whether others have joined. If this is the pact's first start, or the"
                  + " site is still alone, run `muster pact open`. Otherwise wait, or name a member in"
                  + " links.contacts.";
          case AWAITING_CONTACTS ->
              "This site has no roster of its own yet, and waits for its contacts. If they are gone"
                  + " for good, name other members in links.contacts. Or, if the stewards confirm"
                  + " the list that `muster members` shows, run `muster site accept-loss`.";
          case AWAITING_FORMER_MEMBERS ->
              "This site's state folder was empty or older, or its key is new, so it waits to"
                  + " hear from the members that have joined since. Name one in links.contacts. If"
                  + " every member has a new disk or key, run"
                  + " `muster pact open`. If some that had joined are gone for good, first"
                  + " delete the folder of marks beside the site's key, and restart.";
          case AWAITING_MAJORITY -> "This site waits for more than half of the members to answer.";
          case AWAITING_NEIGHBOURS -> "This site is still linking to its neighbours.";
          case AWAITING_WITNESSES ->
              "This site waits for other members to say whether its disk has lost logs."
                  + silentWitnesses();
          case AWAITING_ANSWERS ->
              "This site is fetching its share of the stored answers. After a lost disk it waits for"
                  + " their other holders; if those are gone for good, have them expelled, or run"
                  + " `muster site accept-loss` once more.";
          case WARMING_UP ->
              "This site is compiling its code, for up to two minutes. It already takes part"
                  + " in questions, and the first one makes it ready.";
          case READY -> null;
        });
  }

  private String silentWitnesses() {
    return standing.awaitedWitnesses().isEmpty()
        ? ""
        : (" It has not heard from %s. If they are gone for good, run `muster site accept-loss`."
                + " If this disk is an older copy, first repeat any later withdrawal or erasure.")
            .formatted(String.join(", ", standing.awaitedWitnesses()));
  }

  private void addStorageProblems(List<Problem> problems) {
    storage.trouble().ifPresent(why -> problems.add(new Problem(Kind.STORE_DAMAGED, why)));
    Optional<Duration> age = storage.newestRecordAge();
    if (age.isEmpty()) {
      problems.add(
          new Problem(Kind.NO_LOGS, "This site holds no logs, so it looks clean. Feed it some."));
    } else if (age.get().compareTo(LONGEST_QUIET) > 0) {
      problems.add(
          new Problem(
              Kind.NO_LOGS,
              "The newest log record is %s old, so this site looks clean. Check its log sources."
                  .formatted(roughly(age.get()))));
    }
    if (storage.datedAhead().isPresent()) {
      problems.add(
          new Problem(
              Kind.LOGS_FROM_THE_FUTURE,
              "A log record was dated %s ahead. Check the clocks and time zones of the log sources."
                  .formatted(roughly(storage.datedAhead().get()))));
    }
    if (!storage.failingSources().isEmpty()) {
      problems.add(
          new Problem(
              Kind.SOURCE_FAILING,
              "These sources are not coming in properly: "
                  + String.join("; ", storage.failingSources())
                  + "."));
    }
    if (!failingWatches.isEmpty()) {
      problems.add(
          new Problem(
              Kind.WATCH_FAILING,
              "The silence of these standing questions is no all-clear: %s. `muster standing list` says why."
                  .formatted(String.join("; ", failingWatches))));
    }
    if (storage.freeBytes() < Math.max(LEAST_FREE_BYTES, LEAST_FREE_SHARE * storage.totalBytes())) {
      problems.add(
          new Problem(
              Kind.DISK_NEARLY_FULL,
              String.format(
                  Locale.ROOT,
                  "The state folder's disk has only %.1f GB free. Make room, or shorten retention.",
                  storage.freeBytes() / 1e9)));
    }
  }

  private void addLimitProblems(List<Problem> problems) {
    if (storage.limits().logsShare() >= LOGS_NEAR_LIMIT_SHARE) {
      problems.add(
          new Problem(
              Kind.LOGS_NEARLY_FULL,
              "The logs take %d%% of retention.gigabytes. At the limit, records are dropped before their days are over. Raise it, or keep fewer days."
                  .formatted(Math.round(100 * storage.limits().logsShare()))));
    }
    if (storage.limits().auditFailing()) {
      problems.add(
          new Problem(
              Kind.AUDIT_FAILING,
              "The audit log cannot be written, so this site declines every question. Make room on the state folder's disk, or mend it."));
    }
    if (storage.limits().auditNearlyFull()) {
      problems.add(
          new Problem(
              Kind.AUDIT_NEARLY_FULL,
              "The audit log has filled 80% of its room in less than 30 days. At the limit, the busiest askers' oldest entries are dropped, and their questions may be declined. Raise policy.audit_megabytes."));
    }
  }

  private void addAnswerProblems(List<Problem> problems) {
    if (answers.bytes() >= NEAR_LIMIT_SHARE * (answers.bytes() + answers.roomBytes())
        || answers.largestCopyBytes() < ORDINARY_ANSWER_BYTES) {
      problems.add(
          new Problem(
              Kind.ANSWERS_NEARLY_FULL,
              ("Stored answers take %d MB, and may take only %d MB more, since the rest of the disk"
                      + " is kept for logs. Answers over %d kB go to other sites. Make room, or"
                      + " enlarge the disk.")
                  .formatted(
                      answers.bytes() >> 20,
                      answers.roomBytes() >> 20,
                      answers.largestCopyBytes() >> 10)));
    }
    if (answers.quotaUsedBytes() >= NEAR_LIMIT_SHARE * answers.quotaBytes()) {
      problems.add(
          new Problem(
              Kind.ANSWER_QUOTA_NEARLY_USED,
              ("This site's questions have used %d of their daily %d MB of stored answers, beyond"
                      + " which they are refused. Ask less often, or for fewer rows.")
                  .formatted(answers.quotaUsedBytes() >> 20, answers.quotaBytes() >> 20)));
    }
    if (answers.hasFilesTooNew()) {
      problems.add(
          new Problem(
              Kind.ANSWERS_TOO_NEW,
              "Some stored answers were written by a later version of Muster. They are left alone,"
                  + " but this peer cannot serve them. Upgrade it."));
    }
  }
}
