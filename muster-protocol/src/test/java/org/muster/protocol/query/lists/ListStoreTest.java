package org.muster.protocol.query.lists;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListReference;
import org.muster.core.query.Query;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Flakiness;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** Lists go from the asker through two levels of a tree, on a simulated network. */
class ListStoreTest {
  private static final String ASKER = SeededPact.siteName(0);
  private static final String AGGREGATOR = SeededPact.siteName(1);
  private static final String OTHER = SeededPact.siteName(2);
  private static final String SITE = SeededPact.siteName(3);
  private static final ByteString CONTENT = bytes(1);
  private static final ListReference LIST =
      ListReference.newBuilder()
          .setDigest(ListEncoding.digestOf(CONTENT))
          .setBytes(CONTENT.size())
          .build();
  private static final Query QUERY = query(ASKER, LIST);

  private final World world = new World(5);
  private final Roster roster = SeededPact.of(4).roster();
  private final Map<String, Host> hosts = new HashMap<>();
  private final Map<String, ListStore> stores = new HashMap<>();
  private final List<Optional<ByteString>> delivered = new ArrayList<>();
  private long bytesToSite;

  @BeforeEach
  void link() {
    List<String> sites = List.of(ASKER, AGGREGATOR, OTHER, SITE);
    sites.forEach(site -> hosts.put(site, world.addHost(site)));
    sites.forEach(this::start);
    world.runFor(3_000);
    world
        .network()
        .observe(
            (_, to, frame) ->
                bytesToSite += to.equals(SITE) ? frame.getReply().getBody().size() : 0);
    assertThat(at(ASKER).supply(LIST, CONTENT)).isPresent();
  }

  @Test
  void aListCrossesALinkOnceForManyQueriesAndExpiresAfterTheLast() {
    List<Cancellable> leases = new ArrayList<>();
    for (String upstream : List.of(AGGREGATOR, OTHER, AGGREGATOR)) {
      leases.add(at(upstream).hold(QUERY, ASKER));
      leases.add(need(upstream));
    }
    world.runFor(5_000);
    leases.forEach(Cancellable::cancel);
    world.runFor(600_000);
    need(OTHER).cancel();

    assertThat(delivered).hasSize(4).containsOnly(Optional.of(CONTENT));
    assertThat(bytesToSite).isBetween((long) CONTENT.size(), CONTENT.size() + 100L);
    world.runFor(1_300_000);
    assertThat(at(SITE).keptBytes()).isZero();
    assertThat(at(ASKER).find(LIST)).as("a list that is in use").isPresent();
  }

  @Test
  void itArrivesThoughFramesAreLostDoubledAndReordered() {
    world.network().setFlakiness(new Flakiness(0.2, 0.2, 0.2, 0));
    var _ = at(AGGREGATOR).hold(QUERY, ASKER);
    var _ = need(AGGREGATOR);
    world.runFor(60_000);
    assertThat(delivered).containsExactly(Optional.of(CONTENT));
  }

  @Test
  void aForgedCopyIsRejectedAndTheAskerIsTried() {
    var _ = at(AGGREGATOR).supply(LIST, bytes(2));
    var _ = need(AGGREGATOR);
    world.runFor(5_000);
    assertThat(delivered).containsExactly(Optional.of(CONTENT));
  }

  @Test
  void nothingIsDeliveredIfEverySourceForges() {
    var _ = at(AGGREGATOR).supply(LIST, bytes(2));
    var _ = at(ASKER).supply(LIST, CONTENT.substring(1));
    var _ = need(AGGREGATOR);
    world.runFor(5_000);
    assertThat(delivered).containsExactly(Optional.empty());
    assertThat(at(SITE).find(LIST)).isEmpty();
  }

  @Test
  void anUpstreamThatHasLostTheListIsPassedOver() {
    var _ = need(AGGREGATOR);
    world.runFor(5_000);
    assertThat(delivered).containsExactly(Optional.of(CONTENT));
  }

  @Test
  void aStalledUpstreamDoesNotHoldUpAnotherQuery() {
    Objects.requireNonNull(hosts.get(AGGREGATOR)).pause();
    var _ = need(AGGREGATOR);
    var _ = at(OTHER).hold(QUERY, ASKER);
    var _ = need(OTHER);
    world.runFor(4_000);
    assertThat(delivered).hasSize(2).containsOnly(Optional.of(CONTENT));
  }

  @Test
  void oneMemberCanNeitherFillTheStoreNorPushOutAnothersList() {
    var _ = at(AGGREGATOR).hold(QUERY, ASKER);
    Cancellable honest = need(AGGREGATOR);
    world.runFor(5_000);
    honest.cancel();
    for (boolean staysInUse : List.of(false, true)) {
      for (int number = 0; number < 100; number++) {
        ListReference junk =
            ListReference.newBuilder()
                .setDigest(ByteString.copyFromUtf8("junk " + number))
                .setBytes(3 << 20)
                .build();
        Cancellable lease = at(SITE).hold(query(OTHER, junk), OTHER);
        if (!staysInUse) {
          lease.cancel();
        }
      }
      assertThat(at(SITE).keptBytes()).isLessThanOrEqualTo((32 << 20) + CONTENT.size());
    }
    ListReference largest = LIST.toBuilder().setBytes(ListEncoding.MOST_BYTES).build();
    var _ = at(SITE).hold(query(ASKER, largest), AGGREGATOR);

    assertThat(at(SITE).find(LIST)).contains(CONTENT);
    assertThat(at(SITE).hasPlaceFor(largest)).isTrue();
  }

  private Cancellable need(String upstream) {
    Cancellable lease = at(SITE).hold(QUERY, upstream);
    var _ = at(SITE).await(ListName.of(LIST), delivered::add);
    return lease;
  }

  private ListStore at(String site) {
    return Objects.requireNonNull(stores.get(site));
  }

  private void start(String site) {
    Host host = Objects.requireNonNull(hosts.get(site));
    Overlay overlay =
        new Overlay(
            site, host.loop(), host.transport(), () -> roster, ModelNotary.of(roster, site));
    stores.put(site, new ListStore(overlay, Dht.of(overlay), new HeapAccounts(1 << 30)));
    overlay.start();
  }

  private static Query query(String asker, ListReference list) {
    Query.Builder query = Query.newBuilder().setAskingSite(asker);
    query.getPlanBuilder().addLists(list);
    return query.build();
  }

  /** Enough for three parts. */
  private static ByteString bytes(long seed) {
    byte[] bytes = new byte[2 * Download.PART_BYTES + 1_000];
    new Random(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
