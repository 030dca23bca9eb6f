package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.ConfirmRequest;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.answers.wire.StorageReceipt;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/** Serves other peers' calls to store a new copy, to coordinate its storing, and to confirm one. */
final class Replica {
  /** The most copies that one call can have confirmed, since each is read from the disk. */
  static final int MOST_CONFIRMED = 32;

  private record Examined(ByteString digest, boolean isValid, boolean isHeld) {}

  private final Overlay overlay;
  private final Placement placement;
  private final ReplicaStore replicaStore;
  private final StorageSignatures signatures;
  private final DailyQuota quota;

  Replica(
      Placement placement,
      ReplicaStore replicaStore,
      StorageSignatures signatures,
      DailyQuota quota) {
    this.overlay = signatures.overlay();
    this.placement = placement;
    this.replicaStore = replicaStore;
    this.signatures = signatures;
    this.quota = quota;
  }

  void keep(KeepRequest request, Responder<Kept> responder) {
    Copy copy = request.getCopy();
    examine(
        request,
        responder.caller(),
        responder,
        (examined, scope) -> {
          if (!isMeantForThisPeer(request, responder.caller())
              || !(examined.isHeld() || quota.tryCharge(request.getAskingSite(), copy))) {
            reply(responder, List.of());
            return;
          }
          Consumer<Boolean> written =
              stored ->
                  reply(
                      responder,
                      stored
                          ? List.of(signatures.receipt(copy.getLocator(), examined.digest()))
                          : List.of());
          scope.add(replicaStore.write(copy, written));
        });
  }

  void place(KeepRequest request, Responder<Kept> responder) {
    examine(
        request,
        overlay.self(),
        responder,
        (examined, scope) -> {
          Placing placing =
              new Placing(
                  placement,
                  signatures,
                  request,
                  examined.digest(),
                  receipts -> reply(responder, receipts));
          scope.add(placing);
          placing.start();
        });
  }

  void confirm(ConfirmRequest request, Responder<Kept> responder) {
    replicaStore.digestsOf(
        request.getLocatorsList().stream().limit(MOST_CONFIRMED).toList(),
        digests ->
            reply(
                responder,
                digests.entrySet().stream()
                    .map(held -> signatures.receipt(held.getKey(), held.getValue()))
                    .toList()));
  }

  /** Checks a request off the loop. Goes on only if it is valid, and its caller still waits. */
  private void examine(
      KeepRequest request,
      String sender,
      Responder<Kept> responder,
      BiConsumer<Examined, Scope> next) {
    Scope scope = new Scope();
    responder.onAbandoned(scope::cancel);
    overlay
        .loop()
        .offload(
            () -> {
              ByteString digest = Copies.digest(request.getCopy());
              boolean isValid = signatures.isValid(request, digest, sender);
              return new Examined(
                  digest, isValid, isValid && replicaStore.hasFile(request.getCopy().getLocator()));
            },
            examined -> {
              if (!examined.isValid()) {
                reply(responder, List.of());
              } else if (!scope.isCancelled()) {
                next.accept(examined, scope);
              }
            });
  }

  /**
   * Returns whether this peer may hold the copy. Without this check, a coordinator could use up the
   * asking site's quota at every member.
   */
  private boolean isMeantForThisPeer(KeepRequest request, String caller) {
    return caller.equals(request.getAskingSite())
        || placement.isRightful(overlay.self(), Placement.rangeOf(request.getCopy().getLocator()));
  }

  private static void reply(Responder<Kept> responder, List<StorageReceipt> receipts) {
    responder.reply(Kept.newBuilder().addAllReceipts(receipts).build());
  }
}
