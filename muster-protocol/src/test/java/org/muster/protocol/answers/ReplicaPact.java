package org.muster.protocol.answers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assertions;
import org.muster.core.identity.Notary;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedDisk;
import org.muster.testkit.world.World;

/** A simulated pact whose peers only keep answers. Its first site is on a thin link. */
final class ReplicaPact {
  static final String THIN = SeededPact.siteName(0);

  static final long BUDGET_BYTES = 8 << 20;

  private static final int FAST_MEGABITS = 1_000;

  /** Either an ID, or the reason why none was given. */
  record Attempt(Optional<String> id, String failure) {}

  final World world = new World(1);
  final SeededPact keys;
  Roster roster;
  private final AnswerLimits limits;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final Map<String, Answers> peers = new HashMap<>();
  private final Map<String, Overlay> overlays = new HashMap<>();
  private final Placement placement;

  ReplicaPact(int sites) {
    this(sites, AnswerLimits.DEFAULT);
  }

  ReplicaPact(int sites, AnswerLimits limits) {
    this(sites, limits, FAST_MEGABITS);
  }

  /**
   * @param thinMegabits how fast the first site's link really is
   */
  ReplicaPact(int sites, AnswerLimits limits, int thinMegabits) {
    this.limits = limits;
    keys =
        new SeededPact(
            "replicas",
            sites,
            number ->
                SeededPact.plainDetails(number).toBuilder()
                    .setLinkMegabits(number == 0 ? 20 : FAST_MEGABITS)
                    .build());
    roster = keys.roster();
    for (Member member : roster.members()) {
      String site = member.site();
      hosts.put(site, world.addHost(site, site.equals(THIN) ? thinMegabits : FAST_MEGABITS));
    }
    placement = new Placement(newOverlay(THIN));
    sites().forEach(this::restart);
    world.runFor(10_000);
  }

  List<String> sites() {
    return List.copyOf(hosts.keySet());
  }

  Host host(String site) {
    return requireNonNull(hosts.get(site));
  }

  SimulatedDisk disk(String site) {
    return host(site).disk();
  }

  Answers peer(String site) {
    return requireNonNull(peers.get(site));
  }

  void restart(String site) {
    restart(site, new OwnShare(false, _ -> {}, Map::of, () -> false, () -> false, () -> {}));
  }

  void restart(String site, OwnShare share) {
    Overlay overlay = newOverlay(site);
    Answers answers =
        new Answers(
            overlay,
            notary(site),
            disk(site),
            disk(site).folder("counts"),
            limits,
            MemoryAccount.alone(BUDGET_BYTES));
    peers.put(site, answers);
    overlays.put(site, overlay);
    overlay.start();
    answers.start();
    answers.catchUp(share);
  }

  void wipeAndCatchUp(String site) {
    disk(site).wipe();
    restart(site);
    assertThat(world.runUntil(120_000, peer(site)::isCaughtUp)).isTrue();
  }

  /** Makes every member learn of the departures, which cuts those sites off. */
  void remove(List<SiteRecords> departures) {
    roster = roster.with(departures);
    departures.forEach(records -> host(records.getSite()).crash());
  }

  HostileReplica corrupt(String site) {
    Overlay overlay = newOverlay(site);
    HostileReplica hostile = new HostileReplica(overlay, notary(site));
    overlay.start();
    return hostile;
  }

  /** The request with which an honest asker has a coordinator store the copy. */
  KeepRequest requestVia(String coordinator, String asker, Copy copy) {
    return new StorageSignatures(requireNonNull(overlays.get(asker)), notary(asker))
        .request(copy, Copies.digest(copy), coordinator, 0);
  }

  Notary notary(String site) {
    return new ModelNotary(roster.find(site).map(Member::publicKey).orElseThrow());
  }

  /** Stores an answer that takes about that many bytes. */
  Attempt tryToStore(String asker, int bytes) {
    return world.await(20_000, done -> startToStore(asker, bytes, done));
  }

  void startToStore(String asker, int bytes, Consumer<Attempt> done) {
    byte[] noise = new byte[bytes];
    new Random(1).nextBytes(noise);
    var _ =
        peer(asker)
            .store(
                Query.getDefaultInstance(),
                AnswerCodec.pack(ByteString.copyFrom(noise), 0, 0),
                stored -> done.accept(new Attempt(Optional.of(stored.getId()), "")),
                failure -> done.accept(new Attempt(Optional.empty(), failure)));
  }

  String store(String asker) {
    Attempt attempt = tryToStore(asker, 100);
    assertThat(attempt.failure()).isEmpty();
    return attempt.id().orElseThrow();
  }

  Optional<ByteString> fetch(String site, String id) {
    return world
        .<Optional<PackedAnswer>>await(20_000, done -> peer(site).fetch(id, done, Assertions::fail))
        .map(AnswerCodec::open);
  }

  List<String> holders(String locator) {
    return sites().stream().filter(site -> disk(site).has(locator)).toList();
  }

  List<String> ranked(String locator) {
    return placement.nearest(Placement.rangeOf(locator), hosts.size());
  }

  Overlay newOverlay(String site) {
    Host host = host(site);
    host.restart();
    return new Overlay(site, host.loop(), host.transport(), () -> roster, notary(site));
  }
}
