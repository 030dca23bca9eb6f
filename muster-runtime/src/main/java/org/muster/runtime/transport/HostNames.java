package org.muster.runtime.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.muster.core.runtime.Loop;

/**
 * Looks up the host names of other sites. Use it only on the peer's loop.
 *
 * <p>A site that is down has often lost its name servers too, and a look-up then blocks for many
 * seconds. So each runs on a thread of its own, and there is one at a time for each name. If it is
 * slow or fails, the name's last address is used. That is safe, since every link is authenticated.
 */
final class HostNames {
  /** A blocking look-up. */
  interface Resolver {
    InetAddress resolve(String name) throws UnknownHostException;
  }

  /** How long a look-up is awaited if the name has had an address before. */
  private static final long PATIENCE_MILLIS = 200;

  private static final int MOST_REMEMBERED = 10_000;

  /** Every absent site is dialled again and again, and a new thread costs as much as the dial. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("look-up").factory());

  private final Loop loop;
  private final Resolver resolver;
  private final Map<String, List<Consumer<Optional<InetAddress>>>> waiting = new HashMap<>();
  private final Cache<String, InetAddress> lastAddresses =
      CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).build();

  HostNames(Loop loop, Resolver resolver) {
    this.loop = loop;
    this.resolver = resolver;
  }

  /** Reports the name's address once, and never before this method returns. */
  void resolve(String name, Consumer<Optional<InetAddress>> done) {
    if (!waiting.containsKey(name)) {
      THREADS.execute(() -> lookUp(name));
    }
    List<Consumer<Optional<InetAddress>>> listeners =
        waiting.computeIfAbsent(name, _ -> new ArrayList<>());
    listeners.add(done);
    if (lastAddressOf(name).isPresent()) {
      loop.schedule(PATIENCE_MILLIS, () -> report(name, listeners));
    }
  }

  private void lookUp(String name) {
    try {
      lastAddresses.put(name, resolver.resolve(name));
    } catch (UnknownHostException _) {
      // The last address stands, if there is one.
    } finally {
      loop.execute(() -> report(name, requireNonNull(waiting.remove(name))));
    }
  }

  private void report(String name, List<Consumer<Optional<InetAddress>>> listeners) {
    var due = List.copyOf(listeners);
    listeners.clear();
    due.forEach(listener -> listener.accept(lastAddressOf(name)));
  }

  private Optional<InetAddress> lastAddressOf(String name) {
    return Optional.ofNullable(lastAddresses.getIfPresent(name));
  }
}
