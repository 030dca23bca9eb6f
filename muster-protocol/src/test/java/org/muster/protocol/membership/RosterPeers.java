package org.muster.protocol.membership;

import static java.util.Objects.requireNonNull;
import static org.muster.testkit.SeededPact.plainDetails;
import static org.muster.testkit.SeededPact.siteName;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
final class RosterPeers {
  final World world;
  final SeededPact pact;
  private final List<Replica> replicas = new ArrayList<>();
  private boolean hellos;

  RosterPeers(long seed, SeededPact pact) {
    this.world = new World(seed);
    this.pact = pact;
    for (int index = 0; index < pact.charter().getFoundersCount(); index++) {
      replicas.add(new Replica(world.addHost(siteName(index)), List.of()));
      replicas.getLast().membership.openPact();
    }
  }

  /** A pact whose founders are all ready. */
  static RosterPeers founded(long seed, int founders) {
    RosterPeers replicas = new RosterPeers(seed, SeededPact.of(founders));
    if (!replicas.eventually(30_000, Replica::isReady)) {
      throw new AssertionError("The founders did not become ready with seed " + seed);
    }
    return replicas;
  }

  Replica get(int index) {
    return replicas.get(index);
  }

  List<Replica> all() {
    return List.copyOf(replicas);
  }

  List<String> names(int from, int until) {
    return IntStream.range(from, until).mapToObj(SeededPact::siteName).toList();
  }

  /** Starts a newcomer that has only the charter, its admission, and these contacts. */
  Replica join(Replica... contacts) {
    return joinKnowing(List.of(), contacts);
  }

  /** Starts a newcomer whose admission came with these records of other sites. */
  Replica joinKnowing(List<SiteRecords> exported, Replica... contacts) {
    int index = replicas.size();
    List<SiteRecords> configured = new ArrayList<>(exported);
    configured.add(pact.admit(plainDetails(index)));
    Replica replica = new Replica(world.addHost(siteName(index)), configured, contacts);
    replicas.add(replica);
    return replica;
  }

  /** Whether the condition comes true of every running peer in time. */
  boolean eventually(long limitMillis, Predicate<Replica> condition) {
    for (long waited = 0; waited <= limitMillis; waited += 50) {
      if (replicas.stream().filter(replica -> replica.host.isUp()).allMatch(condition)) {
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
      replicas.stream()
          .filter(replica -> replica.site().equals(site))
          .forEach(replica -> listener.introduced(replica.directory.introduction()));
    }
    return !listener.get().hasDeparted(site);
  }

  final class Replica {
    final Host host;
    private final List<SiteRecords> configured;
    private List<String> contacts;
    Directory directory;
    Membership membership;
    Census census;
    private long bootWhenReady;

    Replica(Host host, List<SiteRecords> configured, Replica... contacts) {
      this.contacts = Stream.of(contacts).map(Replica::address).toList();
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

    boolean knows(Replica other) {
      return directory.get().find(other.site()).isPresent();
    }

    /** It takes effect at the next start. */
    void nameContact(Replica contact) {
      contacts = List.of(contact.address());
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
        membership = Membership.open(overlay, fresh, host.disk(), host.keyDisk());
        census = new Census(overlay, host.disk(), "1.0.0", Map::of);
      } catch (IOException e) {
        throw new UncheckedIOException(requireNonNull(e.getMessage()), e);
      }
      // In a whole peer, the recovery protocol keeps track of this.
      if (host.keyDisk().boot() != bootWhenReady) {
        membership.distrustRoster();
      }
      membership.whenReady(() -> bootWhenReady = host.keyDisk().boot());
      membership.start(new ContactAddresses(contacts, host.transport()::identify), () -> {});
    }
  }
}
