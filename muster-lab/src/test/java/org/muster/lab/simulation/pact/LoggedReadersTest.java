package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.execution.Computed;
import org.muster.core.query.Audience;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.transport.Frame;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.query.engine.OpenPolicy;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.wire.ContributeReply;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.testkit.world.World;

/** Six sites, and an even sample of all scopes, askers and cut links. */
class LoggedReadersTest {
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(1).setDeadlineMillis(20_000).build();

  /** All 5,760 cases take minutes. Set the property to 1 for those. */
  private static final int STRIDE = Integer.getInteger("readers.stride", 17);

  private final SetMultimap<String, String> logged = HashMultimap.create();
  private final Set<Long> callsForRows = new HashSet<>();
  private String asker = "";

  /** It is one of a scope of two, and so checks the other. */
  private boolean askerChecks;

  private int relayedRows;
  private int cases;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whoeverCanReadTheRowsThatASiteSendsIsInItsLogAndIsNotTheAsker(boolean inChunks) {
    for (int one = 0; one < 6; one++) {
      for (int other = 0; other < one; other++) {
        Pact pact = new Pact(new World(6 * one + other), new PactSize(6, 0.01, 1));
        pact.sites().forEach(site -> site.enforce(new Log(site)));
        if (inChunks) {
          pact.shrinkLimits();
        }
        pact.world().runFor(30_000);
        pact.world().network().observe(this::read);
        pact.world()
            .network()
            .cutPair(pact.sites().get(one).name(), pact.sites().get(other).name());
        askInEveryWay(pact);
      }
    }
    assertThat(relayedRows).isZero();
  }

  private void askInEveryWay(Pact pact) {
    SimulatedClients clients = new SimulatedClients(pact.world());
    for (Set<String> scope :
        Sets.powerSet(ImmutableSet.copyOf(Lists.transform(pact.sites(), Site::name)))) {
      Terms terms = Audience.of(scope, List.of(), List.of()).address(TERMS);
      for (Site site : pact.sites()) {
        if (cases++ % STRIDE != 0) {
          continue;
        }
        logged.clear();
        asker = site.name();
        askerChecks = scope.size() == 2 && scope.contains(asker);
        Reply reply =
            pact.world().await(30_000, done -> clients.ask(site, Shape.REGROUPED, terms, done));
        assertThat(reply).as("%s asks %s", site, scope).isInstanceOf(Reply.Answered.class);
        pact.world().runFor(2_000);
      }
    }
  }

  private void read(String from, String to, Frame frame) {
    try {
      if (hasRows(frame.hasToRelay() ? Frame.parseFrom(frame.getToRelay().getFrame()) : frame)) {
        relayedRows += frame.hasToRelay() ? 1 : 0;
        assertThat(to).as("a reader of %s's rows", from).isIn(logged.get(from));
        assertThat(!to.equals(asker) || askerChecks).as("the asker reads %s's rows", from).isTrue();
      } else if (frame.hasFromRelay()) {
        read(frame.getFromRelay().getSite(), to, Frame.parseFrom(frame.getFromRelay().getFrame()));
      } else if (frame.hasEncrypted()) {
        read(from, to, Frame.parseFrom(ModelEnvelopes.contentOf(frame.getEncrypted())));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasRows(Frame frame) throws InvalidProtocolBufferException {
    String procedure = frame.getRequest().getProcedure();
    if (procedure.equals("contribute")) {
      callsForRows.add(frame.getRequest().getCall());
    }
    return procedure.equals("chunk")
        || procedure.equals("deltas")
        || (procedure.equals("exhibit")
            && Exhibit.parseFrom(frame.getRequest().getBody()).hasEnclosed())
        || (callsForRows.contains(frame.getReply().getCall())
            && ContributeReply.parseFrom(frame.getReply().getBody())
                .getContribution()
                .getRows()
                .hasBundle());
  }

  /** Takes a while over each entry, and lets the asker have no copy. */
  private final class Log implements SitePolicy {
    private final Site site;

    Log(Site site) {
      this.site = site;
    }

    @Override
    public Check check(Query query, Runnable admitted, Consumer<Contribution> declined) {
      Permit permit =
          (recipient, done) -> {
            if (recipient.site().equals(asker) && !asker.equals(site.name())) {
              done.accept(false);
            } else {
              forwarding(query, List.of(recipient.site()), done);
            }
          };
      return new OpenPolicy(permit).check(query, admitted, declined);
    }

    @Override
    public void forwarding(Query query, List<String> recipients, Consumer<Boolean> done) {
      site.host()
          .loop()
          .schedule(
              150,
              () -> {
                logged.putAll(site.name(), recipients);
                done.accept(true);
              });
    }

    @Override
    public <T> Computed<T> redacted(Computed<T> computed) {
      return computed;
    }
  }
}
