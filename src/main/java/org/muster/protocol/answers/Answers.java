package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.muster.core.query.Manifest;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/** One peer's part in storing and fetching answers. */
public final class Answers {
  private static final long FETCH_MILLIS = 8_000;

  private final Overlay overlay;
  private final Keepers keepers;
  private final Shelves shelves;
  private final Repair repair;
  private final CatchUp catchUp;

  public Answers(Overlay overlay, Disk disk) {
    this.overlay = overlay;
    this.keepers = new Keepers(overlay);
    this.shelves = new Shelves(overlay.loop(), disk);
    Pulls pulls = new Pulls(overlay, shelves);
    this.repair = new Repair(overlay, keepers, shelves, pulls);
    this.catchUp = new CatchUp(overlay, keepers, pulls);
    overlay.calls().serve(AnswerProcedures.KEEP, this::keep);
    overlay
        .calls()
        .serve(
            AnswerProcedures.GET,
            (request, responder) -> shelves.read(request.getLocator(), replyTo(responder)));
    overlay.calls().serve(AnswerProcedures.SEARCH_CELL, this::searchCell);
  }

  public void start() {
    repair.start();
  }

  /** Fetches the answers that this peer should hold. Call it once the roster has been learned. */
  public void catchUp() {
    catchUp.start();
  }

  public boolean isCaughtUp() {
    return catchUp.isDone();
  }

  /** How many copies are on this peer's disk. */
  public int copies() {
    return shelves.size();
  }

  /** About how long a copy would wait for this peer's disk. */
  public long backlogMillis() {
    return shelves.backlogMillis();
  }

  /** Calls back once enough copies are on disk, and keeps trying until then or until cancelled. */
  public Cancellable store(
      Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> stored) {
    long saltHigh = overlay.loop().random().nextLong();
    long saltLow = overlay.loop().random().nextLong();
    Cells cells = Cells.of(overlay.roster());
    int home = cells.cellOf(overlay.self());
    // A salt that shelves the answer in this cell makes its keepers peers with links already open.
    Predicate<String> atHome =
        locator -> cells.cellOf(Keepers.pointOf(Keepers.shelfOf(locator))) == home;
    Scope scope = new Scope();
    overlay
        .loop()
        .offload(
            () ->
                AnswerCodec.pack(
                    AnswerJson.write(query, manifest, rows), saltHigh, saltLow, atHome),
            answer -> {
              if (!scope.isCancelled()) {
                Copy copy =
                    Copy.newBuilder()
                        .setLocator(AnswerCodec.locator(answer.getId()))
                        .setCiphertext(answer.getCiphertext())
                        .build();
                Placing placing =
                    new Placing(
                        overlay, keepers, copy, Precedence.of(query), () -> stored.accept(answer));
                scope.add(placing);
                placing.start();
              }
            });
    return scope;
  }

  /**
   * Looks here, then at the keepers, then in every cell. Empty if no sound copy is within reach.
   */
  public void fetch(String id, Consumer<Optional<PackedAnswer>> done) {
    String locator = AnswerCodec.locator(id);
    Predicate<ByteString> isSound =
        ciphertext -> AnswerCodec.tryOpen(packed(id, ciphertext)).isPresent();
    Scope scope = new Scope();
    Consumer<Optional<ByteString>> finish =
        ciphertext -> {
          scope.cancel();
          done.accept(ciphertext.map(found -> packed(id, found)));
        };
    scope.add(overlay.loop().schedule(FETCH_MILLIS, () -> finish.accept(Optional.empty())));
    Consumer<Optional<ByteString>> afterKeepers =
        ciphertext -> {
          if (ciphertext.isPresent()) {
            finish.accept(ciphertext);
          } else {
            scope.add(
                new Lookup(overlay, AnswerProcedures.SEARCH_CELL, locator, isSound, finish)
                    .start(delegates()));
          }
        };
    List<String> sites =
        new ArrayList<>(keepers.nearest(Keepers.shelfOf(locator), 2 * Keepers.COPIES));
    if (shelves.mayHold(locator)) {
      sites.addFirst(overlay.self());
    }
    scope.add(
        new Lookup(overlay, AnswerProcedures.GET, locator, isSound, afterKeepers).start(sites));
  }

  private void keep(Copy copy, Responder<Kept> responder) {
    if (AnswerCodec.isLocator(copy.getLocator()) && !copy.getCiphertext().isEmpty()) {
      Cancellable write =
          shelves.write(
              copy.getLocator(),
              copy.getCiphertext(),
              stored -> responder.reply(Kept.newBuilder().setStored(stored).build()));
      responder.onAbandoned(write::cancel);
    } else {
      responder.reply(Kept.getDefaultInstance());
    }
  }

  private void searchCell(CopyRequest request, Responder<Copy> responder) {
    Cells cells = Cells.of(overlay.roster());
    List<String> mates =
        cells.members(cells.cellOf(overlay.self())).stream().map(Member::site).toList();
    Lookup lookup =
        new Lookup(
            overlay, AnswerProcedures.GET, request.getLocator(), _ -> true, replyTo(responder));
    responder.onAbandoned(lookup::cancel);
    lookup.start(mates);
  }

  /** One member of each cell; other ones each time, so that a second try gets past a dead one. */
  private List<String> delegates() {
    Cells cells = Cells.of(overlay.roster());
    int track = overlay.loop().random().nextInt(cells.tracks());
    List<String> sites = new ArrayList<>();
    for (int cell = 0; cell < cells.count(); cell++) {
      cells
          .owner(track, cell, site -> !overlay.liveness().suspects(site))
          .ifPresent(owner -> sites.add(owner.site()));
    }
    return sites;
  }

  private static Consumer<Optional<ByteString>> replyTo(Responder<Copy> responder) {
    return ciphertext ->
        responder.reply(
            Copy.newBuilder().setCiphertext(ciphertext.orElse(ByteString.EMPTY)).build());
  }

  private static PackedAnswer packed(String id, ByteString ciphertext) {
    return PackedAnswer.newBuilder().setId(id).setCiphertext(ciphertext).build();
  }
}
