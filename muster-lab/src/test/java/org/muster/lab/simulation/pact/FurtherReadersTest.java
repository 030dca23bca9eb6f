package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.muster.core.execution.Computed;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.transport.Frame;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.query.engine.OpenPolicy;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.testkit.world.World;

class FurtherReadersTest {
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.8).setDeadlineMillis(20_000).build();

  private final Pact pact = new Pact(new World(1), new PactSize(24, 0.01, 1));

  // By the site whose rows they read.
  private final SetMultimap<String, String> readers = HashMultimap.create();
  private final SetMultimap<String, String> namedInRequests = HashMultimap.create();
  private final SetMultimap<String, String> toldLater = HashMultimap.create();

  private boolean pausesAChecker;

  @Test
  void aSiteIsToldOfTheCheckerThatTakesAStalledOnesPlace() {
    pausesAChecker = true;
    ask();

    readers.entries().removeAll(namedInRequests.entries());
    assertThat(readers.entries()).isNotEmpty().isSubsetOf(toldLater.entries());
  }

  @Test
  void withoutAFaultNoSiteNeedsToBeTold() {
    ask();

    assertThat(readers.entries()).isNotEmpty().isSubsetOf(namedInRequests.entries());
    assertThat(toldLater.entries()).isEmpty();
  }

  private void ask() {
    pact.sites().forEach(site -> site.enforce(new Log(site.name())));
    pact.world().runFor(30_000);
    pact.world().network().observe(this::read);
    SimulatedClients clients = new SimulatedClients(pact.world());
    Reply reply =
        pact.world()
            .await(
                30_000, done -> clients.ask(pact.sites().getFirst(), Shape.REGROUPED, TERMS, done));
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    pact.world().runFor(2_000);
  }

  private void read(String from, String to, Frame frame) {
    Frame.Request request = frame.getRequest();
    try {
      if (request.getProcedure().equals("contribute")) {
        String checker = ContributeRequest.parseFrom(request.getBody()).getChecker();
        namedInRequests.put(to, checker);
        if (pausesAChecker && !checker.equals(to)) {
          pausesAChecker = false;
          pact.site(checker).host().pause();
        }
      } else if (request.getProcedure().equals("exhibit")) {
        Exhibit.parseFrom(request.getBody()).getInputsList().stream()
            .filter(Exhibit.Part::hasReceipt)
            .map(part -> part.getReceipt().getSnapshot().getSite())
            .filter(site -> !site.equals(from))
            .forEach(site -> readers.put(site, to));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Log implements SitePolicy {
    private final String site;

    Log(String site) {
      this.site = site;
    }

    @Override
    public void shown(Query query, String checker) {
      toldLater.put(site, checker);
    }

    @Override
    public Check check(Query query, Runnable admitted, Consumer<Contribution> declined) {
      return new OpenPolicy().check(query, admitted, declined);
    }

    @Override
    public void forwarding(Query query, List<String> recipients, Consumer<Boolean> done) {
      done.accept(true);
    }

    @Override
    public <T> Computed<T> redacted(Computed<T> computed) {
      return computed;
    }
  }
}
