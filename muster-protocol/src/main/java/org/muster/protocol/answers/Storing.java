package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.answers.wire.StorageReceipt;
import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.ReplyListener;

/**
 * The asking peer's part in storing its answer. The answer is safe once this peer has verified
 * enough replicas' receipts, and no other peer's word counts.
 *
 * <p>The replicas can be anywhere in the pact, where this peer has no links. So it sends one copy
 * to a <em>coordinator</em>: the owner of its own slot in the replicas' cell, which has links to it
 * and to them. A coordinator that is slow, or that returns too few valid receipts, is followed by
 * another. The last coordinator is this peer itself, which dials the replicas.
 */
final class Storing implements Cancellable {
  private static final int MOST_REMOTE_COORDINATORS = 2;

  /**
   * How long a coordinator has before a second one is tried. The time that the copy would take on a
   * slow link is added.
   */
  private static final long HEDGE_MILLIS = 1_000;

  private static final long BYTES_PER_MILLISECOND = 1_000;

  private final Overlay overlay;
  private final Placement placement;
  private final CopyTransfers transfers;
  private final StorageSignatures signatures;
  private final Copy copy;
  private final ByteString digest;
  private final long order;
  private final Consumer<Boolean> done;
  private final int range;
  private final Key coordinators;
  private final Set<String> tried = new HashSet<>();
  private final Set<String> confirmed = new HashSet<>();
  private final Scope scope = new Scope();
  private int remoteLeft;

  /**
   * @param done told false if too many replicas have declined
   */
  Storing(
      Placement placement,
      CopyTransfers transfers,
      StorageSignatures signatures,
      Copy copy,
      ByteString digest,
      long order,
      Consumer<Boolean> done) {
    this.overlay = signatures.overlay();
    this.placement = placement;
    this.transfers = transfers;
    this.signatures = signatures;
    this.copy = copy;
    this.digest = digest;
    this.order = order;
    this.done = done;
    this.range = Placement.rangeOf(copy.getLocator());
    Cells cells = Cells.of(overlay.roster());
    List<String> replicas = placement.nearest(range, Placement.COPIES);
    int cell = replicas.isEmpty() ? 0 : cells.cellOf(replicas.getFirst());
    this.coordinators = Key.inCell(cells.bits(), cell, ownSlot(cells));
    this.remoteLeft = canCoordinate(replicas) ? 0 : MOST_REMOTE_COORDINATORS;
  }

  void start() {
    Optional<String> remote =
        remoteLeft-- > 0
            ? placement.dht().choose(coordinators, this::isWorthTrying)
            : Optional.empty();
    String coordinator = remote.orElse(overlay.self());
    tried.add(coordinator);
    var request = signatures.request(copy, digest, coordinator, order);
    if (coordinator.equals(overlay.self())) {
      Placing placing =
          new Placing(
              placement,
              transfers,
              signatures,
              request,
              digest,
              receipts -> {
                receipts.forEach(receipt -> confirmed.add(receipt.getSite()));
                finish();
              });
      scope.add(placing);
      placing.start();
    } else {
      Remote listener = new Remote();
      long patience = HEDGE_MILLIS + copy.getSerializedSize() / BYTES_PER_MILLISECOND;
      scope.add(overlay.loop().schedule(patience, listener::silent));
      scope.add(
          placement
              .dht()
              .call(
                  coordinator,
                  AnswerProcedures.PLACE,
                  transfers.offer(request, scope),
                  order,
                  listener));
    }
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  /** This peer dials the replicas sooner than a starved one would pass the copy on. */
  private boolean isWorthTrying(String site) {
    return !tried.contains(site) && !overlay.links().isStarved(site);
  }

  /**
   * Returns the slot that this peer owns. A peer that owns none always picks the same one, so that
   * it can reuse its links.
   */
  private long ownSlot(Cells cells) {
    int home = cells.cellOf(overlay.self());
    return IntStream.range(0, cells.slots())
        .filter(
            slot ->
                cells
                    .owner(slot, home, _ -> true)
                    .filter(owner -> owner.site().equals(overlay.self()))
                    .isPresent())
        .findFirst()
        .orElse((int) Member.idOf(overlay.self()));
  }

  /** Whether this peer has the links, and the bandwidth, to send every replica its copy. */
  private boolean canCoordinate(List<String> replicas) {
    var detector = overlay.detector();
    return overlay.roster().find(overlay.self()).filter(Cells::isFast).isPresent()
        && replicas.stream()
            .allMatch(
                site ->
                    site.equals(overlay.self())
                        || detector.isLinked(site)
                        || detector.suspects(site));
  }

  private boolean isSafe() {
    return confirmed.size() >= placement.safeCopies();
  }

  private void finish() {
    if (!scope.isCancelled()) {
      scope.cancel();
      done.accept(isSafe());
    }
  }

  /**
   * One call to a coordinator. It stays open after the next coordinator has been called, since
   * either may succeed.
   */
  private final class Remote implements ReplyListener<Kept> {
    private boolean followed;

    @Override
    public void replied(Kept reply) {
      // Only receipts from the nearest ranks count. Otherwise a coordinator could collect them from
      // accomplices anywhere in the pact.
      Set<String> rightful = new HashSet<>(placement.nearest(range, Placement.RIGHTFUL_RANKS));
      for (StorageReceipt receipt : reply.getReceiptsList()) {
        if (rightful.remove(receipt.getSite())
            && signatures.isValid(receipt, copy.getLocator(), digest)) {
          confirmed.add(receipt.getSite());
        }
      }
      if (isSafe()) {
        finish();
      } else {
        silent();
      }
    }

    @Override
    public void overdue() {
      silent();
    }

    @Override
    public void silent() {
      if (!followed) {
        followed = true;
        start();
      }
    }
  }
}
