package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.answers.wire.StorageReceipt;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.ReplyListener;

/**
 * A coordinator's part in storing a new answer: it sends the copy to the replicas, and collects
 * their receipts. If a replica is silent or declines, the next member in rank takes the copy
 * instead (hinted handoff). More members are asked than the write quorum needs, so a few slow disks
 * delay nobody.
 *
 * <p>For another site's answer it tries only the first ranks, and then reports what it has. For
 * this site's own it tries the whole electorate, until too many have declined or it is cancelled.
 */
final class Placing implements Cancellable {
  private static final long RETRY_GAP_MILLIS = 700;

  /**
   * How long the remaining writes may go on once the quorum is reached. Repair makes any copies
   * that are still missing.
   */
  private static final long AFTERMATH_MILLIS = 5_000;

  private final Overlay overlay;
  private final Placement placement;
  private final StorageSignatures signatures;
  private final KeepRequest request;

  /** The request as it is sent. Replicas fetch a large copy from this peer. */
  private final KeepRequest offer;

  private final ByteString digest;
  private final Consumer<List<StorageReceipt>> done;
  private final Scope scope = new Scope();
  private final Set<String> asked = new HashSet<>();
  private final Set<String> hopedFor = new HashSet<>();
  private final Set<String> replied = new HashSet<>();
  private final List<StorageReceipt> receipts = new ArrayList<>();
  private int declining;
  private boolean ended;

  Placing(
      Placement placement,
      CopyTransfers transfers,
      StorageSignatures signatures,
      KeepRequest request,
      ByteString digest,
      Consumer<List<StorageReceipt>> done) {
    this.overlay = signatures.overlay();
    this.placement = placement;
    this.signatures = signatures;
    this.request = request;
    this.digest = digest;
    this.done = done;
    this.offer = transfers.offer(request, scope);
    scope.add(transfers.forAnswers().charge(request.getSerializedSize()));
  }

  void start() {
    if (!ended && !scope.isCancelled()) {
      scope.add(overlay.loop().schedule(RETRY_GAP_MILLIS, this::start));
      advance();
    }
  }

  @Override
  public void cancel() {
    if (!ended) {
      scope.cancel();
    }
  }

  private void advance() {
    if (ended) {
      return;
    }
    int electorate = Math.min(Placement.ELECTORATE, overlay.roster().members().size());
    boolean isOwn = request.getAskingSite().equals(overlay.self());
    if (receipts.size() >= placement.safeCopies()
        || declining > electorate - placement.safeCopies()) {
      end();
      return;
    }
    askMore(isOwn ? electorate : Placement.RIGHTFUL_RANKS);
    if (!isOwn && hopedFor.isEmpty()) {
      end();
    }
  }

  private void askMore(int ranks) {
    int range = Placement.rangeOf(request.getCopy().getLocator());
    for (int count = Placement.COPIES;
        isShort() && count < 2 * Math.max(ranks, Placement.COPIES);
        count *= 2) {
      for (String site : placement.nearest(range, count)) {
        if (isShort()
            && !overlay.detector().suspects(site)
            && !overlay.diskStalls().isStalled(site)
            && asked.add(site)) {
          hopedFor.add(site);
          scope.add(
              placement
                  .dht()
                  .call(
                      site,
                      AnswerProcedures.KEEP,
                      offer,
                      request.getOrder(),
                      new ReplicaCall(site)));
        }
      }
    }
  }

  private boolean isShort() {
    return receipts.size() + hopedFor.size() < Placement.COPIES;
  }

  private void end() {
    ended = true;
    scope.add(overlay.loop().schedule(AFTERMATH_MILLIS, scope::cancel));
    closeIfSettled();
    done.accept(List.copyOf(receipts));
  }

  /** Gives the copy's room back as soon as no replica needs it. */
  private void closeIfSettled() {
    if (ended && replied.size() == asked.size()) {
      scope.cancel();
    }
  }

  private final class ReplicaCall implements ReplyListener<Kept> {
    private final String site;

    ReplicaCall(String site) {
      this.site = site;
    }

    @Override
    public void replied(Kept reply) {

      hopedFor.remove(site);
      replied.add(site);
      closeIfSettled();
      if (!ended) {
        reply.getReceiptsList().stream()
            .limit(1)
            .filter(receipt -> receipt.getSite().equals(site))
            .filter(receipt -> signatures.isValid(receipt, request.getCopy().getLocator(), digest))
            .findFirst()
            .ifPresentOrElse(receipts::add, () -> declining++);
        advance();
      }
    }

    @Override
    public void silent() {
      hopedFor.remove(site);
      advance();
    }
  }
}
