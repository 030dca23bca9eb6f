package org.muster.protocol.answers;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.muster.protocol.answers.wire.Arrivals;
import org.muster.protocol.answers.wire.Arrivals.Arrival;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.overlay.Overlay;

/**
 * Keeps an answer alive when other bytes are stored under its locator. Whoever knows the ID can
 * sign such bytes, and a peer that takes them would never fetch the true copy, since repair
 * compares only names. No replica can tell which of the two is true.
 *
 * <p>So a peer announces each copy that it takes to a few of the replicas. One that holds other
 * bytes stores them a second time, under a <em>rival name</em>: the locator followed by a hash of
 * the bytes. Nothing else can take that name, and repair spreads it like any other. A fetch that
 * finds only junk under the locator goes on to a {@link RivalSearch}.
 */
final class Rivals {
  /**
   * Junk must reach every replica to displace an answer, and each arrival is announced. One
   * announcement that reaches a true copy is enough.
   */
  private static final int REPLICAS_TOLD = 2;

  private static final long GATHERING_MILLIS = 5_000;

  /** Enough for the copies of several gatherings, in the busiest pact. */
  private static final int MOST_REMEMBERED = 1_024;

  private final Overlay overlay;
  private final Placement placement;
  private final ReplicaStore replicaStore;
  private final List<Arrival> unannounced = new ArrayList<>();

  /** By locator. Nearly every announcement is of one of these copies, and then needs no reading. */
  private final SequencedMap<String, ByteString> writtenDigests = new LinkedHashMap<>();

  Rivals(Overlay overlay, Placement placement, ReplicaStore replicaStore) {
    this.overlay = overlay;
    this.placement = placement;
    this.replicaStore = replicaStore;
    placement
        .dht()
        .subscribeOnDisk(
            AnswerProcedures.COMPARE,
            (request, responder) ->
                compare(
                    request.getArrivalsList().stream()
                        .limit(Replica.MOST_CONFIRMED)
                        .filter(this::mayDiffer)
                        .iterator(),
                    () -> responder.reply(Empty.getDefaultInstance())));
  }

  void announce(Copy copy) {
    writtenDigests.remove(copy.getLocator());
    if (canHaveRivals(copy)) {
      overlay.loop().offload(() -> Copies.digest(copy), digest -> announce(copy, digest));
    }
  }

  void announce(Copy copy, ByteString digest) {
    // This copy may replace a damaged one.
    writtenDigests.computeIfPresent(
        copy.getLocator(), (_, held) -> held.equals(digest) ? held : null);
    if (!canHaveRivals(copy)) {
      return;
    }
    if (unannounced.isEmpty()) {
      overlay.loop().schedule(GATHERING_MILLIS, this::tellReplicas);
    }
    unannounced.add(
        Arrival.newBuilder().setCopy(copy.toBuilder().clearCiphertext()).setDigest(digest).build());
  }

  /** These very bytes are what this peer now holds under the locator. */
  void wrote(String locator, ByteString digest) {
    writtenDigests.put(locator, digest);
    if (writtenDigests.size() > MOST_REMEMBERED) {
      writtenDigests.pollFirstEntry();
    }
  }

  private static boolean canHaveRivals(Copy copy) {
    return !Copies.isRival(copy.getLocator()) && !copy.getSignature().isEmpty();
  }

  /**
   * One draw ranks the sites for all copies of a gathering, so that few are called. Each copy's are
   * still a random choice among its replicas.
   */
  private void tellReplicas() {
    Map<String, List<Arrival>> bySite = new TreeMap<>();
    RandomGenerator random = new SplittableRandom(overlay.loop().random().nextLong());
    Map<String, Long> ranks = new HashMap<>();
    Ordering<String> drawn =
        Ordering.<Long>natural()
            .onResultOf(site -> ranks.computeIfAbsent(site, _ -> random.nextLong()));
    for (Arrival arrival : unannounced) {
      int range = Placement.rangeOf(arrival.getCopy().getLocator());
      List<String> others = new ArrayList<>(placement.inReach(range, _ -> false));
      others.remove(overlay.self());
      for (String site : drawn.leastOf(others, REPLICAS_TOLD)) {
        bySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(arrival);
      }
    }
    unannounced.clear();
    bySite.forEach(
        (site, arrivals) ->
            tell(site, Lists.partition(arrivals, Replica.MOST_CONFIRMED).iterator()));
  }

  private void tell(String site, Iterator<List<Arrival>> batches) {
    if (batches.hasNext()) {
      new BackgroundCalls(overlay)
          .call(
              site,
              AnswerProcedures.COMPARE,
              Arrivals.newBuilder().addAllArrivals(batches.next()).build(),
              reply -> reply.ifPresent(_ -> tell(site, batches)));
    }
  }

  private boolean mayDiffer(Arrival arrival) {
    return !arrival.getDigest().equals(writtenDigests.get(arrival.getCopy().getLocator()));
  }

  private void compare(Iterator<Arrival> arrivals, Runnable done) {
    if (!arrivals.hasNext()) {
      done.run();
      return;
    }
    Arrival arrival = arrivals.next();
    Runnable next = () -> compare(arrivals, done);
    replicaStore.read(
        arrival.getCopy().getLocator(),
        held ->
            overlay
                .loop()
                .offload(
                    () ->
                        held.flatMap(own -> asRivalOf(arrival, own))
                            .filter(_ -> replicaStore.hasRoomForRepair()),
                    rival ->
                        rival.ifPresentOrElse(
                            copy -> replicaStore.write(copy, _ -> next.run()), next)));
  }

  /** Only a signature by the ID's key proves a conflict, or anyone could double the archive. */
  private static Optional<Copy> asRivalOf(Arrival arrival, Copy own) {
    ByteString digest = Copies.digest(own);
    return !digest.equals(arrival.getDigest())
            && !Copies.isRival(own.getLocator())
            && Copies.isAuthentic(arrival.getCopy(), arrival.getDigest())
        ? Optional.of(
            own.toBuilder().setLocator(Copies.rivalName(own.getLocator(), digest)).build())
        : Optional.empty();
  }
}
