package org.muster.ingest.progress;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.muster.core.schema.Row;

/**
 * The first records of a file, by which the site is asked whether it knows the log.
 *
 * <p>A log is named after the first record that gave a row. A mended line or another option can
 * change which record that is, so the site is asked about all the early ones.
 */
public final class Opening {
  /** The kind of all logs that are not lines from a device, such as tables and captures. */
  public static final String RECORDS = "records";

  private static final int RECORDS_ASKED_ABOUT = 1_000;

  private static final int LONGEST_PIECE = 1_000;

  /** Two logs may well have one record in common, but not so many of their first few. */
  private static final int RECORDS_AS_PROOF = 3;

  /** A line's first time, and then a word that is neither a program's tag nor Proxmox's zone. */
  private static final Pattern HOST =
      Pattern.compile("^(?>.{0,60}?\\d:\\d\\d:\\d\\d)\\S*+ ++(?![-+]\\d{4} )\\S++(?<!:) ");

  /** A question about a log that the file may be. */
  public interface Check {
    boolean holdsFor(Progress log) throws IOException;
  }

  private final String kind;
  private final Set<Long> records = new LinkedHashSet<>();

  /** The records that gave rows, each with its first. */
  private final Map<Long, Row> fruitful = new LinkedHashMap<>();

  /** The beginnings of the first row's record. A log may be named after one, if it was cut. */
  private final Set<Long> pieces = new LinkedHashSet<>();

  private int rows;
  private boolean ofOneDevice;

  /**
   * @param kind logs of different kinds are never the same, though they may share a file
   */
  public Opening(String kind) {
    this.kind = kind;
  }

  static boolean isOfLines(String log) {
    return !log.startsWith(KnownLog.PREFIX + RECORDS + ":");
  }

  /** Adds the hash of any record, whether or not it gives a row. */
  public void addRecord(long hash) {
    if (records.size() < RECORDS_ASKED_ABOUT) {
      records.add(hash);
    }
  }

  /** Adds a row, by its record and the hash of that. */
  public void addRow(String record, long hash, Row row) {
    for (int cut = 1; rows == 0 && cut < Math.min(record.length(), LONGEST_PIECE); cut++) {
      pieces.add(Trail.hash(record.substring(0, cut)));
    }
    if (rows == 0) {
      ofOneDevice = Trail.comesOnlyOnce(row) || HOST.matcher(record).find();
    }
    if (!isFull()) {
      rows++;
      records.add(hash);
      fruitful.putIfAbsent(hash, row);
    }
  }

  /**
   * Returns whether no other device would write these very lines, even for the same packets. That
   * is so if they name their host, tell of flows, or have times finer than a second.
   */
  public boolean isOfOneDevice() {
    return ofOneDevice;
  }

  public boolean isFull() {
    return rows == RECORDS_ASKED_ABOUT;
  }

  /** Returns the log that opens in this way, or else a new one. It needs a row at least. */
  public KnownLog identify(KnownLog.Finder site) throws IOException {
    return identify(site, List.of(), log -> sameBeginning(log) > 0 || !isLaterPiece(log));
  }

  /**
   * Likewise for a followed file. An import that is taken for the wrong log is refused, but a
   * follower would pass over lines.
   *
   * @param follower gives the log a name if other logs have been named after all of its records
   * @param mayBeOwn rules out the logs of other sources
   */
  public KnownLog identify(KnownLog.Finder site, String follower, Check mayBeOwn)
      throws IOException {
    return identify(
        site,
        List.of(name(fruitful.keySet().iterator().next() ^ Trail.hash(follower))),
        log ->
            (sameBeginning(log) > 0 || !(isLaterPiece(log) || isSampleOrRetried(log)))
                && mayBeOwn.holdsFor(log));
  }

  private KnownLog identify(KnownLog.Finder site, List<String> spareNames, Check mayBeIt)
      throws IOException {
    List<String> names = new ArrayList<>(spareNames);
    Sets.union(records, pieces).stream().map(this::name).forEach(names::add);
    Map<String, String> known = site.positions(names);
    KnownLog best = null;
    int mostAlike = -1;
    for (String name : names) {
      KnownLog log = new KnownLog(name, known.getOrDefault(name, ""));
      if (!log.isNew()) {
        Progress progress = log.progress();
        int alike = sameBeginning(progress);
        if (alike > mostAlike
            && (alike > 0 || agreesWith(progress))
            && mayBeIt.holdsFor(progress)) {
          best = log;
          mostAlike = alike;
        }
      }
    }
    if (best != null) {
      return best;
    }
    List<String> choices =
        Stream.concat(fruitful.keySet().stream().map(this::name), spareNames.stream()).toList();
    String name =
        choices.stream()
            .filter(free -> !known.containsKey(free))
            .findFirst()
            .orElse(spareNames.isEmpty() ? choices.getFirst() : choices.getLast());
    return new KnownLog(name, known.getOrDefault(name, ""));
  }

  /** Returns how many first records the log and the file share, or zero if any differ. */
  private int sameBeginning(Progress log) {
    List<Long> first = fruitful.keySet().stream().limit(log.getOpeningCount()).toList();
    return first.equals(log.getOpeningList().subList(0, first.size())) ? first.size() : 0;
  }

  /**
   * Returns whether the file has a log's first line for another reason than that it is that log.
   * The log may have been imported from some of its lines, with the same rows, which {@link
   * StoredCopies} then finds. Or it was rotated within its first second, and packets were retried.
   */
  private boolean isSampleOrRetried(Progress log) {
    Row first = log.getLandmarkKeysCount() == 0 ? null : fruitful.get(log.getLandmarks(0));
    if (first == null || RowKey.of(first) != log.getLandmarkKeys(0)) {
      return false;
    }
    return !log.hasLast()
        || (!Trail.comesOnlyOnce(first) && Trail.timeOf(first) == log.getNewestMillis());
  }

  private boolean agreesWith(Progress log) {
    List<Long> opening = log.getOpeningList();
    if (log.getCutLength() > 0 && pieces.containsAll(opening)) {
      return true;
    }
    long shared = opening.stream().filter(records::contains).count();
    return shared >= Math.min(RECORDS_AS_PROOF, opening.size())
        || opening.containsAll(fruitful.keySet());
  }

  /**
   * Returns whether a log was imported from a piece of this file that lacks its start. The file is
   * then a log of its own, and {@link StoredCopies} finds the piece in it.
   */
  private boolean isLaterPiece(Progress log) {
    return !log.hasLast()
        && log.getRows() >= Trail.LAST_ROWS
        && Collections.indexOfSubList(List.copyOf(fruitful.keySet()), log.getOpeningList())
            >= RECORDS_AS_PROOF;
  }

  private String name(long hash) {
    return KnownLog.PREFIX + kind + ":" + HexFormat.of().toHexDigits(hash);
  }
}
