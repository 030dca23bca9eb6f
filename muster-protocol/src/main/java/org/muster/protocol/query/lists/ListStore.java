package org.muster.protocol.query.lists;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListReference;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.wire.ListPart;
import org.muster.protocol.query.wire.ListPartRequest;
import org.muster.protocol.query.wire.Procedures;

/**
 * The attached lists at one peer. A list is soft state: it stays while a role has a lease on it,
 * and for some minutes afterwards if there is room. It is taken only if it has the hash that the
 * asker signed, so a lost or forged copy can cost time but cannot change an answer.
 */
public final class ListStore {
  private static final long CAPACITY_BYTES = 4L * ListEncoding.MOST_BYTES;
  private static final long KEPT_MILLIS = 20 * 60_000;
  private static final long SWEEP_GAP_MILLIS = 60_000;

  /** A shorter list counts as this long, which bounds the number of lists. */
  private static final int LEAST_COUNTED_BYTES = 64 << 10;

  private final Dht dht;
  private final Loop loop;
  private final String self;
  private final Map<ListName, HeldList> lists = new LinkedHashMap<>();
  private final MemoryAccount account;
  private final long mostValues;
  private boolean isSweeping;
  private long fetched;

  public ListStore(Overlay overlay, Dht dht, HeapAccounts heap) {
    this.account = heap.open(HeapUse.LISTS).sibling(heap.fitted(CAPACITY_BYTES));
    this.mostValues = heap.fitted(ListEncoding.MOST_VALUES);
    this.dht = dht;
    this.loop = overlay.loop();
    this.self = overlay.self();
    dht.subscribe(Procedures.LIST_PART, this::serve);
  }

  /** Holds a list for a question that is asked here. Empty if there is no room for it. */
  public Optional<Cancellable> supply(ListReference reference, ByteString content) {
    return findOrAdd(reference, self)
        .map(
            list -> {
              list.fill(content);
              return list.lease(dht, List.of(), 0);
            });
  }

  /**
   * Holds the query's lists for a role, and fetches those that are missing.
   *
   * @param upstream the peer that gave this one the role. If it fails to supply a list, the asker
   *     is tried
   */
  public Cancellable hold(Query query, String upstream) {
    if (query.getPlan().getListsCount() == 0) {
      return Cancellable.NOTHING;
    }
    // If this peer is its own upstream, then its other role is fetching the lists already.
    List<String> sources =
        Stream.of(upstream, query.getAskingSite())
            .takeWhile(site -> !site.equals(self))
            .distinct()
            .toList();
    Scope leases = new Scope();
    for (ListReference reference : query.getPlan().getListsList()) {
      findOrAdd(reference, query.getAskingSite())
          .ifPresent(
              list -> leases.add(list.lease(dht.confinedTo(query), sources, Precedence.of(query))));
    }
    return leases;
  }

  /** The list, if this peer has it just now. */
  public Optional<ByteString> find(ListReference reference) {
    return Optional.ofNullable(lists.get(ListName.of(reference))).flatMap(HeldList::content);
  }

  /** How many lists this peer has fetched from others since it started. */
  public long fetched() {
    return fetched;
  }

  public long keptBytes() {
    return bytesOf(_ -> true);
  }

  public boolean hasPlaceFor(ListReference reference) {
    return lists.containsKey(ListName.of(reference));
  }

  /**
   * Takes a step once the query's lists are here, and gives it the query with their contents. The
   * caller must {@linkplain #hold hold} them.
   *
   * @param otherwise runs later instead, if a list cannot be had
   */
  public Cancellable withContents(
      Query query, Function<Query, Cancellable> step, Runnable otherwise) {
    if (query.getPlan().getListsCount() == 0) {
      return step.apply(query);
    }
    Scope scope = new Scope();
    addNextList(query.toBuilder().clearListContents(), scope, step, otherwise);
    return scope;
  }

  private void addNextList(
      Query.Builder query, Scope scope, Function<Query, Cancellable> step, Runnable otherwise) {
    List<ListReference> references = query.getPlan().getListsList();
    if (query.getListContentsCount() == references.size()) {
      scope.add(step.apply(query.build()));
      return;
    }
    scope.add(
        await(
            ListName.of(references.get(query.getListContentsCount())),
            content ->
                content.ifPresentOrElse(
                    found -> addNextList(query.addListContents(found), scope, step, otherwise),
                    () -> scope.add(loop.schedule(0, otherwise)))));
  }

  /** Calls back with the list, or with nothing if it cannot be had. That may be at once. */
  Cancellable await(ListName name, Consumer<Optional<ByteString>> done) {
    HeldList list = lists.get(name);
    if (list == null) {
      done.accept(Optional.empty());
      return Cancellable.NOTHING;
    }
    return list.await(done);
  }

  /** Any member may ask, since every member is given the list by the query in any case. */
  private void serve(ListPartRequest request, Responder<ListPart> responder) {
    int from = request.getOffset();
    Cancellable waiting =
        await(
            new ListName(request.getDigest(), request.getBytes()),
            content ->
                responder.reply(
                    ListPart.newBuilder()
                        .setData(
                            content
                                .filter(all -> from >= 0 && from < all.size())
                                .map(
                                    all ->
                                        all.substring(
                                            from, Math.min(all.size(), from + Download.PART_BYTES)))
                                .orElse(ByteString.EMPTY))
                        .build()));
    responder.onAbandoned(waiting::cancel);
  }

  /**
   * Among the lists that are in use, an asker may have no more bytes than it leaves free. So one
   * member alone can take half of the room, and always leaves some for others.
   */
  private Optional<HeldList> findOrAdd(ListReference reference, String asker) {
    ListName name = ListName.of(reference);
    HeldList known = lists.get(name);
    if (known != null) {
      return Optional.of(known);
    }
    Predicate<HeldList> isOwn = list -> list.asker().equals(asker);
    long bytes = counted(name);
    if ((long) reference.getRows() * reference.getTypesCount() > mostValues
        || bytesOf(isOwn.and(HeldList::isInUse)) + 2 * bytes
            > account.limit() - bytesOf(HeldList::isInUse)) {
      return Optional.empty();
    }
    evict(isOwn, account.limit() / 2 - bytes);
    evict(_ -> true, account.limit() - bytes);
    HeldList list = new HeldList(loop, name, asker, () -> fetched++);
    lists.put(name, list);
    account.set(keptBytes());
    scheduleSweep();
    return Optional.of(list);
  }

  /** Drops the least recently used of some lists, until those take no more than so many bytes. */
  private void evict(Predicate<HeldList> isAmong, long mostBytes) {
    long excess = bytesOf(isAmong) - mostBytes;
    List<HeldList> idle =
        lists.values().stream()
            .filter(isAmong.and(list -> !list.isInUse()))
            .sorted(Comparator.comparingLong(HeldList::lastUsedAt))
            .toList();
    for (int next = 0; excess > 0 && next < idle.size(); next++) {
      lists.remove(idle.get(next).name());
      excess -= counted(idle.get(next).name());
    }
  }

  private long bytesOf(Predicate<HeldList> isCounted) {
    return lists.values().stream().filter(isCounted).mapToLong(list -> counted(list.name())).sum();
  }

  private static long counted(ListName name) {
    return Math.max(LEAST_COUNTED_BYTES, name.bytes());
  }

  private void scheduleSweep() {
    if (!isSweeping && !lists.isEmpty()) {
      isSweeping = true;
      loop.schedule(SWEEP_GAP_MILLIS, this::sweep);
    }
  }

  private void sweep() {
    isSweeping = false;
    lists
        .values()
        .removeIf(list -> !list.isInUse() && loop.now() - list.lastUsedAt() >= KEPT_MILLIS);
    account.set(keptBytes());
    scheduleSweep();
  }
}
