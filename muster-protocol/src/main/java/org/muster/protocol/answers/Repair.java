package org.muster.protocol.answers;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.muster.protocol.answers.wire.Offer;
import org.muster.protocol.answers.wire.OfferReply;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Overlay;

/**
 * Keeps every answer on enough disks, by anti-entropy. Each holder offers digests of its ranges to
 * their replicas, and a replica whose digest differs fetches what it lacks.
 *
 * <p>That one exchange serves a lost disk, a damaged file, a new replica, and the return of a copy
 * after hinted handoff. The receiver fetches, rather than the holders sending, so that fifteen
 * holders do not each send the same copy.
 */
final class Repair {
  private static final long TURN_MILLIS = 20_000;

  /**
   * A holder offers a range to only some replicas in each turn, and to all within this many turns.
   * Other holders cover the rest meanwhile.
   */
  private static final int TURNS_TO_OFFER_TO_ALL = 3;

  private static final int OFFERED_TO_ALL_UP_TO = 8;
  private static final int LOCATORS_PER_PAGE = 10_000;

  private final Overlay overlay;
  private final Placement placement;
  private final ReplicaStore replicaStore;
  private final Scrubber scrubber;

  /**
   * The members that did not take all of this peer's last offer, and so cannot be counted as
   * replicas.
   */
  private final Set<String> declining = new HashSet<>();

  private long turns;

  /**
   * @param qualify adds to an offer what this peer cannot vouch for
   */
  Repair(
      Overlay overlay,
      Placement placement,
      ReplicaStore replicaStore,
      RepairFetcher fetcher,
      Rivals rivals,
      UnaryOperator<Offer.Builder> qualify) {
    this.overlay = overlay;
    this.placement = placement;
    this.replicaStore = replicaStore;
    this.scrubber = new Scrubber(replicaStore, rivals::announce);
    Dht dht = placement.dht();
    dht.subscribeOnDisk(
        AnswerProcedures.OFFER,
        (offer, responder) -> {
          responder.reply(
              OfferReply.newBuilder()
                  .setDeclining(fetcher.isDeclining(responder.caller()))
                  .build());
          fetcher.pull(responder.caller(), offer, _ -> {});
        });
    dht.subscribe(
        AnswerProcedures.ASK_FOR_OFFER,
        (_, responder) -> responder.reply(qualify.apply(offerFor(responder.caller())).build()));
    dht.subscribeOnDisk(
        AnswerProcedures.LIST,
        (request, responder) -> replicaStore.list(request, LOCATORS_PER_PAGE, responder::reply));
  }

  void start() {
    turns = overlay.loop().random().nextInt(TURNS_TO_OFFER_TO_ALL);
    overlay
        .loop()
        .schedule(TURN_MILLIS / 2 + overlay.loop().random().nextLong(TURN_MILLIS), this::turn);
  }

  private void turn() {
    overlay.loop().schedule(TURN_MILLIS, this::turn);
    scrubber.turn();
    Map<String, Offer.Builder> offers = offers();
    int stride = offers.size() > OFFERED_TO_ALL_UP_TO ? TURNS_TO_OFFER_TO_ALL : 1;
    long place = ++turns;
    for (Map.Entry<String, Offer.Builder> offer : offers.entrySet()) {
      if (place++ % stride == 0) {
        new BackgroundCalls(overlay)
            .call(
                offer.getKey(),
                AnswerProcedures.OFFER,
                offer.getValue().build(),
                reply -> reply.ifPresent(given -> heard(offer.getKey(), given)));
      }
    }
  }

  private void heard(String site, OfferReply reply) {
    if (reply.getDeclining()) {
      declining.add(site);
    } else {
      declining.remove(site);
    }
  }

  /** A replica that asks is offered its ranges even if this peer still suspects it. */
  private Offer.Builder offerFor(String caller) {
    Offer.Builder offer = Offer.newBuilder();
    replicaStore
        .digests()
        .forEach(
            (range, digest) -> {
              if (placement.nearest(range, Placement.COPIES).contains(caller)
                  || placement.inReach(range, declining::contains).contains(caller)) {
                offer.putDigestByRange(range, digest);
              }
            });
    return offer;
  }

  private Map<String, Offer.Builder> offers() {
    Map<String, Offer.Builder> offers = new TreeMap<>();
    replicaStore
        .digests()
        .forEach(
            (range, digest) -> {
              for (String site : placement.inReach(range, declining::contains)) {
                offers
                    .computeIfAbsent(site, _ -> Offer.newBuilder())
                    .putDigestByRange(range, digest);
              }
            });
    offers.remove(overlay.self());
    return offers;
  }
}
