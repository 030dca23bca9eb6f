package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.ConfirmRequest;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.answers.wire.StorageReceipt;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/** Serves other peers' calls to store a new copy, to coordinate its storing, and to confirm one. */
final class Replica {
  /** The most copies that one call can have confirmed, since each is read from the disk. */
  static final int MOST_CONFIRMED = 32;

  private record Examined(ByteString digest, boolean isValid, boolean isHeld, long room) {}

  private final Overlay overlay;
  private final Placement placement;
  private final ReplicaStore replicaStore;
  private final CopyTransfers transfers;
  private final StorageSignatures signatures;
  private final Set<String> sitesInLine = new HashSet<>();
  private final DailyQuota quota;
  private final Rivals rivals;
  private final Departures departures;
  private final HandoffCleanup handoffCleanup;

  Replica(
      Placement placement,
      ReplicaStore replicaStore,
      CopyTransfers transfers,
      StorageSignatures signatures,
      DailyQuota quota,
      Rivals rivals,
      Departures departures,
      HandoffCleanup handoffCleanup) {
    this.overlay = signatures.overlay();
    this.placement = placement;
    this.replicaStore = replicaStore;
    this.transfers = transfers;
    this.signatures = signatures;
    this.quota = quota;
    this.rivals = rivals;
    this.departures = departures;
    this.handoffCleanup = handoffCleanup;
  }

  /**
   * A large copy is fetched once there is room for it. A small one is put off until then. Offers
   * wait in the order of their arrival, one for each site, so no site can keep the others out.
   */
  void keep(KeepRequest request, Responder<Kept> responder) {
    MemoryBudget room = transfers.forReplica();
    Scope scope = new Scope();
    responder.onEnded(scope::cancel);
    Runnable fetch =
        () -> fetch(request, room, responder, scope, whole -> write(whole, responder, scope));
    if (!request.hasOffered() && takeRoom(transfers.forPushed(), request, scope)) {
      fetch.run();
    } else if (request.hasOffered()
        && request.getSerializedSize() <= Calls.CONTROL_BYTES
        && sitesInLine.add(responder.caller())) {
      Scope inLine = new Scope();
      inLine.add(() -> sitesInLine.remove(responder.caller()));
      scope.add(inLine);
      Runnable granted =
          () -> {
            inLine.cancel();
            fetch.run();
          };
      scope.add(room.reserve(bytesOf(request), 0, granted));
    } else {
      responder.putOff();
    }
  }

  /** A coordinator that has no room declines, since the asking peer has others to turn to. */
  void place(KeepRequest request, Responder<Kept> responder) {
    MemoryBudget room = transfers.forAnswers();
    Scope scope = new Scope();
    Scope untilPlaced = new Scope();
    scope.add(untilPlaced);
    responder.onEnded(scope::cancel);
    if (takeRoom(room, request, untilPlaced)) {
      fetch(
          request,
          room,
          responder,
          scope,
          whole -> coordinate(whole, responder, scope, untilPlaced));
    } else {
      reply(responder, List.of());
    }
  }

  private static boolean takeRoom(MemoryBudget budget, KeepRequest request, Scope scope) {
    Optional<Cancellable> room = budget.tryReserve(bytesOf(request));
    room.ifPresent(scope::add);
    return room.isPresent();
  }

  private static long bytesOf(KeepRequest request) {
    return request.getSerializedSize()
        + (long) Math.clamp(request.getOffered().getSize(), 0, CopyTransfers.MOST_BYTES);
  }

  /** Gives the request with its ciphertext, or declines it if its caller does not send that. */
  private void fetch(
      KeepRequest request,
      MemoryBudget room,
      Responder<Kept> responder,
      Scope scope,
      Consumer<KeepRequest> next) {
    Consumer<Optional<ByteString>> fetched =
        ciphertext ->
            ciphertext.ifPresentOrElse(
                bytes ->
                    next.accept(
                        request.toBuilder()
                            .clearOffered()
                            .setCopy(request.getCopy().toBuilder().setCiphertext(bytes))
                            .build()),
                () -> reply(responder, List.of()));
    if (!request.hasOffered()) {
      next.accept(request);
    } else if (CopyTransfers.isPossibleSize(request.getOffered().getSize())) {
      scope.add(
          transfers.fetchOffered(
              responder.caller(), request.getOffered(), request.getOrder(), room, fetched));
    } else {
      reply(responder, List.of());
    }
  }

  private void write(KeepRequest request, Responder<Kept> responder, Scope scope) {
    Copy copy = Copies.withoutPadding(request.getCopy());
    examine(
        request,
        responder.caller(),
        responder,
        scope,
        examined -> {
          if (!isMeantForThisPeer(request, responder.caller())
              || departures.isAbandoning(Placement.rangeOf(copy.getLocator()))
              || !(examined.isHeld()
                  || tryCharge(request.getAskingSite(), copy, examined.room()))) {
            reply(responder, List.of());
            return;
          }
          Scope untilWritten = new Scope();
          Consumer<Boolean> added =
              wasAdded -> {
                untilWritten.cancel();
                if (!examined.isHeld()) {
                  quota.settle(request.getAskingSite(), copy, wasAdded);
                  if (wasAdded) {
                    rivals.wrote(copy.getLocator(), examined.digest());
                  }
                }
              };
          Consumer<Boolean> written =
              stored ->
                  reply(
                      responder,
                      stored
                          ? List.of(signatures.receipt(copy.getLocator(), examined.digest()))
                          : List.of());
          rivals.announce(copy, examined.digest());
          scope.add(replicaStore.write(copy, added, written));
          // A copy that the disk has begun with outlasts its call, and the room that came with
          // that.
          scope.add(
              () -> untilWritten.add(transfers.forReplica().charge(copy.getSerializedSize())));
        });
  }

  private boolean tryCharge(String site, Copy copy, long room) {
    // Copies that were handed on and deleted have stayed in the site's count.
    long siteBytes = Math.min(quota.stored(site), replicaStore.bytes());
    return AnswerLimits.isWithinShare(siteBytes, room) && quota.tryCharge(site, copy);
  }

  private void coordinate(
      KeepRequest request, Responder<Kept> responder, Scope scope, Cancellable room) {
    examine(
        request,
        overlay.self(),
        responder,
        scope,
        examined -> {
          // The placing counts the copy from now on, since it outlasts the call.
          Placing placing =
              new Placing(
                  placement,
                  transfers,
                  signatures,
                  request,
                  examined.digest(),
                  receipts -> reply(responder, receipts));
          scope.add(placing);
          room.cancel();
          placing.start();
        });
  }

  void confirm(ConfirmRequest request, Responder<Kept> responder) {
    replicaStore.digestsOf(
        request.getLocatorsList().stream().limit(MOST_CONFIRMED).toList(),
        digests -> {
          // The reply must be empty if no copy is here.
          Kept.Builder reply = Kept.newBuilder();
          digests.forEach(
              (locator, digest) -> reply.addReceipts(signatures.receipt(locator, digest)));
          responder.reply(reply.build());
        });
  }

  /** Checks a request off the loop. Goes on only if it is valid, and its caller still waits. */
  private void examine(
      KeepRequest request,
      String sender,
      Responder<Kept> responder,
      Scope scope,
      Consumer<Examined> next) {
    overlay
        .loop()
        .offload(
            scope,
            () -> {
              ByteString digest = Copies.digest(request.getCopy());
              boolean isValid = signatures.isValid(request, digest, sender);
              return new Examined(
                  digest,
                  isValid,
                  isValid && replicaStore.hasFile(request.getCopy().getLocator()),
                  replicaStore.room());
            },
            examined -> {
              if (examined.isValid()) {
                next.accept(examined);
              } else {
                reply(responder, List.of());
              }
            });
  }

  /**
   * Returns whether this peer may hold the copy. Without this check, a coordinator could use up the
   * asking site's quota at every member, or by sending a copy again whenever it has been handed on.
   */
  private boolean isMeantForThisPeer(KeepRequest request, String caller) {
    String locator = request.getCopy().getLocator();
    return caller.equals(request.getAskingSite())
        || (placement.isRightful(overlay.self(), Placement.rangeOf(locator))
            && !handoffCleanup.hasHandedOn(locator));
  }

  private static void reply(Responder<Kept> responder, List<StorageReceipt> receipts) {
    responder.reply(Kept.newBuilder().addAllReceipts(receipts).build());
  }
}
