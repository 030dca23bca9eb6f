package org.muster.protocol.query.lists;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dht.Dht;

/**
 * One list that this peer has, or is fetching. Each role that needs it has a lease, which says
 * where that role can get it. Many queries may want a new list at once, so it is fetched from one
 * source, and from a further one only while those that were tried make no progress.
 */
final class HeldList {
  private static final long PATIENCE_MILLIS = 2_000;
  private static final int MOST_DOWNLOADS = 3;

  private static final class Lease {
    /** The peers that have not yet failed to supply the list, in the order in which to ask. */
    final Deque<String> sources;

    final long order;
    final Dht dht;

    Lease(Dht dht, List<String> sources, long order) {
      this.dht = dht;
      this.sources = new ArrayDeque<>(sources);
      this.order = order;
    }

    boolean wants(String source) {
      return source.equals(sources.peekFirst());
    }
  }

  private final Loop loop;
  private final ListName name;
  private final String asker;
  private final Runnable onFetched;
  private final List<Lease> leases = new ArrayList<>();

  /** By source, oldest first. */
  private final Map<String, Download> downloads = new LinkedHashMap<>();

  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private @Nullable ByteString content;
  private Cancellable timer = Cancellable.NOTHING;
  private long lastUsedAt;

  /** The list counts against the share of this asker, which was the first to use it. */
  HeldList(Loop loop, ListName name, String asker, Runnable onFetched) {

    this.loop = loop;
    this.name = name;
    this.asker = asker;
    this.onFetched = onFetched;
  }

  ListName name() {
    return name;
  }

  String asker() {
    return asker;
  }

  boolean isInUse() {
    return !leases.isEmpty();
  }

  long lastUsedAt() {
    return lastUsedAt;
  }

  Optional<ByteString> content() {
    return Optional.ofNullable(content);
  }

  /** The content must have the list's hash. */
  void fill(ByteString genuine) {
    content = genuine;
    review();
  }

  Cancellable lease(Dht dht, List<String> sources, long order) {
    Lease lease = new Lease(dht, sources, order);
    leases.add(lease);
    review();
    return () -> {
      if (leases.remove(lease)) {
        lastUsedAt = loop.now();
        review();
      }
    };
  }

  /** Calls back with the content, or with nothing once no source is left. That may be at once. */
  Cancellable await(Consumer<Optional<ByteString>> done) {
    Runnable waiter = () -> done.accept(content());
    waiting.add(waiter);
    review();
    return () -> waiting.remove(waiter);
  }

  private void review() {
    timer.cancel();
    for (String source : List.copyOf(downloads.keySet())) {
      if (content != null || leases.stream().noneMatch(lease -> lease.wants(source))) {
        stop(source);
      }
    }
    if (content == null) {
      startAnotherDownloadIfDue();
    }
    while (downloads.isEmpty() && !waiting.isEmpty()) {
      Runnable waiter = waiting.iterator().next();
      waiting.remove(waiter);
      waiter.run();
    }
  }

  private void startAnotherDownloadIfDue() {
    Optional<Lease> untried =
        leases.stream()
            .filter(
                lease ->
                    !lease.sources.isEmpty() && !downloads.containsKey(lease.sources.getFirst()))
            .findFirst();
    if (untried.isEmpty()) {
      return;
    }
    long wait =
        downloads.values().stream()
            .mapToLong(each -> each.progressAt() + PATIENCE_MILLIS - loop.now())
            .max()
            .orElse(0);
    if (wait <= 0) {
      start(untried.get());
    }
    timer = loop.schedule(wait <= 0 ? PATIENCE_MILLIS : wait, this::review);
  }

  private void start(Lease lease) {
    if (downloads.size() == MOST_DOWNLOADS) {
      stop(downloads.keySet().iterator().next());
    }
    // It goes to the back, so that every lease has a turn before this one has another.
    leases.remove(lease);
    leases.add(lease);
    String source = lease.sources.getFirst();
    downloads.put(
        source,
        new Download(lease.dht, loop, name, source, lease.order, result -> ended(source, result)));
  }

  private void stop(String source) {
    Optional.ofNullable(downloads.remove(source)).ifPresent(Download::cancel);
  }

  private void ended(String source, Optional<ByteString> result) {
    if (result.isPresent()) {
      content = result.get();
      onFetched.run();
    }
    leases.forEach(lease -> lease.sources.remove(source));
    review();
  }
}
