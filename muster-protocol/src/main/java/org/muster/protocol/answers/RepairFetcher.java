package org.muster.protocol.answers;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.ListRequest;
import org.muster.protocol.answers.wire.Listing;
import org.muster.protocol.answers.wire.Offer;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;

/**
 * Fetches the copies that other peers have offered and that this one lacks.
 *
 * <p>There is at most one pull from each holder. It lists the ranges whose digests differ, a page
 * at a time, and fetches what is missing. The pulls share the work, so a copy is fetched once
 * however many hold it, and a slow holder delays only the few copies that it has been asked for.
 */
final class RepairFetcher {
  private static final int FETCHES_AT_ONCE = 16;

  /** A pull ends when this many of its copies have been rejected, or have found no room. */
  private static final int MOST_DECLINED = 8;

  private static final long SHORTEST_REST_MILLIS = 60_000;
  private static final long LONGEST_REST_MILLIS = 3_600_000;

  /**
   * What the last complete pull from a holder found. It avoids repeating a pull that could find
   * nothing new.
   */
  private sealed interface Result {
    /**
     * This peer held every copy that these digests stand for, at the time when its count of losses
     * had this value.
     */
    record HeldAll(Map<Integer, Long> digestByRange, long losses) implements Result {}

    record Declined(long at, long restMillis) implements Result {}
  }

  private final Loop loop;
  private final BackgroundCalls calls;
  private final ReplicaStore replicaStore;
  private final CopyTransfers transfers;
  private final CopyValidator validator;
  private final Map<String, Pull> pullByHolder = new LinkedHashMap<>();
  private final Map<String, Result> resultByHolder = new HashMap<>();
  private final Set<String> fetching = new HashSet<>();
  private final Set<String> holdersOfUnstored = new HashSet<>();

  RepairFetcher(
      Overlay overlay,
      ReplicaStore replicaStore,
      CopyTransfers transfers,
      CopyValidator validator) {
    this.loop = overlay.loop();
    this.calls = new BackgroundCalls(overlay);
    this.replicaStore = replicaStore;
    this.transfers = transfers;
    this.validator = validator;
  }

  /**
   * Fetches all that this peer lacks and can take. After declining some of a holder's copies, it
   * leaves that holder alone for a time that doubles with each such pull.
   *
   * @param done told false if the holder fell silent, or if a pull from it is under way already
   */
  void pull(String holder, Offer offer, Consumer<Boolean> done) {
    if (resultByHolder.get(holder) instanceof Result.Declined(long at, long restMillis)
        && loop.now() < at + restMillis) {
      done.accept(true);
    } else if (pullByHolder.containsKey(holder)) {
      done.accept(false);
    } else {
      Pull pull = new Pull(holder, offer, done);
      pullByHolder.put(holder, pull);
      pull.listPage();
    }
  }

  boolean isPullingFrom(String holder) {
    return pullByHolder.containsKey(holder);
  }

  /** Whether a pull from this holder is under way, and has found copies to fetch. */
  boolean isFetchingFrom(String holder) {
    Pull pull = pullByHolder.get(holder);
    return pull != null && pull.hasFoundCopies;
  }

  /** Whether the last pull from this holder left copies behind. */
  boolean isDeclining(String holder) {
    return resultByHolder.get(holder) instanceof Result.Declined;
  }

  /** Forgets that any of this holder's copies were declined, so that its next offer is taken up. */
  void startAfresh(String holder) {
    holdersOfUnstored.remove(holder);
    if (isDeclining(holder)) {
      resultByHolder.remove(holder);
    }
  }

  /** Whether this peer's disk has been too full, or has failed, for one of this holder's copies. */
  boolean couldNotStoreFrom(String holder) {
    return holdersOfUnstored.contains(holder);
  }

  private final class Pull {
    private final String holder;
    private final Offer offer;
    private final Consumer<Boolean> done;
    private final long lossesAtStart = replicaStore.losses();

    /** What is left of the present page, with the copies that are being fetched. */
    private final Set<String> wanted = new LinkedHashSet<>();

    private String resumeAfter = "";
    private boolean listing;
    private int running;
    private int declined;
    private boolean hasFoundCopies;

    /** Whether the holder could not list all its copies. */
    private boolean isPartial;

    /** Whether it could not give one that it had listed, which it may be able to later. */
    private boolean missedACopy;

    Pull(String holder, Offer offer, Consumer<Boolean> done) {
      this.holder = holder;
      this.offer = offer;
      this.done = done;
    }

    private void listPage() {
      Map<Integer, Long> known =
          resultByHolder.get(holder) instanceof Result.HeldAll last
                  && last.losses() == lossesAtStart
              ? last.digestByRange()
              : Map.of();
      List<Integer> differing =
          differingDigests().entrySet().stream()
              .filter(range -> !range.getValue().equals(known.get(range.getKey())))
              .map(Map.Entry::getKey)
              .toList();
      if (differing.isEmpty()) {
        end(true);
        return;
      }
      listing = true;
      calls.call(
          holder,
          AnswerProcedures.LIST,
          ListRequest.newBuilder().addAllRanges(differing).setAfter(resumeAfter).build(),
          page -> page.ifPresentOrElse(this::want, () -> end(false)));
    }

    private Map<Integer, Long> differingDigests() {
      return Maps.filterEntries(
          offer.getDigestByRangeMap(),
          range ->
              Placement.isRange(range.getKey())
                  && !range.getValue().equals(replicaStore.digests().get(range.getKey())));
    }

    private void want(Listing page) {
      resumeAfter = page.getResumeAfter();
      isPartial |= page.getPartial();
      replicaStore.findLacking(
          page.getLocatorsList().stream().filter(AnswerCodec::isLocator).toList(),
          lacking -> {
            listing = false;
            // The order is random. In a fixed order, a few copies that are always declined would
            // hold back the rest.
            List<String> shuffled = new ArrayList<>(lacking);
            Collections.shuffle(shuffled, loop.random());
            wanted.addAll(shuffled);
            hasFoundCopies |= !wanted.isEmpty();
            advance();
          });
    }

    private void advance() {
      if (listing || !isOpen()) {
        return;
      }
      int free = Math.max(1, FETCHES_AT_ONCE / pullByHolder.size()) - running;
      wanted.stream()
          .filter(locator -> !fetching.contains(locator))
          .limit(Math.max(0, free))
          .toList()
          .forEach(this::fetch);
      if (wanted.isEmpty() && resumeAfter.isEmpty()) {
        end(!isPartial);
      } else if (wanted.isEmpty()) {
        listPage();
      }
    }

    private void fetch(String locator) {
      fetching.add(locator);
      running++;
      calls.call(
          holder,
          AnswerProcedures.GET,
          CopyTransfers.requestFor(locator).build(),
          copy -> {
            if (copy.isEmpty()) {
              end(false);
              fetched(locator, false);
            } else if (CopyTransfers.isDescription(copy.get())) {
              fetchInParts(copy.get().toBuilder().setLocator(locator).build());
            } else {
              store(
                  locator,
                  copy.get(),
                  transfers.forReplica().charge(copy.get().getSerializedSize()));
            }
          });
    }

    /**
     * Waits for room for a large copy. A slow holder is given up if a new answer needs that room.
     */
    private void fetchInParts(Copy description) {
      String locator = description.getLocator();
      MemoryBudget budget = transfers.forReplica();
      Scope room = new Scope();
      Consumer<Optional<CopyFiles.Found>> received =
          file -> {
            if (file.isEmpty()) {
              end(false);
            }
            store(
                locator,
                file.orElse(null) instanceof CopyFiles.Found.Sound(Copy copy)
                    ? copy
                    : Copy.getDefaultInstance(),
                room);
          };
      Runnable download =
          () -> {
            if (isOpen()) {
              room.add(
                  transfers.fetch(
                      holder,
                      description,
                      Calls.BACKGROUND,
                      budget,
                      millis ->
                          millis > PartsDownload.SLOW_MILLIS
                              && budget.isAwaitedBefore(Calls.BACKGROUND),
                      received));
            } else {
              received.accept(Optional.empty());
            }
          };
      room.add(budget.reserve(description.getFileBytes(), Calls.BACKGROUND, download));
    }

    private void store(String locator, Copy reply, Cancellable room) {
      if (reply.getCiphertext().isEmpty()) {
        missedACopy = true;
        room.cancel();
        fetched(locator, false);
        return;
      }
      Copy copy = Copies.withoutPadding(reply.toBuilder().setLocator(locator).build());
      Consumer<Boolean> settle =
          stored -> {
            room.cancel();
            if (!stored && ++declined == MOST_DECLINED) {
              end(true);
            }
            fetched(copy.getLocator(), stored);
          };
      Consumer<Boolean> written =
          stored -> {
            if (!stored) {
              holdersOfUnstored.add(holder);
            }
            settle.accept(stored);
          };
      validator.vet(
          copy,
          holder,
          verdict -> {
            switch (verdict) {
              case ADMITTED -> replicaStore.write(copy, written);
              case NO_ROOM -> written.accept(false);
              case REJECTED -> settle.accept(false);
            }
          });
    }

    private void fetched(String locator, boolean stored) {
      fetching.remove(locator);
      running--;
      wanted.remove(locator);
      for (Pull pull : List.copyOf(pullByHolder.values())) {
        if (stored) {
          pull.wanted.remove(locator);
        }
        pull.advance();
      }
    }

    private boolean isOpen() {
      return equals(pullByHolder.get(holder));
    }

    private void end(boolean complete) {
      if (pullByHolder.remove(holder, this)) {
        if (complete) {
          resultByHolder.put(holder, result());
        }
        done.accept(complete);
      }
    }

    private Result result() {
      if (declined == 0) {
        return new Result.HeldAll(
            missedACopy ? Map.of() : Map.copyOf(differingDigests()), lossesAtStart);
      }
      long restMillis =
          resultByHolder.get(holder) instanceof Result.Declined last
              ? Math.min(2 * last.restMillis(), LONGEST_REST_MILLIS)
              : SHORTEST_REST_MILLIS;
      return new Result.Declined(loop.now(), restMillis);
    }
  }
}
