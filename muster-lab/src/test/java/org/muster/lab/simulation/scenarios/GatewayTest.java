package org.muster.lab.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.core.execution.Computed;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Site;
import org.muster.protocol.query.engine.OpenPolicy;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.DeltaGroup;
import org.muster.protocol.query.wire.GatewayRequest;

/** Sites on thin links send through gateways in a surge, and no gateway can cost them a place. */
class GatewayTest {
  private static final int SITES = 24;
  private static final int ANALYSTS = 100;
  private static final long SURGE_MILLIS = 10_000;

  private record Entry(String site, long query, String reader) {}

  private final Set<Entry> logged = new HashSet<>();
  private final Map<Long, Query> queriesByStore = new HashMap<>();
  private int alteredBlocks;

  @Test
  void aGatewayIsInTheSitesLogAndNeverCarriesItsOwnQuestion() {
    Trial trial = found(site -> site.enforce(new Log(site, true)));
    trial.world.network().observe(this::checkReader);

    assertSurgeIsWhole(trial);

    assertThat(carried(trial)).isGreaterThan(50);
  }

  @Test
  void aSiteMayForbidGateways() {
    Trial trial = found(site -> site.enforce(new Log(site, false)));

    assertSurgeIsWhole(trial);

    assertThat(carried(trial)).isZero();
  }

  @Test
  void rowsThatAGatewayAltersAreSentAgainDirectly() {
    Trial trial = found(site -> site.intercept(this::alteringCarriedRows));

    assertSurgeIsWhole(trial);

    assertThat(alteredBlocks).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE"})
  void rowsThatAreLostWithAGatewayAreSentAgainDirectly(Outage outage) {
    Trial trial = found(_ -> {});
    Set<String> struck = new HashSet<>();
    trial
        .world
        .network()
        .observe(
            (_, to, frame) -> {
              if (frame.getRequest().getProcedure().equals("gateway") && struck.isEmpty()) {
                struck.add(to);
                Site gateway =
                    trial.pact.sites().stream()
                        .filter(site -> site.name().equals(to))
                        .findFirst()
                        .orElseThrow();
                trial.world.schedule(0, () -> trial.faults.strike(gateway, outage));
              }
            });

    assertSurgeIsWhole(trial);

    assertThat(struck).isNotEmpty();
  }

  private static Trial found(Consumer<Site> preparation) {
    return new Run(Setup.of(1), _ -> {}, false)
        .found(SITES, 1, 1, pact -> pact.sites().forEach(preparation));
  }

  private static long carried(Trial trial) {
    return requireNonNull(trial.pact.counters().get("contributions_through_gateways"));
  }

  private static void assertSurgeIsWhole(Trial trial) {
    Tally tally = new Tally(trial);
    new Load(trial).closedLoop(ANALYSTS, SURGE_MILLIS);
    tally.close();
    assertThat(tally.misses()).as(tally.reasonsForMisses()).isZero();
    assertThat(tally.worstCoverage()).as(tally.worstAnswer()).isEqualTo(1);
  }

  private void checkReader(String from, String to, Frame frame) {
    ByteString body = frame.getRequest().getBody();
    try {
      if (frame.getRequest().getProcedure().equals("contribute")) {
        ContributeRequest request = ContributeRequest.parseFrom(body);
        queriesByStore.put(request.getStore(), Query.parseFrom(request.getQuery().getQuery()));
      } else if (frame.getRequest().getProcedure().equals("gateway")) {
        for (DeltaGroup.Part part : GatewayRequest.parseFrom(body).getGroup().getPartsList()) {
          Query query = requireNonNull(queriesByStore.get(part.getStore()));
          assertThat(logged.contains(new Entry(from, query.getKey(), to))).isTrue();
          assertThat(query.getAskingSite()).isNotEqualTo(to);
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Doubles the rows of every block that the site sends on as a gateway. */
  private Transport alteringCarriedRows(Transport honest) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (method.getName().equals("send")
              && arguments[1] instanceof Frame frame
              && frame.getRequest().getProcedure().equals("carried")) {
            Chunk.Builder chunk = Chunk.parseFrom(frame.getRequest().getBody()).toBuilder();
            chunk.getRowsBuilder().addBatches(chunk.getRows().getBatches(0));
            Frame.Builder altered = frame.toBuilder();
            altered.getRequestBuilder().setBody(chunk.build().toByteString());
            arguments[1] = altered.build();
            alteredBlocks++;
          }
          return method.invoke(honest, arguments);
        });
  }

  /** Takes a while over each entry. */
  private final class Log implements SitePolicy {
    private final Site site;
    private final boolean allowsGateways;

    Log(Site site, boolean allowsGateways) {
      this.site = site;
      this.allowsGateways = allowsGateways;
    }

    @Override
    public boolean allowsGateways() {
      return allowsGateways;
    }

    @Override
    public Check check(Query query, Runnable admitted, Consumer<Contribution> declined) {
      return new OpenPolicy().check(query, admitted, declined);
    }

    @Override
    public void forwarding(Query query, List<String> recipients, Consumer<Boolean> done) {
      site.host()
          .loop()
          .schedule(
              150,
              () -> {
                recipients.forEach(to -> logged.add(new Entry(site.name(), query.getKey(), to)));
                done.accept(true);
              });
    }

    @Override
    public <T> Computed<T> redacted(Computed<T> computed) {
      return computed;
    }
  }
}
