package org.muster.protocol.answers;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.muster.protocol.answers.wire.Offer;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;
import org.muster.protocol.overlay.Responder;

/**
 * Keeps every answer on enough disks. Each holder offers digests of its shelves to their keepers,
 * and a keeper whose digest differs fetches what it lacks.
 *
 * <p>That one exchange serves a lost disk, a damaged file, a new keeper and a stand-in handing
 * back. It remembers nothing between turns, so there is nothing to get out of step. The receiver
 * fetches, rather than the holders sending, so that fifteen holders do not each send the same copy.
 */
final class Repair {
  private static final long TURN_MILLIS = 20_000;

  /** Among many holders, each may leave most keepers to the others for a turn or two. */
  private static final int TURNS_TO_OFFER_TO_ALL = 3;

  private static final int OFFERED_TO_ALL_UP_TO = 8;
  private static final int ASKED_AT_START = 24;
  private static final int FETCHES_AT_ONCE = 8;
  private static final int MOST_WANTED = 100_000;

  /** A copy may be large, and it gives way to all other traffic. */
  private static final long LONGEST_FETCH_MILLIS = 120_000;

  private final Overlay overlay;
  private final Keepers keepers;
  private final Shelves shelves;
  private final Scrubber scrubber;
  private final Map<String, String> sourceByWanted = new LinkedHashMap<>();
  private final Set<String> fetching = new HashSet<>();
  private long turns;

  /** Calls to other sites, and looks at the disk. */
  private int awaited;

  private boolean started;
  private boolean caughtUp;

  Repair(Overlay overlay, Keepers keepers, Shelves shelves) {
    this.overlay = overlay;
    this.keepers = keepers;
    this.shelves = shelves;
    this.scrubber = new Scrubber(shelves);
    Calls calls = overlay.calls();
    calls.serve(
        AnswerProcedures.OFFER,
        (offer, responder) -> {
          responder.reply(Empty.getDefaultInstance());
          compare(responder.caller(), offer);
        });
    calls.serve(
        AnswerProcedures.ASK_FOR_OFFER,
        (_, responder) ->
            responder.reply(offers().getOrDefault(responder.caller(), Offer.newBuilder()).build()));
    calls.serve(AnswerProcedures.LIST, this::list);
  }

  void start() {
    long point = overlay.roster().find(overlay.self()).map(Member::id).orElse(0L);
    for (Member member : overlay.nearest(point, ASKED_AT_START)) {
      String site = member.site();
      call(
          site,
          AnswerProcedures.ASK_FOR_OFFER,
          Empty.getDefaultInstance(),
          offer -> offer.ifPresent(given -> compare(site, given)));
    }
    started = true;
    turns = overlay.loop().random().nextInt(TURNS_TO_OFFER_TO_ALL);
    overlay
        .loop()
        .schedule(TURN_MILLIS / 2 + overlay.loop().random().nextLong(TURN_MILLIS), this::turn);
  }

  /** Whether this peer has fetched what the members around it offered when it started. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  private void turn() {
    overlay.loop().schedule(TURN_MILLIS, this::turn);
    scrubber.turn();
    Map<String, Offer.Builder> offers = offers();
    int stride = offers.size() > OFFERED_TO_ALL_UP_TO ? TURNS_TO_OFFER_TO_ALL : 1;
    long place = ++turns;
    for (Map.Entry<String, Offer.Builder> offer : offers.entrySet()) {
      if (place++ % stride == 0) {
        call(offer.getKey(), AnswerProcedures.OFFER, offer.getValue().build(), _ -> {});
      }
    }
  }

  private Map<String, Offer.Builder> offers() {
    Map<String, Offer.Builder> offers = new TreeMap<>();
    shelves
        .digests()
        .forEach(
            (shelf, digest) -> {
              for (String site : keepers.inReach(shelf)) {
                offers
                    .computeIfAbsent(site, _ -> Offer.newBuilder())
                    .putDigestByShelf(shelf, digest);
              }
            });
    offers.remove(overlay.self());
    return offers;
  }

  private void compare(String holder, Offer offer) {
    var differing = ListRequest.newBuilder();
    offer
        .getDigestByShelfMap()
        .forEach(
            (shelf, digest) -> {
              if (!digest.equals(shelves.digests().get(shelf))) {
                differing.addShelves(shelf);
              }
            });
    if (differing.getShelvesCount() > 0) {
      call(
          holder,
          AnswerProcedures.LIST,
          differing.build(),
          listing -> listing.ifPresent(given -> want(holder, given)));
    }
  }

  private void list(ListRequest request, Responder<Listing> responder) {
    shelves.list(
        request.getShelvesList(),
        MOST_WANTED,
        locators -> responder.reply(Listing.newBuilder().addAllLocators(locators).build()));
  }

  private void want(String holder, Listing listing) {
    awaited++;
    shelves.findLacking(
        listing.getLocatorsList().stream().filter(AnswerCodec::isLocator).toList(),
        lacking -> {
          for (String locator : lacking) {
            if (!fetching.contains(locator) && sourceByWanted.size() < MOST_WANTED) {
              sourceByWanted.put(locator, holder);
            }
          }
          awaited--;
          fetchMore();
        });
  }

  private void fetchMore() {
    while (fetching.size() < FETCHES_AT_ONCE && !sourceByWanted.isEmpty()) {
      String locator = sourceByWanted.keySet().iterator().next();
      String holder = Optional.ofNullable(sourceByWanted.remove(locator)).orElseThrow();
      fetching.add(locator);
      call(
          holder,
          AnswerProcedures.GET,
          CopyRequest.newBuilder().setLocator(locator).build(),
          copy -> keep(locator, copy));
    }
    caughtUp |= started && awaited == 0 && fetching.isEmpty();
  }

  private void keep(String locator, Optional<Copy> copy) {
    if (copy.isEmpty() || copy.get().getCiphertext().isEmpty()) {
      fetching.remove(locator);
      return;
    }
    shelves.write(
        locator,
        copy.get().getCiphertext(),
        stored -> {
          fetching.remove(locator);
          if (!stored) {
            // The rest would fail too. They are offered again next turn.
            sourceByWanted.clear();
          }
          fetchMore();
        });
  }

  /**
   * Gives up on a silent site, with an empty reply: the next turn will do as well. A site that
   * keeps its link up and never replies is not suspected, so there is a limit on the time too.
   */
  private <Q extends MessageLite, R extends MessageLite> void call(
      String site, Procedure<Q, R> procedure, Q request, Consumer<Optional<R>> done) {
    Scope call = new Scope();
    Consumer<Optional<R>> end =
        reply -> {
          call.cancel();
          done.accept(reply);
          awaited--;
          fetchMore();
        };
    var listener =
        new ReplyListener<R>() {
          @Override
          public void replied(R reply) {
            end.accept(Optional.of(reply));
          }

          @Override
          public void silent() {
            end.accept(Optional.empty());
          }
        };
    awaited++;
    call.add(overlay.calls().call(site, procedure, request, Calls.BACKGROUND, listener));
    long limit = procedure.equals(AnswerProcedures.GET) ? LONGEST_FETCH_MILLIS : TURN_MILLIS;
    call.add(overlay.loop().schedule(limit, listener::silent));
  }
}
