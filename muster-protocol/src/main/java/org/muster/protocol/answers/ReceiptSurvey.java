package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.muster.protocol.answers.wire.ConfirmRequest;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.muster.protocol.answers.wire.Offer;
import org.muster.protocol.overlay.Overlay;

/**
 * Asks a member for a receipt for each of this peer's copies. That is the only way to learn that a
 * member of an earlier release holds them, since it does not answer a leaving site's offer. A
 * survey can outlast the attempt to leave that began it, and then serves the next one.
 */
final class ReceiptSurvey {
  private static final long FRESH_MILLIS = 120_000;

  private final Overlay overlay;
  private final ReplicaStore replicaStore;
  private final StorageSignatures signatures;
  private final Set<String> beingAsked = new HashSet<>();

  /** For each member, the ranges that it has lately confirmed, with the digests that they had. */
  private final Map<String, Map<Integer, Long>> confirmed = new HashMap<>();

  ReceiptSurvey(ReplicaStore replicaStore, StorageSignatures signatures) {
    this.overlay = signatures.overlay();
    this.replicaStore = replicaStore;
    this.signatures = signatures;
  }

  /** Runs the task if the member proves that it holds all of the offer, and otherwise never. */
  void whenHeld(String site, Offer offer, Runnable task) {
    if (!beingAsked.add(site)) {
      return;
    }
    Map<Integer, Long> known = confirmed.computeIfAbsent(site, _ -> new HashMap<>());
    Map<Integer, Long> wanted = new TreeMap<>(offer.getDigestByRangeMap());
    wanted.entrySet().removeAll(known.entrySet());
    long losses = replicaStore.losses();
    ask(
        site,
        ListRequest.newBuilder().addAllRanges(wanted.keySet()).build(),
        holdsAll -> {
          beingAsked.remove(site);
          // A copy that this peer could not read was not asked about.
          if (holdsAll && losses == replicaStore.losses() && !replicaStore.hasUnreadableCopies()) {
            known.putAll(wanted);
            overlay.loop().schedule(FRESH_MILLIS, () -> wanted.forEach(known::remove));
            task.run();
          }
        });
  }

  private void ask(String site, ListRequest request, Consumer<Boolean> done) {
    replicaStore.list(
        request,
        Replica.MOST_CONFIRMED,
        page ->
            askForPage(
                site,
                page,
                held -> {
                  if (held && !page.getResumeAfter().isEmpty()) {
                    ask(site, request.toBuilder().setAfter(page.getResumeAfter()).build(), done);
                  } else {
                    done.accept(held);
                  }
                }));
  }

  private void askForPage(String site, Listing page, Consumer<Boolean> done) {
    if (page.getPartial()) {
      done.accept(false);
      return;
    }
    replicaStore.digestsOf(
        page.getLocatorsList(),
        digests ->
            new BackgroundCalls(overlay)
                .call(
                    site,
                    AnswerProcedures.CONFIRM,
                    ConfirmRequest.newBuilder().addAllLocators(page.getLocatorsList()).build(),
                    reply ->
                        done.accept(
                            digests.size() == page.getLocatorsCount()
                                && reply.filter(kept -> proves(site, kept, digests)).isPresent())));
  }

  private boolean proves(String site, Kept kept, Map<String, ByteString> digests) {
    return digests.entrySet().stream()
        .allMatch(
            copy ->
                kept.getReceiptsList().stream()
                    .anyMatch(
                        receipt ->
                            receipt.getSite().equals(site)
                                && receipt.getLocator().equals(copy.getKey())
                                && signatures.isValid(receipt, copy.getKey(), copy.getValue())));
  }
}
