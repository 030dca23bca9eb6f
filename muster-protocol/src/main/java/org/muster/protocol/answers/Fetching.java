package org.muster.protocol.answers;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.query.PackedAnswer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;

/**
 * One fetch of an answer by its ID. It asks the replicas, and then a delegate in every cell, until
 * one has the copy. A small copy comes in the reply. A large one is then fetched from that holder
 * alone, for as long as that makes progress, and the search goes on without it if that fails.
 */
final class Fetching implements Cancellable {
  /**
   * How a fetch ended.
   *
   * @param metJunk whether a site has other bytes under that name, signed by one who knows the ID
   * @param lackedRoom whether a copy was found, but this peer was too busy to take it
   */
  record Result(Optional<PackedAnswer> answer, boolean metJunk, boolean lackedRoom) {}

  /** A client waits for it, so it goes after queries and before repair. */
  static final long ORDER = Calls.BACKGROUND - 1;

  private static final long SEARCH_MILLIS = 8_000;
  private static final long SECOND_OPINION_MILLIS = 3_000;
  private static final long LONGEST_WAIT_FOR_ROOM_MILLIS = 120_000;

  /**
   * After so many holders have failed or been slow, the trouble is taken to be this peer's link.
   */
  private static final int MOST_HURRIED_TRIES = 4;

  private final Overlay overlay;
  private final CopyTransfers transfers;
  private final String id;
  private final CopyRequest request;
  private final Supplier<List<String>> delegates;
  private final Consumer<Result> done;

  /** The length of the text. Any sound copy gives the same, so any thread may set it. */
  private final AtomicInteger textBytes = new AtomicInteger();

  /** Any thread may set it. */
  private final AtomicBoolean metJunk = new AtomicBoolean();

  private Procedure<CopyRequest, Copy> procedure = AnswerProcedures.GET;
  private List<String> sites;
  private Scope step = new Scope();
  private int tries;

  /** The answer counts against the peer's budget until {@code done} returns. */
  Fetching(
      Overlay overlay,
      CopyTransfers transfers,
      String id,
      CopyRequest request,
      List<String> replicas,
      Supplier<List<String>> delegates,
      Consumer<Result> done) {
    this.overlay = overlay;
    this.transfers = transfers;
    this.id = id;
    this.request = request;
    this.sites = new ArrayList<>(replicas);
    this.delegates = delegates;
    this.done = done;
  }

  void search() {
    nextStep().add(overlay.loop().schedule(SEARCH_MILLIS, () -> finish(Optional.empty())));
    lookUp();
  }

  @Override
  public void cancel() {
    step.cancel();
  }

  private void lookUp() {
    Scope search = step;
    search.add(new Lookup<>(overlay, procedure, request, this::isOfUse, this::found).start(sites));
  }

  private void found(Optional<Lookup.Reply<Copy>> reply) {
    if (reply.isPresent() && CopyTransfers.isDescription(reply.get().body())) {
      awaitRoom(reply.get().site(), reply.get().body());
    } else if (reply.isPresent()) {
      finish(reply.map(Lookup.Reply::body));
    } else if (procedure.equals(AnswerProcedures.SEARCH_CELL)) {
      finish(Optional.empty());
    } else {
      procedure = AnswerProcedures.SEARCH_CELL;
      sites = new ArrayList<>(delegates.get());
      lookUp();
    }
  }

  private void awaitRoom(String informant, Copy description) {
    Scope scope = nextStep();
    Cancellable timer =
        overlay
            .loop()
            .schedule(
                LONGEST_WAIT_FOR_ROOM_MILLIS, () -> end(new Result(Optional.empty(), false, true)));
    scope.add(timer);
    if (procedure.equals(AnswerProcedures.GET)) {
      scope.add(overlay.loop().schedule(SECOND_OPINION_MILLIS, this::lookForWholeCopy));
    }
    // Checking the copy takes as much again.
    scope.add(
        transfers
            .forAnswers()
            .reserve(
                2L * description.getFileBytes(),
                ORDER,
                () -> {
                  timer.cancel();
                  scope.add(download(informant, description));
                }));
  }

  /** A holder may describe a small copy as large, so as to send it slowly. The others have it. */
  private void lookForWholeCopy() {
    Consumer<Optional<Lookup.Reply<Copy>>> take =
        reply -> reply.ifPresent(whole -> finish(Optional.of(whole.body())));
    step.add(new Lookup<>(overlay, procedure, request, this::isSound, take).start(sites));
  }

  private Cancellable download(String informant, Copy description) {
    boolean isHurried = ++tries <= MOST_HURRIED_TRIES;
    // Another holder may be quicker. With each that is not, this peer expects less.
    long patienceMillis = isHurried ? PartsDownload.TURN_MILLIS << (tries - 1) : Long.MAX_VALUE;
    String holder = procedure.equals(AnswerProcedures.GET) ? informant : description.getHolder();
    MemoryBudget room = transfers.forAnswers();
    Scope downloading = step;
    return transfers.fetch(
        holder,
        description,
        ORDER,
        room,
        millis ->
            millis > patienceMillis
                || (millis > PartsDownload.SLOW_MILLIS && room.isAwaitedBefore(Calls.BACKGROUND)),
        file -> {
          // A holder that may only have been slow is asked again, after all the others.
          sites.remove(informant);
          if (file.isEmpty() && isHurried) {
            sites.addLast(informant);
          }
          if (file.orElse(null) instanceof CopyFiles.Found.Sound(Copy copy)) {
            overlay
                .loop()
                .compute(
                    () -> isSound(copy),
                    sound -> {
                      if (downloading.isCancelled()) {
                        return;
                      }
                      if (sound) {
                        finish(Optional.of(copy));
                      } else {
                        search();
                      }
                    });
          } else {
            search();
          }
        });
  }

  private boolean isOfUse(Copy reply) {
    return CopyTransfers.isDescription(reply)
        ? overlay.roster().knows(reply.getHolder())
        : isSound(reply);
  }

  private boolean isSound(Copy copy) {
    OptionalInt length = AnswerCodec.provenLength(id, copy.getCiphertext());
    length.ifPresent(textBytes::set);
    if (length.isEmpty()) {
      Copy named = copy.toBuilder().setLocator(request.getLocator()).build();
      metJunk.compareAndSet(false, Copies.isAuthentic(named, Copies.digest(copy)));
    }
    return length.isPresent();
  }

  private Scope nextStep() {
    step.cancel();
    step = new Scope();
    return step;
  }

  private void finish(Optional<Copy> found) {
    Optional<PackedAnswer> answer =
        found.map(
            copy ->
                PackedAnswer.newBuilder()
                    .setId(id)
                    .setCiphertext(copy.getCiphertext())
                    .setTextBytes(textBytes.get())
                    .build());
    end(new Result(answer, metJunk.get(), false));
  }

  private void end(Result result) {
    done.accept(result);
    step.cancel();
  }
}
