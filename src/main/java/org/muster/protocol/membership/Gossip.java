package org.muster.protocol.membership;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.muster.core.roster.Bucket;
import org.muster.core.roster.Directory;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.Vigilance;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes two peers' rosters equal. They compare one digest, then a digest for each bucket, then a
 * fingerprint for each site in the buckets that differ, and send only the records that are news.
 */
final class Gossip {
  private static final Logger LOG = LoggerFactory.getLogger(Gossip.class);
  private static final int MEAN_GAP_MILLIS = 5_000;
  private static final int REMEMBERED_DIGESTS = 64;

  private static final Procedure<RosterDigest, RosterDigest> HINT =
      new Procedure<>(
          "roster.hint", RosterDigest.parser(), RosterDigest.parser(), Vigilance.PATIENT);
  private static final Procedure<BucketDigests, Difference> COMPARE =
      new Procedure<>(
          "roster.compare", BucketDigests.parser(), Difference.parser(), Vigilance.NORMAL);
  private static final Procedure<Difference, Difference> SWAP =
      new Procedure<>("roster.swap", Difference.parser(), Difference.parser(), Vigilance.NORMAL);

  private record Source(String site, Consumer<Boolean> done) {}

  private final Overlay overlay;
  private final Directory directory;

  /** Of rosters that this peer's is known to include. */
  private final Queue<Long> included = EvictingQueue.create(REMEMBERED_DIGESTS);

  /** Who has each roster that is being fetched. Only the first of them is asked. */
  private final Map<Long, Queue<Source>> sources = new HashMap<>();

  Gossip(Overlay overlay, Directory directory) {
    this.overlay = overlay;
    this.directory = directory;
    overlay.calls().serve(HINT, (hint, responder) -> hinted(responder.caller(), hint.getDigest()));
    overlay.calls().serve(COMPARE, this::compare);
    overlay.calls().serve(SWAP, this::swap);
  }

  /** Now and then tells a neighbour this peer's digest. When the two agree, that is all. */
  void start() {
    int gap = MEAN_GAP_MILLIS / 2 + overlay.loop().random().nextInt(MEAN_GAP_MILLIS);
    overlay
        .loop()
        .schedule(
            gap,
            () -> {
              start();
              hintToNeighbour();
            });
  }

  /** To tell others. It is remembered, since they may ask for that roster after it has changed. */
  long digest() {
    long digest = directory.get().digest();
    remember(digest);
    return digest;
  }

  /** Learns, in the background, whatever the site with that digest knows. */
  void hinted(String site, long digest) {
    if (!sources.containsKey(digest)) {
      absorb(site, digest, _ -> {});
    }
  }

  /** Says whether this peer now knows all that the site knew. May say so at once. */
  void absorb(String site, long digest, Consumer<Boolean> done) {
    Queue<Source> queue = sources.computeIfAbsent(digest, _ -> new ArrayDeque<>());
    queue.add(new Source(site, done));
    if (queue.size() == 1) {
      fetch(digest, queue);
    }
  }

  /** Asks the site itself, whatever digests it or others have claimed. */
  void learnFrom(String site, Consumer<Boolean> done) {
    reconcile(site, 0, done);
  }

  /** Says whether the records were genuine. Signatures are checked off the loop. */
  void learn(String from, List<SiteRecords> records, Consumer<Boolean> done) {
    if (records.isEmpty()) {
      done.accept(true);
      return;
    }
    overlay
        .loop()
        .offload(
            () -> {
              try {
                directory.learn(records);
                return true;
              } catch (InvalidRecordException e) {
                LOG.warn("{} refused a record from {}: {}", overlay.self(), from, e.getMessage());
                return false;
              }
            },
            done);
  }

  private void hintToNeighbour() {
    RosterDigest hint = RosterDigest.newBuilder().setDigest(digest()).build();
    overlay
        .liveness()
        .anyLinkedNeighbour()
        .ifPresent(site -> overlay.calls().notice(site, HINT, hint));
  }

  private void fetch(long digest, Queue<Source> queue) {
    if (includes(digest)) {
      sources.remove(digest);
      queue.forEach(source -> source.done().accept(true));
      return;
    }
    reconcile(
        queue.element().site(),
        digest,
        worked -> {
          Source source = queue.remove();
          if (worked) {
            remember(digest);
          }
          if (queue.isEmpty()) {
            sources.remove(digest);
          } else {
            fetch(digest, queue);
          }
          source.done().accept(worked);
        });
  }

  private void reconcile(String site, long wanted, Consumer<Boolean> done) {
    BucketDigests.Builder digests = BucketDigests.newBuilder().setWanted(wanted);
    directory.get().buckets().forEach(bucket -> digests.addDigests(bucket.digest()));
    Runnable failed = () -> done.accept(false);
    Attempt.call(
        overlay,
        site,
        COMPARE,
        digests.build(),
        theirs -> {
          Difference.Builder mine =
              Difference.newBuilder().setWanted(wanted).addAllRecords(recordsBeyond(theirs));
          validHoldings(theirs).forEach(holding -> mine.addHoldings(holding(holding.getBucket())));
          Attempt.call(
              overlay,
              site,
              SWAP,
              mine.build(),
              news -> {
                boolean whole = theirs.getKnowsWanted() && news.getKnowsWanted();
                learn(site, news.getRecordsList(), genuine -> done.accept(genuine && whole));
              },
              failed);
        },
        failed);
  }

  private void compare(BucketDigests theirs, Responder<Difference> responder) {
    List<Bucket> buckets = directory.get().buckets();
    Difference.Builder difference =
        Difference.newBuilder().setKnowsWanted(includes(theirs.getWanted()));
    for (int index = 0; index < Math.min(Bucket.COUNT, theirs.getDigestsCount()); index++) {
      if (buckets.get(index).digest() != theirs.getDigests(index)) {
        difference.addHoldings(holding(index));
      }
    }
    responder.reply(difference.build());
  }

  private void swap(Difference theirs, Responder<Difference> responder) {
    responder.reply(
        Difference.newBuilder()
            .setKnowsWanted(includes(theirs.getWanted()))
            .addAllRecords(recordsBeyond(theirs))
            .build());
    learn(responder.caller(), theirs.getRecordsList(), _ -> {});
  }

  private Difference.Holding holding(int bucket) {
    return Difference.Holding.newBuilder()
        .setBucket(bucket)
        .addAllFingerprints(directory.get().buckets().get(bucket).fingerprints())
        .build();
  }

  private List<SiteRecords> recordsBeyond(Difference theirs) {
    Roster roster = directory.get();
    List<SiteRecords> records = new ArrayList<>();
    for (Difference.Holding holding : validHoldings(theirs)) {
      Bucket bucket = roster.buckets().get(holding.getBucket());
      records.addAll(bucket.recordsBeyond(new HashSet<>(holding.getFingerprintsList())));
    }
    return records;
  }

  /** Every roster includes the charter's, whose digest is zero. */
  private boolean includes(long digest) {
    return digest == 0 || digest == directory.get().digest() || included.contains(digest);
  }

  private void remember(long digest) {
    if (!included.contains(digest)) {
      included.add(digest);
    }
  }

  private static List<Difference.Holding> validHoldings(Difference difference) {
    return difference.getHoldingsList().stream()
        .filter(holding -> holding.getBucket() >= 0 && holding.getBucket() < Bucket.COUNT)
        .limit(Bucket.COUNT)
        .toList();
  }
}
