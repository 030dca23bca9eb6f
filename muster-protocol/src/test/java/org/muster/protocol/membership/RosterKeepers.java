package org.muster.protocol.membership;

import static java.util.Objects.requireNonNull;
import static org.muster.testkit.SeededPact.plainDetails;
import static org.muster.testkit.SeededPact.siteName;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.roster.Directory;
import org.muster.core.roster.SiteRecords;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** Simulated peers that run the overlay and membership, and nothing else. */
final class RosterKeepers {
  final World world;
  final SeededPact pact;
  private final List<Keeper> keepers = new ArrayList<>();
  private boolean hellos;

  RosterKeepers(long seed, SeededPact pact) {
    this.world = new World(seed);
    this.pact = pact;
    for (int index = 0; index < pact.charter().getFoundersCount(); index++) {
      keepers.add(new Keeper(world.addHost(siteName(index)), List.of()));
    }
  }

  /** A pact whose founders are all ready. */
  static RosterKeepers founded(long seed, int founders) {
    RosterKeepers keepers = new RosterKeepers(seed, SeededPact.of(founders));
    if (!keepers.eventually(30_000, Keeper::isReady)) {
      throw new AssertionError("The founders did not become ready with seed " + seed);
    }
    return keepers;
  }

  Keeper get(int index) {
    return keepers.get(index);
  }

  List<Keeper> all() {
    return List.copyOf(keepers);
  }

  List<String> names(int from, int until) {
    return IntStream.range(from, until).mapToObj(SeededPact::siteName).toList();
  }

  /** Starts a newcomer that has only the charter, its admission, and these contacts. */
  Keeper join(Keeper... contacts) {
    int index = keepers.size();
    Keeper keeper =
        new Keeper(
            world.addHost(siteName(index)), List.of(pact.admit(plainDetails(index))), contacts);
    keepers.add(keeper);
    return keeper;
  }

  /** Whether the condition comes true of every running peer in time. */
  boolean eventually(long limitMillis, Predicate<Keeper> condition) {
    for (long waited = 0; waited <= limitMillis; waited += 50) {
      if (keepers.stream().filter(keeper -> keeper.host.isUp()).allMatch(condition)) {
        return true;
      }
      world.runFor(50);
    }
    return false;
  }

  /**
   * From now on a site that dials shows its records, as on a real link. Other tests do without, so
   * that a newcomer's own hello cannot make up for a record that a roll call failed to bring.
   */
  void useHellos() {
    hellos = true;
  }

  private boolean accepts(Directory listener, String site) {
    if (hellos) {
      keepers.stream()
          .filter(keeper -> keeper.site().equals(site))
          .forEach(keeper -> listener.introduced(keeper.directory.introduction()));
    }
    return !listener.get().hasDeparted(site);
  }

  final class Keeper {
    final Host host;
    private final List<SiteRecords> configured;
    private final List<String> contacts;
    Directory directory;
    Membership membership;

    Keeper(Host host, List<SiteRecords> configured, Keeper... contacts) {
      this.contacts = Stream.of(contacts).map(Keeper::address).toList();
      this.host = host;
      this.configured = configured;
      boot();
    }

    String site() {
      return host.site();
    }

    String address() {
      return site() + ".invalid:7400";
    }

    boolean isReady() {
      return membership.isReady();
    }

    boolean knows(Keeper other) {
      return directory.get().find(other.site()).isPresent();
    }

    void restartWithEmptyDisk() {
      host.crash();
      host.disk().wipe();
      restart();
    }

    void restart() {
      host.restart();
      boot();
    }

    private void boot() {
      Directory fresh = new Directory(site(), pact.roster());
      fresh.learn(configured);
      directory = fresh;
      host.transport()
          .restrict(site -> fresh.get().find(site).isPresent(), site -> accepts(fresh, site));
      Overlay overlay =
          new Overlay(
              site(), host.loop(), host.transport(), fresh, ModelNotary.of(fresh.get(), site()));
      try {
        membership = Membership.open(overlay, fresh, host.disk());
      } catch (IOException e) {
        throw new UncheckedIOException(requireNonNull(e.getMessage()), e);
      }
      membership.start(new ContactAddresses(contacts, host.transport()::greet), () -> {});
    }
  }
}
