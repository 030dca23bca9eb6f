package org.muster.peer.clients;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Bounds the connections of one port, so that a flood mostly displaces its own. A stranger is a
 * connection that has shown no token yet. Any thread may use it.
 */
public final class ConnectionLimit {
  private final int most;

  /** The oldest come first. */
  private final Set<Place> places = new LinkedHashSet<>();

  private final Multiset<InetAddress> connectionsFrom = HashMultiset.create();
  private final Multiset<InetAddress> strangersFrom = HashMultiset.create();

  public ConnectionLimit(int most) {
    this.most = most;
  }

  /**
   * Gives a new connection its place, or nothing if it must be turned away.
   *
   * @param disconnect ends the connection when another needs its place. It must not block
   */
  public synchronized Optional<Place> admit(InetAddress from, Runnable disconnect) {
    if (places.size() >= most) {
      Optional<Place> displaced = displacedBy(from);
      if (displaced.isEmpty()) {
        return Optional.empty();
      }
      displaced.get().leave();
      displaced.get().disconnect.run();
    }
    Place place = new Place(from, disconnect);
    places.add(place);
    connectionsFrom.add(from);
    strangersFrom.add(from);
    return Optional.of(place);
  }

  /**
   * Chooses the oldest stranger of the address that has the most strangers. But an address with
   * over half of the places displaces only its own strangers, and gives way even if it has a token.
   */
  private Optional<Place> displacedBy(InetAddress newcomer) {
    if (connectionsFrom.count(newcomer) > most / 2) {
      return oldestStranger(place -> place.from.equals(newcomer));
    }
    Predicate<Place> isCrowding = place -> connectionsFrom.count(place.from) > most / 2;
    return oldestStranger(place -> strangersFrom.count(place.from) > 1 || isCrowding.test(place))
        .or(() -> places.stream().filter(isCrowding).findFirst())
        .or(() -> oldestStranger(_ -> true));
  }

  private Optional<Place> oldestStranger(Predicate<Place> isEligible) {
    return places.stream()
        .filter(place -> place.isStranger && isEligible.test(place))
        .max(Comparator.comparingInt(place -> strangersFrom.count(place.from)));
  }

  /** One connection's place. */
  public final class Place {
    private final InetAddress from;
    private final Runnable disconnect;
    private boolean isStranger = true;

    private Place(InetAddress from, Runnable disconnect) {
      this.from = from;
      this.disconnect = disconnect;
    }

    /** Notes that the connection has shown a token. */
    public void authenticate() {
      synchronized (ConnectionLimit.this) {
        if (isStranger && places.contains(this)) {
          strangersFrom.remove(from);
        }
        isStranger = false;
      }
    }

    public void leave() {
      synchronized (ConnectionLimit.this) {
        if (places.remove(this)) {
          connectionsFrom.remove(from);
          strangersFrom.remove(from, isStranger ? 1 : 0);
        }
      }
    }
  }
}
