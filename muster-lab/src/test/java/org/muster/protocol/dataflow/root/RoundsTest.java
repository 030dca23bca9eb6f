package org.muster.protocol.dataflow.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.muster.core.identity.Notary;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Manifest;
import org.muster.core.query.Outcome;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.ModelEngine;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.dataflow.Dataflow;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.protocol.dataflow.engine.Archive;
import org.muster.protocol.dataflow.trust.Attestations;
import org.muster.protocol.dataflow.trust.QuerySignatures;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.Seal;
import org.muster.protocol.dataflow.wire.SealId;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** A pact of two cells. The root's is real, and the test plays the other's aggregators. */
class RoundsTest {
  private static final long STEP_MILLIS = 600;
  private static final long DEADLINE_MILLIS = 20_000;

  private final World world = new World(1);
  private final Roster roster = SeededPact.of(7).roster();
  private final List<Dataflow> home = new ArrayList<>();
  private final List<PlayedAggregator> appointed = new ArrayList<>();
  private final List<Outcome> outcomes = new ArrayList<>();

  /** Its small seal has the rows, but the reducer was told to fetch them before that came. */
  @Test
  void aRoundThatBeganOnAPromiseIsReplacedIfTheAggregatorGoesAfterASmallSeal() {
    startPact();
    ask();

    // A first round fixes the layout at one partition. Without it, none would begin on a promise.
    appointed.getLast().seal(false);
    appointed.getLast().resign();

    appointed.getLast().promise();
    appointed.getLast().seal(true);
    appointed.getLast().resign();
    assertThat(outcomes).isEmpty();

    appointed.getLast().seal(true);
    assertThat(appointed).hasSize(3);
    assertThat(outcomes).map(Outcome::hasAnswer).containsExactly(true);
  }

  private void startPact() {
    Cells cells = Cells.of(roster);
    int smaller = cells.members(0).size() < cells.members(1).size() ? 0 : 1;
    for (Member member : roster.members()) {
      Host host = world.addHost(member.site());
      Overlay overlay =
          new Overlay(
              member.site(),
              host.loop(),
              host.transport(),
              () -> roster,
              ModelNotary.of(roster, member.site()));
      Notary notary = new ModelNotary(member.publicKey());
      if (cells.cellOf(member.id()) == smaller) {
        var model = new ModelSite(member.site(), 1, 0.01, 1, world::now);
        Archive archive = new NoArchive();
        home.add(
            new Dataflow(
                overlay,
                notary,
                new ModelEngine(model, host.loop()),
                archive,
                (_, _, _, _, problems) -> problems.accept(List.of()),
                (_, done) -> done.accept(true),
                () -> true));
      } else {
        PlayedAggregator aggregator = new PlayedAggregator(overlay, notary);
        overlay.calls().serve(Procedures.COLLECT, aggregator::collect);
        overlay.calls().serve(Procedures.SLICE, (_, _) -> {});
      }
      overlay.start();
    }
    world.runFor(10_000);
  }

  private void ask() {
    Terms terms = Terms.newBuilder().setMinCoverage(0.1).setDeadlineMillis(DEADLINE_MILLIS).build();
    Shape shape = Shape.HISTOGRAM;
    var question =
        new PlannedQuestion(shape.sql(1), shape.plan(), World.EPOCH_MILLIS, terms, "analyst");
    var _ = home.getFirst().ask(question, DEADLINE_MILLIS, outcomes::add);
    world.runFor(STEP_MILLIS);
  }

  /** Calls every answer stored at once. */
  private record NoArchive() implements Archive {
    @Override
    public Cancellable pack(
        Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> packed) {
      packed.accept(PackedAnswer.getDefaultInstance());
      return Cancellable.NOTHING;
    }

    @Override
    public Cancellable store(
        Query query, PackedAnswer answer, Consumer<PackedAnswer> stored, Consumer<String> failed) {
      stored.accept(answer);
      return Cancellable.NOTHING;
    }
  }

  /** Each move is followed by the time that the root needs to reply to it. */
  private final class PlayedAggregator {
    private final SealId sealId =
        SealId.newBuilder().setAggregation(world.newRandom().nextLong()).build();
    private final Overlay overlay;
    private final Notary notary;
    private final List<Responder<CollectReply>> calls = new ArrayList<>();
    private Query query = Query.getDefaultInstance();

    PlayedAggregator(Overlay overlay, Notary notary) {
      this.overlay = overlay;
      this.notary = notary;
    }

    void collect(CollectRequest request, Responder<CollectReply> responder) {
      if (calls.isEmpty()) {
        appointed.add(this);
        query =
            new QuerySignatures(overlay, notary, PlanVersion.CURRENT)
                .open(
                    request.getQuery(),
                    responder,
                    CollectReply.getDefaultInstance(),
                    CollectReply.getDefaultInstance())
                .orElseThrow();
      }
      calls.add(responder);
    }

    void promise() {
      Promise promise = Promise.newBuilder().setKey(query.getKey()).setSeal(sealId).build();
      overlay.calls().notice(calls.getLast().caller(), Procedures.PROMISE, promise);
      world.runFor(STEP_MILLIS);
    }

    void seal(boolean withItsRows) {
      Seal.Builder seal = new Attestations(overlay, notary).seal(query, List.of());
      reply(CollectReply.newBuilder().setSeal(seal.setId(sealId).setWhole(withItsRows)));
    }

    void resign() {
      reply(CollectReply.newBuilder().setResigned("It is leaving."));
    }

    private void reply(CollectReply.Builder reply) {
      calls.getLast().reply(reply.build());
      world.runFor(STEP_MILLIS);
    }
  }
}
