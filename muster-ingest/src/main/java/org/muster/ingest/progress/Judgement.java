package org.muster.ingest.progress;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeMultimap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.ingest.progress.Alignment.Pair;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;
import org.muster.store.writing.RecordHashes;

/**
 * Decides which records of an offer the site has already. The first rule that fits decides:
 *
 * <ol>
 *   <li>A record is new unless another log has an equal one that no earlier repeat accounts for.
 *   <li>The beginning that a followed file shares with an earlier file of its source is skipped.
 *   <li>So are the records in which two logs agree line for line, for as long as both last, if they
 *       begin together or retried packets cannot explain it.
 *   <li>A repeat of the second in which one file ends and the next begins is new, unless it looks
 *       like a copy. It is stored with a doubt, since some copies look the same.
 *   <li>Any other repeat is held.
 * </ol>
 *
 * <p>Rules 2 to 4 do not apply between two followed sources. A follower holds a copy that may be an
 * event of another year, where an import tells its operator that the values differ. See
 * journal/record-hashes.md.
 */
final class Judgement {
  /** So many of a file's records before the offer must agree too, if it is to be a copy. */
  static final int LOOKS_BACK = 1_000;

  private final Offer offer;
  private final List<RecordHash> records;
  private final Matches matches;
  private final List<RecordHash> earlier = new ArrayList<>();
  private final BitSet copies = new BitSet();
  private final BitSet retries = new BitSet();
  private final BitSet doubts = new BitSet();
  private final Map<Long, RecordHash> outgrownBatches = new HashMap<>();
  private final Set<Long> batchesWithOtherHashes = new HashSet<>();
  private final Map<RecordHash, Integer> originals = new HashMap<>();
  private final Map<Long, Long> storedWithoutAName = new HashMap<>();
  private boolean copyGoesOn;

  Judgement(Offer offer, RecordHashes site) throws SQLException {
    this.offer = offer;
    records = new ArrayList<>(offer.hashes());
    if (offer.reader().mayBeReworded()) {
      adoptStoredWording(site);
    }
    matches = new Matches(offer, records, site);
    compare(site);
    if (!offer.device().isEmpty()) {
      findThoseStoredWithoutAName(site);
    }
  }

  private void findThoseStoredWithoutAName(RecordHashes site) throws SQLException {
    long renaming = offer.renaming();
    for (RecordHash theirs : Matches.withoutAName(offer, records, site).byLog().values()) {
      storedWithoutAName.put(theirs.hash() ^ renaming, theirs.batch());
      batchesWithOtherHashes.add(theirs.batch());
    }
  }

  private void compare(RecordHashes site) throws SQLException {
    long first = records.getFirst().number();
    List<List<RecordHash>> logs = new ArrayList<>();
    matches.byLog().keySet().forEach(log -> logs.add(matches.byLog().get(log)));
    for (RecordHash cut : site.cut(first, records.getLast().number())) {
      int index =
          Collections.binarySearch(Lists.transform(records, RecordHash::number), cut.number());
      if (index >= 0 && offer.hasGrown(index, cut) && !matches.byLog().containsKey(cut.log())) {
        logs.add(List.of(cut));
      }
    }
    if (logs.isEmpty()) {
      return;
    }
    if (offer.reader().follows()) {
      // The source's earlier file may have only skipped the beginning that this one shares.
      site.inTheSamePlace(records.getFirst()).stream()
          .filter(own -> !matches.byLog().containsKey(own.log()))
          .forEach(own -> logs.add(List.of(own)));
    }
    earlier.addAll(site.slice(offer.log(), first - LOOKS_BACK, first - 1));
    for (List<RecordHash> log : logs) {
      findCopies(new OtherLog(site, log));
    }
    claimOriginals();
    releaseRetries(Lists.transform(logs, log -> new OtherLog(site, log)));
  }

  /** The offer's records, with their fates. */
  List<RecordHash> records() {
    return records;
  }

  /** Returns whether a record counts as new though a copy of a stored one would look the same. */
  boolean isPossiblyRepeated(int index) {
    return retries.get(index) || matches.hasAnniversary(records.get(index).hash());
  }

  /** The batch that has a named device's line under no device's name. */
  Optional<Long> batchWithoutAName(RecordHash record) {
    return Optional.ofNullable(storedWithoutAName.get(record.hash()));
  }

  /** Returns whether the offer is skipped as a copy of a log that has further records. */
  boolean copyGoesOn() {
    return copyGoesOn;
  }

  /** Each has one line that lacked its newline, and comes with the longer one of the offer. */
  Map<Long, RecordHash> outgrownBatches() {
    return outgrownBatches;
  }

  /** The batches because of which some of the offer's records are skipped or held. */
  Set<Long> sharedBatches() {
    Set<Long> repeated =
        records.stream()
            .filter(record -> record.fate() != Fate.NEW)
            .map(RecordHash::hash)
            .collect(toSet());
    return Stream.concat(matches.batchesThatAccountFor(repeated), batchesWithOtherHashes.stream())
        .collect(toSet());
  }

  /** The stored and held records that the offer copies, each with the index of its copy. */
  Map<RecordHash, Integer> originals() {
    return originals;
  }

  /** For each held record that the site has only with other values, one of the stored ones. */
  List<RecordHash> originalsUnlikeTheirHeldRepeats() {
    List<RecordHash> held = records.stream().filter(record -> record.fate() == Fate.HELD).toList();
    if (held.isEmpty()) {
      return List.of();
    }
    Table<Long, Long, RecordHash> byHashAndContent = HashBasedTable.create();
    matches.byLog().values().stream()
        .filter(theirs -> theirs.fate() == Fate.NEW)
        .forEach(theirs -> byHashAndContent.put(theirs.hash(), theirs.content(), theirs));
    List<RecordHash> unlike = new ArrayList<>();
    for (RecordHash ours : held) {
      Collection<RecordHash> stored = byHashAndContent.row(ours.hash()).values();
      if (stored.stream().noneMatch(theirs -> Offer.giveTheSameRows(ours, theirs))) {
        stored.stream().findFirst().ifPresent(unlike::add);
      }
    }
    return unlike;
  }

  /** A record of an export that gives just the rows of a stored one counts as that record. */
  private void adoptStoredWording(RecordHashes site) throws SQLException {
    SetMultimap<Long, Long> wordings = TreeMultimap.create();
    List<Long> others = new ArrayList<>();
    for (int i = 0; i < records.size(); i++) {
      others.add(records.get(i).content() ^ offer.records().get(i).digestChangeOfOtherReading());
    }
    Set<Long> contents = new HashSet<>(others);
    records.forEach(record -> contents.add(record.content()));
    site.withContents(List.copyOf(contents), offer.log(), Matches.periods(records))
        .forEach(stored -> wordings.put(stored.content(), stored.hash()));
    for (int i = 0; i < records.size(); i++) {
      RecordHash record = records.get(i);
      Set<Long> hashes =
          wordings.get(wordings.containsKey(record.content()) ? record.content() : others.get(i));
      if (!hashes.isEmpty() && !hashes.contains(record.hash())) {
        records.set(i, record.withHash(hashes.iterator().next()));
      }
    }
  }

  private void findCopies(OtherLog other) throws SQLException {
    if (offer.reader().otherSources().contains(other.source())) {
      return;
    }
    boolean isOwn = offer.reader().follows() && other.source() == offer.reader().source();
    for (long shift : other.shifts(records, matches)) {
      Alignment run = new Alignment(offer, earlier, records, other, shift);
      if (!run.agreesAtAll()) {
        continue;
      }
      boolean lasts = run.different == null || offer.records().get(run.different.index()).cut();
      if (shift == 0 && isOwn) {
        accept(run, mayBeWhollyRetried(run, other) ? doubts : copies);
      } else if (lasts && (shift == 0 || run.isBeyondRetries())) {
        accept(run, copies);
        copyGoesOn |= other.at(records.getLast().number() + shift + 1) != null;
      }
    }
  }

  /** One of two files may have begun and been rotated in the second in which the other began. */
  private boolean mayBeWhollyRetried(Alignment run, OtherLog other) throws SQLException {
    if (run.isBeyondRetries() || run.equal.isEmpty()) {
      return false;
    }
    RecordHash shared = run.equal.getFirst().theirs();
    return (offer.ends() && records.getLast().seconds() == shared.seconds())
        || other.spanOf(shared.host()).orElseThrow().lastSeconds() == shared.seconds();
  }

  private void accept(Alignment run, BitSet verdict) {
    for (Pair pair : run.equal) {
      boolean mayBeNew =
          offer.reader().follows()
              && Anniversaries.mayBe(offer.records().get(pair.index()), pair.theirs());
      (mayBeNew ? doubts : verdict).set(pair.index());
      if (pair.theirs().fate() != Fate.SKIPPED) {
        originals.put(pair.theirs(), pair.index());
      }
    }
    if (run.grown != null) {
      outgrownBatches.put(run.grown.theirs().batch(), records.get(run.grown.index()));
    }
    // The line at which they part may be a piece of the stored one, which has another hash.
    Pair parting = run.different;
    if (parting != null) {
      RecordHash ours = records.get(parting.index());
      boolean givesTheSame =
          Offer.giveTheSameRows(ours, parting.theirs())
              && ours.seconds() == parting.theirs().seconds();
      if (ours.cutLength() > 0 || givesTheSame) {
        decide(parting.index(), ours.cutLength() > 0 && givesTheSame ? Fate.SKIPPED : Fate.HELD);
        doubts.set(parting.index());
        batchesWithOtherHashes.add(parting.theirs().batch());
      }
    }
  }

  /** Sure copies go first, so that a retry beside one is not taken for it. */
  private void claimOriginals() {
    for (boolean isCopy : new boolean[] {true, false}) {
      for (int i = 0; i < records.size(); i++) {
        RecordHash record = records.get(i);
        if (copies.get(i) == isCopy
            && (isCopy || record.fate() == Fate.NEW)
            && matches.claim(record.hash(), isCopy || doubts.get(i))) {
          decide(i, isCopy ? Fate.SKIPPED : Fate.HELD);
        }
      }
    }
  }

  /** A repeat is a retried packet only if that explains it for every log that has it. */
  private void releaseRetries(List<OtherLog> others) throws SQLException {
    List<RecordHash> file = new ArrayList<>(earlier);
    file.addAll(records);
    for (OtherLog other : others) {
      List<Integer> shared =
          other.matches().stream()
              .map(RecordHash::hash)
              .distinct()
              .flatMap(hash -> matches.indexesOf(hash).stream())
              .filter(i -> records.get(i).fate() == Fate.HELD)
              .sorted()
              .toList();
      if (!shared.isEmpty() && !areRetries(shared, file, other)) {
        shared.forEach(doubts::set);
      }
    }
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).fate() == Fate.HELD && !doubts.get(i)) {
        decide(i, Fate.NEW);
        retries.set(i);
      }
    }
  }

  private boolean areRetries(List<Integer> shared, List<RecordHash> file, OtherLog other)
      throws SQLException {
    RotationSeam seam = new RotationSeam(file, Lists.transform(shared, records::get), other);
    return !offer.reader().otherSources().contains(other.source())
        && shared.stream().allMatch(i -> offer.records().get(i).mayBeRetried())
        && other.matches().stream().noneMatch(theirs -> matches.mayBeOfAnotherYear(offer, theirs))
        && (offer.reader().keptLogs().contains(other.name())
            ? seam.followsKeptLog(offer.reader().followsAPause())
            : seam.adjoins());
  }

  private void decide(int index, Fate fate) {
    records.set(index, records.get(index).with(fate, 0));
  }
}
