package org.muster.protocol.answers;

import static org.muster.protocol.answers.PartsDownload.SLOW_MILLIS;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.OfferedBytes;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.answers.wire.Part;
import org.muster.protocol.answers.wire.PartRequest;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/**
 * Moves large answers between peers, and keeps this peer's accounts of the answers that it holds.
 *
 * <p>A large answer is never pushed. Its holder says how large it is, and the receiver fetches it
 * in parts once it has room. So what waits for a link is a few parts, which refer to the holder's
 * bytes.
 *
 * <p>A peer that holds room for an answer may wait for a replica, and a replica never waits for it
 * in turn. The two have budgets of their own, so that peers cannot wait for one another in a
 * circle.
 */
final class CopyTransfers {
  /** No copy is larger. */
  static final int MOST_BYTES = 64 << 20;

  /** A new answer of up to this size travels in the message that speaks of it. */
  static final int MOST_PUSHED_BYTES = 256 << 10;

  /**
   * The same for a root's draft, whose manifest is not yet in columns. That of 3,000 sites alone
   * can take 250 kB, and fetching the draft would cost two more round trips.
   */
  static final int MOST_PUSHED_DRAFT_BYTES = 2 * MOST_PUSHED_BYTES;

  private final Overlay overlay;
  private final ReplicaStore replicaStore;
  private final MemoryBudget forAnswers;
  private final MemoryBudget forReplica;
  private final MemoryBudget forPushed;
  private final Map<Long, ByteString> offered = new HashMap<>();
  private final Map<String, Long> lastPartAtBySite = new HashMap<>();

  CopyTransfers(Overlay overlay, ReplicaStore replicaStore, MemoryAccount account) {
    this.overlay = overlay;
    this.replicaStore = replicaStore;
    this.forAnswers = new MemoryBudget(overlay.loop(), account.sibling(account.limit()));
    this.forReplica = new MemoryBudget(overlay.loop(), account.sibling(account.limit()));
    this.forPushed = new MemoryBudget(overlay.loop(), account.sibling(account.limit() / 4));
    Dht.of(overlay).subscribe(AnswerProcedures.PART, this::serve);
  }

  static boolean isPossibleSize(int bytes) {
    return bytes > 0 && bytes <= MOST_BYTES;
  }

  /** A request for a copy, whose reply only describes one that takes more than a part. */
  static CopyRequest.Builder requestFor(String locator) {
    return CopyRequest.newBuilder().setLocator(locator).setMostBytes(PartsDownload.PART_BYTES);
  }

  static boolean isDescription(Copy reply) {
    return reply.getCiphertext().isEmpty() && isPossibleSize(reply.getFileBytes());
  }

  /** The room for answers that this peer has asked for, coordinates, or fetches for a client. */
  MemoryBudget forAnswers() {
    return forAnswers;
  }

  /** The room for copies that are on their way to this peer's disk. */
  MemoryBudget forReplica() {
    return forReplica;
  }

  /**
   * The room for new copies that have come whole. They wait only for this peer's disk, and so must
   * not share their room with copies that wait for their senders.
   */
  MemoryBudget forPushed() {
    return forPushed;
  }

  /** Serves the bytes until the scope is cancelled, unless they are few enough to be pushed. */
  Optional<OfferedBytes> offer(ByteString bytes, int mostPushed, Scope scope) {
    if (bytes.size() <= mostPushed) {
      return Optional.empty();
    }
    long number = overlay.loop().random().nextLong();
    offered.put(number, bytes);
    scope.add(() -> offered.remove(number));
    return Optional.of(OfferedBytes.newBuilder().setNumber(number).setSize(bytes.size()).build());
  }

  /** The request as it is sent: with an offer in place of a large ciphertext. */
  KeepRequest offer(KeepRequest request, Scope scope) {
    return offer(request.getCopy().getCiphertext(), MOST_PUSHED_BYTES, scope)
        .map(
            offer ->
                request.toBuilder()
                    .setOffered(offer)
                    .setCopy(request.getCopy().toBuilder().clearCiphertext())
                    .build())
        .orElse(request);
  }

  /**
   * Waits for room, fetches the answer that a root has offered, and keeps the room until it is
   * cancelled. The result is empty if the root stops sending, or is slow while a query waits for
   * the room. An answer that takes more than a turn goes behind those that are much quicker.
   *
   * @param order the query's place in the queues
   */
  Cancellable fetchAnswer(
      String root, OfferedBytes offer, long order, Consumer<Optional<ByteString>> done) {
    return new AnswerDownload(root, offer, order, done).awaitRoom(order);
  }

  /**
   * Fetches a copy that a site has offered unasked, for a caller that holds room for it in that
   * budget. Any member can make such an offer, so it keeps the room from others for one turn only.
   */
  Cancellable fetchOffered(
      String site,
      OfferedBytes offer,
      long order,
      MemoryBudget room,
      Consumer<Optional<ByteString>> done) {
    BooleanSupplier isAwaited = () -> room.isAwaitedBefore(Calls.BACKGROUND);
    return fetch(
        site,
        offer,
        order,
        millis -> millis > SLOW_MILLIS && isAwaited.getAsBoolean(),
        isAwaited,
        done);
  }

  private Cancellable fetch(
      String site,
      OfferedBytes offer,
      long order,
      LongPredicate isTooSlow,
      BooleanSupplier mustGiveWay,
      Consumer<Optional<ByteString>> done) {
    if (site.equals(overlay.self())) {
      done.accept(Optional.ofNullable(offered.get(offer.getNumber())));
      return Cancellable.NOTHING;
    }
    PartRequest source = PartRequest.newBuilder().setOffered(offer.getNumber()).build();
    return new PartsDownload(overlay, lastPartAtBySite, site, source, offer.getSize(), order, done)
        .start(isTooSlow, mustGiveWay);
  }

  /**
   * Fetches the copy that a reply has described, for a caller that holds room for it. After one
   * turn it gives way to a new answer that waits for that room.
   *
   * @param isTooSlow whether to give up on a holder that would take so many milliseconds
   * @param done given what the file holds, or nothing if it was not sent
   */
  Cancellable fetch(
      String holder,
      Copy description,
      long order,
      MemoryBudget room,
      LongPredicate isTooSlow,
      Consumer<Optional<CopyFiles.Found>> done) {
    String locator = description.getLocator();
    Scope scope = new Scope();
    Consumer<Optional<ByteString>> parse =
        file ->
            overlay
                .loop()
                .compute(
                    () -> file.map(bytes -> CopyFiles.parse(locator, bytes)),
                    found -> {
                      if (!scope.isCancelled()) {
                        done.accept(found);
                      }
                    });
    PartRequest source = PartRequest.newBuilder().setLocator(locator).build();
    scope.add(
        new PartsDownload(
                overlay, lastPartAtBySite, holder, source, description.getFileBytes(), order, parse)
            .start(isTooSlow, () -> room.isAwaitedBefore(Fetching.ORDER)));
    return scope;
  }

  private void serve(PartRequest request, Responder<Part> responder) {
    Consumer<ByteString> reply = data -> responder.reply(Part.newBuilder().setData(data).build());
    int offset = Math.max(0, request.getOffset());
    if (request.hasLocator() && overlay.diskStalls().isStalledHere()) {
      responder.putOff();
    } else if (request.hasLocator()) {
      replicaStore.readPart(request.getLocator(), offset, PartsDownload.PART_BYTES, reply);
    } else {
      ByteString all = offered.getOrDefault(request.getOffered(), ByteString.EMPTY);
      ByteString rest = all.substring(Math.min(offset, all.size()));
      reply.accept(rest.substring(0, Math.min(PartsDownload.PART_BYTES, rest.size())));
    }
  }

  private final class AnswerDownload implements Cancellable {
    /** An answer that has given way waits behind all new ones, in the order of its duration. */
    private static final long GAVE_WAY = Fetching.ORDER - SLOW_MILLIS - 1;

    private final String root;
    private final OfferedBytes offer;
    private final long order;
    private final Consumer<Optional<ByteString>> done;
    private Scope attempt = new Scope();
    private OptionalLong nextPlace = OptionalLong.empty();

    AnswerDownload(
        String root, OfferedBytes offer, long order, Consumer<Optional<ByteString>> done) {
      this.root = root;
      this.offer = offer;
      this.order = order;
      this.done = done;
    }

    AnswerDownload awaitRoom(long place) {
      Scope scope = new Scope();
      attempt = scope;
      nextPlace = OptionalLong.empty();
      Runnable download =
          () -> scope.add(fetch(root, offer, order, this::isTooSlow, () -> false, this::ended));
      // The draft is still held while the answer is packed again under its final ID.
      scope.add(forAnswers.reserve(2L * offer.getSize(), place, download));
      return this;
    }

    /** It gives way only to one that takes half as long, so two cannot take turns for ever. */
    private boolean isTooSlow(long millis) {
      if (millis > SLOW_MILLIS) {
        return forAnswers.isAwaitedBefore(Fetching.ORDER);
      }
      if (millis > PartsDownload.TURN_MILLIS && forAnswers.isAwaitedBefore(GAVE_WAY + millis / 2)) {
        nextPlace = OptionalLong.of(GAVE_WAY + millis);
      }
      return nextPlace.isPresent();
    }

    private void ended(Optional<ByteString> bytes) {
      if (nextPlace.isPresent()) {
        attempt.cancel();
        awaitRoom(nextPlace.getAsLong());
      } else {
        done.accept(bytes);
      }
    }

    @Override
    public void cancel() {
      attempt.cancel();
    }
  }
}
