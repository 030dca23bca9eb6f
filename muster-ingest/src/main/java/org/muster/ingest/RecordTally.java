package org.muster.ingest;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** What became of a source's records. Thread-safe. */
public final class RecordTally {
  private final LongAdder stored = new LongAdder();
  private final LongAdder alreadyStored = new LongAdder();
  private final LongAdder erased = new LongAdder();
  private final LongAdder held = new LongAdder();
  private final LongAdder expired = new LongAdder();
  private final LongAdder skipped = new LongAdder();
  private final Map<DropReason, Long> malformed = new EnumMap<>(DropReason.class);
  private final Map<DropReason, String> latest = new EnumMap<>(DropReason.class);

  public void addStored(long rows) {
    stored.add(rows);
  }

  /** Rows that the site did not store, because it had them already. */
  public void addAlreadyStored(long rows) {
    alreadyStored.add(rows);
  }

  public void addErased(long rows) {
    erased.add(rows);
  }

  public long erased() {
    return erased.sum();
  }

  /** Rows that the site took, and that its retention hides at once. */
  public void addExpired(long rows) {
    expired.add(rows);
  }

  /** Records that the site keeps apart, since they are in doubt. */
  public void addHeld(long records) {
    held.add(records);
  }

  public long held() {
    return held.sum();
  }

  public long expired() {
    return expired.sum();
  }

  public void addSkipped() {
    skipped.increment();
  }

  /** Counts a malformed record, and returns how many there now are with the same reason. */
  public synchronized long addMalformed(String place, MalformedException problem) {
    latest.put(problem.reason(), describe(place, problem));
    return malformed.merge(problem.reason(), 1L, Long::sum);
  }

  public long stored() {
    return stored.sum();
  }

  public long alreadyStored() {
    return alreadyStored.sum();
  }

  public long skipped() {
    return skipped.sum();
  }

  public synchronized ImmutableSortedMap<DropReason, Long> malformed() {
    return ImmutableSortedMap.copyOf(malformed);
  }

  public long malformedInAll() {
    return malformed().values().stream().mapToLong(Long::longValue).sum();
  }

  /** The malformed records, less the ambiguous ones, which were read in the likelier way. */
  public long unreadable() {
    return malformedInAll() - malformed().getOrDefault(DropReason.AMBIGUOUS, 0L);
  }

  /** The counts in words. It quotes no input, so anyone may be shown it. */
  public String summary() {
    String reasons =
        malformed().entrySet().stream()
            .map(count -> count.getValue() + " " + count.getKey())
            .collect(joining(", ", " (", ")"));
    return String.format(
        Locale.ROOT,
        "%,d rows stored; %s%s%s%s%,d other records skipped; %,d malformed%s",
        stored(),
        ifAny(alreadyStored(), "already stored by an earlier import"),
        ifAny(erased(), "left out as erased"),
        ifAny(held(), "records held"),
        ifAny(expired(), "older than the site retains"),
        skipped(),
        malformedInAll(),
        malformedInAll() > 0 ? reasons : "");
  }

  private static String ifAny(long count, String what) {
    return count == 0 ? "" : String.format(Locale.ROOT, "%,d %s; ", count, what);
  }

  /** The last problem of each reason, with its place. */
  public synchronized ImmutableList<String> latestProblems() {
    return ImmutableList.copyOf(latest.values());
  }

  /**
   * Describes a problem in a way that is safe to print. Its detail quotes input that an attacker
   * may have chosen.
   */
  public static String describe(String place, MalformedException problem) {
    String detail = Ascii.truncate(String.valueOf(problem.getMessage()), 200, "...");
    return CharMatcher.javaIsoControl()
        .replaceFrom(place + ": " + detail + " (" + problem.reason() + ")", '?');
  }
}
