package org.muster.protocol.membership;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.muster.core.roster.Bucket;
import org.muster.core.roster.Directory;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.roster.SiteRecords;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.overlay.Responder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what another peer's roster has and this one's lacks. The two compare one digest, then a
 * digest for each bucket. This peer then pulls the news from the buckets that differ, in {@link
 * RosterPages pages}.
 */
final class Gossip {
  private static final Logger LOG = LoggerFactory.getLogger(Gossip.class);
  private static final int MEAN_GAP_MILLIS = 5_000;
  private static final int REMEMBERED_DIGESTS = 64;

  static final Procedure<RosterDigest, RosterDigest> HINT =
      new Procedure<>(
          "roster.hint", RosterDigest.parser(), RosterDigest.parser(), RenewalPolicy.PATIENT);
  static final Procedure<BucketDigests, DifferingBuckets> COMPARE =
      new Procedure<>(
          "roster.compare",
          BucketDigests.parser(),
          DifferingBuckets.parser(),
          RenewalPolicy.NORMAL);
  private static final Procedure<PageRequest, RosterPage> PAGE =
      new Procedure<>(
          "roster.page", PageRequest.parser(), RosterPage.parser(), RenewalPolicy.NORMAL);

  private record Source(String site, Consumer<Boolean> done) {}

  private final Overlay overlay;
  private final Directory directory;

  /** The digests of rosters that this peer's roster is known to include. */
  private final Queue<Long> included = EvictingQueue.create(REMEMBERED_DIGESTS);

  /** The amendment under which those were noted. A later one may have voided records of theirs. */
  private long includedUnder;

  /** The sites that have each roster that is being fetched. Only the first of them is asked. */
  private final Map<Long, Queue<Source>> sources = new HashMap<>();

  Gossip(Overlay overlay, Directory directory) {
    this.overlay = overlay;
    this.directory = directory;
    overlay.calls().serve(HINT, (hint, responder) -> answerHint(responder.caller(), hint));
    overlay.calls().serve(COMPARE, this::compare);
    overlay.calls().serve(PAGE, this::servePage);
    overlay.links().onUnprovenFrame(this::askAboutStranger);
  }

  /**
   * Starts telling a neighbour this peer's digest at intervals. If the two agree, nothing more is
   * sent.
   */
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

  /**
   * Returns the roster's digest, to send to others. It is remembered, because they may ask for that
   * roster after this one has changed.
   */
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

  /**
   * Learns the roster with that digest, and reports whether this peer now knows all that the site
   * knew. The callback may run before this returns.
   */
  void absorb(String site, long digest, Consumer<Boolean> done) {
    Queue<Source> queue = sources.computeIfAbsent(digest, _ -> new ArrayDeque<>());
    queue.add(new Source(site, done));
    if (queue.size() == 1) {
      fetch(digest, queue);
    }
  }

  /** Copies the site's roster from the site itself, whatever digests it or others have claimed. */
  void learnFrom(String site, Consumer<Boolean> done) {
    pull(site, 0, done);
  }

  /**
   * Adds records to the roster, and reports whether they were genuine. Signatures are checked off
   * the loop.
   */
  void learn(String from, List<SiteRecords> records, Consumer<Boolean> done) {
    if (records.isEmpty()) {
      done.accept(true);
      return;
    }
    overlay
        .loop()
        .compute(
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

  /**
   * A newcomer shows its admission in a handshake, but it cannot dial an outbound-only site. That
   * site therefore learns of it from the relay.
   */
  private void askAboutStranger(String origin, String relay) {
    if (!directory.get().knows(origin)) {
      hintTo(relay, false);
    }
  }

  private void hintToNeighbour() {
    overlay.detector().anyLinkedNeighbour().ifPresent(site -> hintTo(site, false));
  }

  private void hintTo(String site, boolean inReturn) {
    overlay
        .calls()
        .notice(
            site,
            HINT,
            RosterDigest.newBuilder().setDigest(digest()).setInReturn(inReturn).build());
  }

  /**
   * Handles a neighbour's digest. If the neighbour lacks something, it is sent this peer's digest
   * in return.
   */
  private void answerHint(String site, RosterDigest hint) {
    if (sources.containsKey(hint.getDigest())) {
      return;
    }
    Consumer<Boolean> reply =
        absorbed -> {
          if (absorbed && !hint.getInReturn() && hint.getDigest() != directory.get().digest()) {
            hintTo(site, true);
          }
        };
    if (hint.getDigest() != directory.get().digest() && includes(hint.getDigest())) {
      // Whoever passed that roster on may have left a record out.
      learnFrom(site, reply);
    } else {
      absorb(site, hint.getDigest(), reply);
    }
  }

  private void fetch(long digest, Queue<Source> queue) {
    if (includes(digest)) {
      sources.remove(digest);
      queue.forEach(source -> source.done().accept(true));
      return;
    }
    pull(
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

  /**
   * Copies what the site knows, and says whether that included the wanted roster throughout. It
   * starts over after an amendment, since a void record may have displaced one that was copied.
   */
  private void pull(String site, long wanted, Consumer<Boolean> done) {
    long amendment = directory.get().amendmentDigest();
    pullOnce(
        site,
        wanted,
        whole -> {
          if (whole && amendment != directory.get().amendmentDigest()) {
            pull(site, wanted, done);
          } else {
            done.accept(whole);
          }
        });
  }

  private void pullOnce(String site, long wanted, Consumer<Boolean> done) {
    BucketDigests.Builder digests = BucketDigests.newBuilder().setWanted(wanted);
    directory.get().buckets().forEach(bucket -> digests.addDigests(bucket.digest()));
    Attempt.call(
        overlay,
        site,
        COMPARE,
        digests.build(),
        differing -> {
          List<Integer> buckets =
              IntStream.range(0, Bucket.COUNT)
                  .filter(differing.getBucketsList()::contains)
                  .boxed()
                  .toList();
          pullPages(
              site, wanted, buckets, "", whole -> done.accept(whole && differing.getKnowsWanted()));
        },
        () -> done.accept(false));
  }

  private void pullPages(
      String site, long wanted, List<Integer> buckets, String afterSite, Consumer<Boolean> done) {
    if (buckets.isEmpty()) {
      done.accept(true);
      return;
    }
    PageRequest request = RosterPages.request(directory.get(), buckets, afterSite, wanted);
    Attempt.call(
        overlay,
        site,
        PAGE,
        request,
        page ->
            learn(
                site,
                page.getRecordsList(),
                genuine -> {
                  if (genuine && page.getKnowsWanted() && RosterPages.advances(request, page)) {
                    String last = RosterPages.resumeAfter(page);
                    pullPages(
                        site, wanted, RosterPages.bucketsLeft(buckets, request, page), last, done);
                  } else {
                    done.accept(false);
                  }
                }),
        () -> done.accept(false));
  }

  private void compare(BucketDigests theirs, Responder<DifferingBuckets> responder) {
    List<Bucket> buckets = directory.get().buckets();
    DifferingBuckets.Builder differing =
        DifferingBuckets.newBuilder().setKnowsWanted(includes(theirs.getWanted()));
    for (int index = 0; index < Math.min(Bucket.COUNT, theirs.getDigestsCount()); index++) {
      long digest = buckets.get(index).digest();
      if (digest != 0 && digest != theirs.getDigests(index)) {
        differing.addBuckets(index);
      }
    }
    responder.reply(differing.build());
  }

  private void servePage(PageRequest request, Responder<RosterPage> responder) {
    responder.reply(
        RosterPages.page(directory.get(), request)
            .setKnowsWanted(includes(request.getWanted()))
            .build());
  }

  /**
   * Returns whether this peer's roster is known to include the one with that digest. Every roster
   * includes the charter's, whose digest is zero.
   */
  private boolean includes(long digest) {
    forgetIfAmended();
    return digest == 0 || digest == directory.get().digest() || included.contains(digest);
  }

  private void forgetIfAmended() {
    long amendment = directory.get().amendmentDigest();
    if (amendment != includedUnder) {
      includedUnder = amendment;
      included.clear();
    }
  }

  private void remember(long digest) {
    forgetIfAmended();
    if (!included.contains(digest)) {
      included.add(digest);
    }
  }
}
