package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.muster.core.identity.Notary;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.Manifest;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.engine.Archive;

/** One peer's part in storing and fetching answers. */
public final class Answers implements Archive {

  /** An answer under its final ID, ready to be sent to its replicas. */
  private record Prepared(PackedAnswer answer, Copy copy, ByteString digest) {
    static Prepared of(PackedAnswer answer) {
      Copy copy = Copies.of(answer);
      return new Prepared(answer, copy, Copies.digest(copy));
    }
  }

  private final Overlay overlay;
  private final Notary notary;
  private final Placement placement;
  private final ReplicaStore replicaStore;
  private final StorageSignatures signatures;
  private final CopyTransfers transfers;

  /** The room for answers' texts, which are held only while a thread works on them. */
  private final MemoryBudget texts;

  private final DailyQuota ownQuota;
  private final Repair repair;
  private final CatchUp catchUp;
  private final HandoffCleanup handoffCleanup;
  private final Departures departures;

  /**
   * @param counts where the quotas' counts are kept, apart from the copies
   * @param account its limit is the capacity of each of the budgets for answers in memory
   */
  public Answers(
      Overlay overlay,
      Notary notary,
      Disk disk,
      Disk counts,
      AnswerLimits limits,
      MemoryAccount account) {
    Loop loop = overlay.loop();
    this.overlay = overlay;
    this.notary = notary;
    this.placement = new Placement(overlay);
    this.replicaStore = new ReplicaStore(loop, disk, limits);
    this.signatures = new StorageSignatures(overlay, notary);
    this.transfers = new CopyTransfers(overlay, replicaStore, account);
    this.texts = new MemoryBudget(loop, account);
    this.ownQuota = new DailyQuota(loop, counts, "own-quota", () -> limits.dailyQuota(members()));
    LongSupplier limitAtReplica = () -> limits.dailyQuotaAtReplica(members());
    DailyQuota ofHolders = new DailyQuota(loop, counts, "holders-quotas", limitAtReplica);
    DailyQuota ofAskers = new DailyQuota(loop, counts, "askers-quotas", limitAtReplica);
    Rivals rivals = new Rivals(overlay, placement, replicaStore);
    CopyValidator validator =
        new CopyValidator(placement, signatures, ofHolders, replicaStore, rivals);
    RepairFetcher fetcher = new RepairFetcher(overlay, replicaStore, transfers, validator);
    this.catchUp = new CatchUp(overlay, placement, fetcher);
    this.repair = new Repair(overlay, placement, replicaStore, fetcher, rivals, catchUp::qualify);
    this.handoffCleanup = new HandoffCleanup(placement, replicaStore, signatures);
    this.departures = new Departures(overlay, placement, replicaStore, fetcher, handoffCleanup);
    Replica replica =
        new Replica(
            placement,
            replicaStore,
            transfers,
            signatures,
            ofAskers,
            rivals,
            departures,
            handoffCleanup);
    Dht dht = placement.dht();
    dht.subscribeOnDisk(AnswerProcedures.PLACE, replica::place);
    dht.subscribeOnDisk(AnswerProcedures.KEEP, replica::keep);
    dht.subscribeOnDisk(AnswerProcedures.CONFIRM, replica::confirm);
    dht.subscribeOnDisk(AnswerProcedures.GET, this::get);
    dht.subscribe(AnswerProcedures.SEARCH_CELL, this::searchCell);
  }

  public void start() {
    repair.start();
  }

  /**
   * Fetches the answers that this peer should hold, and begins to delete those that it should not.
   * Call it once the roster has been learned.
   */
  public void catchUp(OwnShare share) {
    catchUp.start(share);
    handoffCleanup.start();
  }

  /** Takes the operator's word that the replicas which stay silent are not worth waiting for. */
  public void acceptLoss() {
    catchUp.acceptLoss();
  }

  /**
   * Has the sites that these records would remove hand their copies to the members that stay. Call
   * it with valid records, before they are published.
   *
   * @param done told false if publishing them now could lose an answer
   */
  public void prepareFor(List<SiteRecords> records, Consumer<Boolean> done) {
    departures.prepareFor(records, done);
  }

  public boolean isCaughtUp() {
    return catchUp.isDone();
  }

  /** How many copies are on this peer's disk. */
  public int copies() {
    return replicaStore.size();
  }

  /** How much memory is set aside for answers now. */
  public long heldBytes() {
    return transfers.forAnswers().heldBytes()
        + transfers.forReplica().heldBytes()
        + transfers.forPushed().heldBytes()
        + texts.heldBytes();
  }

  /** About how long a copy would wait for this peer's disk. */
  public long backlogMillis() {
    return replicaStore.backlogMillis();
  }

  /** How near the answers are to their limits, while the disk has that much free. */
  public AnswerUsage usage(long freeBytes) {
    return new AnswerUsage(
        replicaStore.size(),
        replicaStore.bytes(),
        replicaStore.room(freeBytes),
        ownQuota.used(overlay.self()),
        ownQuota.limit(),
        replicaStore.hasFilesTooNew());
  }

  /**
   * Returns the message for this site's analysts if their questions have used up its daily quota.
   */
  public Optional<String> quotaObjection() {
    if (!ownQuota.isUsedUp(overlay.self())) {
      return Optional.empty();
    }
    return Optional.of(
        ("This site has used up its daily quota of %d MB of answers, which other sites store for"
                + " ever. It can ask again in %d minutes. Answers with fewer rows take less.")
            .formatted(
                ownQuota.limit() >> 20, ownQuota.untilRenewal(overlay.self()).toMinutes() + 1));
  }

  @Override
  public Cancellable pack(
      Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> packed) {
    Scope scope = new Scope();
    compute(() -> AnswerCodec.draft(query, manifest, rows), scope, packed);
    return scope;
  }

  @Override
  public PackedAnswer offer(PackedAnswer answer, Scope scope) {
    return transfers
        .offer(answer.getCiphertext(), CopyTransfers.MOST_PUSHED_DRAFT_BYTES, scope)
        .map(offer -> answer.toBuilder().clearCiphertext().setOffered(offer).build())
        .orElse(answer);
  }

  @Override
  public Cancellable receive(
      Query query, String root, PackedAnswer answer, Consumer<Optional<PackedAnswer>> received) {
    int bytes = answer.hasOffered() ? answer.getOffered().getSize() : answer.getCiphertext().size();
    if (answer.hasOffered() && !CopyTransfers.isPossibleSize(bytes)) {
      received.accept(Optional.empty());
      return Cancellable.NOTHING;
    }
    long order = Precedence.of(query);
    if (answer.hasOffered()) {
      return transfers.fetchAnswer(
          root,
          answer.getOffered(),
          order,
          ciphertext ->
              received.accept(
                  ciphertext.map(
                      all -> answer.toBuilder().clearOffered().setCiphertext(all).build())));
    }
    Runnable take = () -> received.accept(Optional.of(answer));
    if (bytes > CopyTransfers.MOST_PUSHED_DRAFT_BYTES) {
      return transfers.forAnswers().reserve(2L * bytes, order, take);
    }
    // A small one is here already, so that waiting would save nothing.
    Cancellable room = transfers.forAnswers().charge(2L * bytes);
    take.run();
    return room;
  }

  @Override
  public Cancellable makeRoomToOpen(PackedAnswer answer, Runnable open) {
    Scope scope = new Scope();
    // Opening decrypts a copy of the ciphertext. Answers that wait here keep others from coming.
    scope.add(transfers.forAnswers().charge(2L * answer.getCiphertext().size()));
    scope.add(texts.reserve(AnswerCodec.mostTextBytes(answer), 0, open));
    return scope;
  }

  /**
   * Signs an answer, and stores it under a new salt, and so a new ID. Whoever knows an ID can sign
   * copies for it, so the root must not know the final one.
   */
  @Override
  public Cancellable store(
      Query query, PackedAnswer answer, Consumer<PackedAnswer> stored, Consumer<String> failed) {
    long saltHigh = overlay.loop().random().nextLong();
    long saltLow = overlay.loop().random().nextLong();
    Scope scope = new Scope();
    Scope opening = new Scope();
    scope.add(opening);
    Consumer<Optional<Prepared>> repacked =
        prepared -> {
          opening.cancel();
          if (prepared.isEmpty()) {
            failed.accept("The peer that ran the query sent a damaged answer.");
          } else if (ownQuota.tryCharge(overlay.self(), prepared.get().copy())) {
            scope.add(store(prepared.get(), Precedence.of(query), stored, failed));
          } else {
            failed.accept(quotaObjection().orElseThrow());
          }
        };
    ByteString key = overlay.roster().lastKeyOf(overlay.self()).orElse(ByteString.EMPTY);
    Supplier<Optional<Prepared>> repack =
        () ->
            AnswerCodec.repack(
                    answer,
                    saltHigh,
                    saltLow,
                    (salt, rest) -> TextSignature.append(salt, rest, notary, key))
                .map(Prepared::of);
    opening.add(makeRoomToOpen(answer, () -> compute(repack, scope, repacked)));
    return scope;
  }

  /**
   * Fetches an answer. It looks on this peer's disk, then at the replicas, and then in every cell.
   * The result is empty if no intact copy can be reached.
   *
   * @param busy runs instead if there is a copy, but no room for it
   */
  public void fetch(String id, Consumer<Optional<PackedAnswer>> done, Runnable busy) {
    overlay
        .loop()
        .compute(
            () ->
                CopyTransfers.requestFor(Copies.locator(id))
                    .setUnsignedLocator(Copies.unsignedLocator(id))
                    .build(),
            request -> fetch(id, request, done, busy));
  }

  private Cancellable store(
      Prepared prepared, long order, Consumer<PackedAnswer> stored, Consumer<String> failed) {
    Consumer<Boolean> done =
        safe -> {
          if (safe) {
            stored.accept(prepared.answer());
          } else {
            failed.accept(
                ("The answer could not be stored safely: too few sites have room for its %d kB, on"
                        + " their disks, in this site's share of them, and in their daily quotas"
                        + " for this site. An answer with fewer rows may fit.")
                    .formatted(CopyFiles.bytesOnDisk(prepared.copy()) >> 10));
          }
        };
    Storing storing =
        new Storing(
            placement, transfers, signatures, prepared.copy(), prepared.digest(), order, done);
    storing.start();
    return storing;
  }

  private void fetch(
      String id, CopyRequest request, Consumer<Optional<PackedAnswer>> done, Runnable busy) {
    List<String> sites =
        new ArrayList<>(
            placement.nearest(Placement.rangeOf(request.getLocator()), Placement.RIGHTFUL_RANKS));
    if (replicaStore.mayHold(request.getLocator())) {
      sites.addFirst(overlay.self());
    }
    Consumer<Fetching.Result> orElseRivals =
        result -> {
          if (result.lackedRoom()) {
            busy.run();
          } else if (result.answer().isEmpty() && result.metJunk()) {
            new RivalSearch(overlay, transfers, id, request.getLocator(), done).start(sites);
          } else {
            done.accept(result.answer());
          }
        };
    new Fetching(overlay, transfers, id, request, sites, this::delegates, orElseRivals).search();
  }

  private void get(CopyRequest request, Responder<Copy> responder) {
    int mostBytes = request.getMostBytes() > 0 ? request.getMostBytes() : Integer.MAX_VALUE;
    Consumer<Optional<Copy>> reply = copy -> replyTo(responder).accept(copy.map(this::withHolder));
    replicaStore.read(
        request.getLocator(),
        mostBytes,
        copy -> {
          if (copy.isPresent()) {
            reply.accept(copy);
          } else {
            replicaStore.read(request.getUnsignedLocator(), mostBytes, reply);
          }
        });
  }

  private Copy withHolder(Copy reply) {
    return CopyTransfers.isDescription(reply)
        ? reply.toBuilder().setHolder(overlay.self()).build()
        : reply;
  }

  private void searchCell(CopyRequest request, Responder<Copy> responder) {
    Cells cells = Cells.of(overlay.roster());
    List<String> mates =
        cells.members(cells.cellOf(overlay.self())).stream().map(Member::site).toList();
    var lookup =
        new Lookup<>(
            overlay,
            AnswerProcedures.GET,
            request,
            _ -> true,
            found -> replyTo(responder).accept(found.map(Lookup.Reply::body)));
    responder.onAbandoned(lookup::cancel);
    lookup.start(mates);
  }

  /**
   * Picks one member of each cell to search that cell. It picks others each time, so that a second
   * try gets past a dead member.
   */
  private List<String> delegates() {
    Cells cells = Cells.of(overlay.roster());
    int slot = overlay.loop().random().nextInt(cells.slots());
    List<String> sites = new ArrayList<>();
    for (int cell = 0; cell < cells.count(); cell++) {
      cells
          .owner(slot, cell, site -> !overlay.detector().suspects(site))
          .ifPresent(owner -> sites.add(owner.site()));
    }
    return sites;
  }

  private int members() {
    return overlay.roster().members().size();
  }

  private <T> void compute(Supplier<T> work, Scope scope, Consumer<T> done) {
    overlay
        .loop()
        .compute(
            work,
            result -> {
              if (!scope.isCancelled()) {
                done.accept(result);
              }
            });
  }

  private static Consumer<Optional<Copy>> replyTo(Responder<Copy> responder) {
    return copy -> responder.reply(copy.orElse(Copy.getDefaultInstance()));
  }
}
