package org.muster.lab.fuzz;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.EngineLoad;
import org.muster.core.execution.EngineParts;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.identity.Notary;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.query.TypedBatch;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Records;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerLimits;
import org.muster.protocol.query.asking.PlannedQuestion;
import org.muster.protocol.query.exchange.Limits;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.recovery.OwnBatches;
import org.muster.protocol.recovery.OwnBatches.Mark;
import org.muster.runtime.transport.TrafficShaper.Receiver;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/**
 * A small simulated pact that starts up and answers one question, while every frame passes through
 * a hand that may replace it. Every signature is believed, so forgeries reach the code behind.
 */
public final class TamperedPact {
  public static final SeededPact PACT = SeededPact.of(3);

  private TamperedPact() {}

  /** Whether the question was answered. Whatever a peer throws comes out of here. */
  public static boolean run(UnaryOperator<Frame> hand) {
    World world = new World(1);
    world.network().setRoundTrips(1, 1);
    List<ProtocolStack> peers = new ArrayList<>();
    PACT.roster().members().forEach(member -> peers.add(peer(world.addHost(member.site()), hand)));
    peers.forEach(peer -> peer.start(List.of()));
    peers.forEach(peer -> peer.membership().openPact());
    world.runUntil(3_000, () -> peers.stream().allMatch(ProtocolStack::isReady));
    List<QueryResult> outcome = new ArrayList<>();
    peers.getFirst().ask(question(), 3_000, outcome::add);
    return world.runUntil(4_000, () -> !outcome.isEmpty())
        && outcome.getFirst() instanceof QueryResult.Answered;
  }

  private static ProtocolStack peer(Host host, UnaryOperator<Frame> hand) {
    try {
      return new ProtocolStack(
          host.loop(),
          new Tampered(host.transport(), hand),
          new Directory(host.site(), PACT.roster()),
          new Credulous(PACT.key(host.site()).notary()),
          EngineParts.of(new HollowEngine(host.site(), host.loop())),
          new ProtocolStack.Storage(
              host.disk().folder("roster"),
              host.disk().folder("answers"),
              host.disk().folder("recovery"),
              host.keyDisk(),
              new NoBatches(),
              AnswerLimits.DEFAULT,
              Limits.forHeap(1L << 30)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A rehash, then a gather. */
  private static PlannedQuestion question() {
    Plan.Builder plan = Plan.newBuilder();
    plan.addStagesBuilder();
    plan.addStagesBuilder().addReads(0);
    plan.addStagesBuilder().addReads(1).setSingle(true);
    plan.addExchangesBuilder().addKeys(0);
    plan.addExchangesBuilder().setStage(1);
    for (Exchange.Builder exchange : plan.getExchangesBuilderList()) {
      exchange.addTypesBuilder();
      exchange.getSourceBuilder().getValuesBuilder().addTypesBuilder();
    }
    plan.getResultBuilder().setReceive(1);
    plan.addColumnsBuilder();
    Terms terms = Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(3_000).build();
    return new PlannedQuestion("SELECT 1", plan.build(), 0, terms, "analyst");
  }

  private record Tampered(Transport real, UnaryOperator<Frame> hand) implements Transport {
    @Override
    public void start(Receiver receiver) {
      real.start(receiver);
    }

    @Override
    public Cancellable send(String site, Frame frame, long order, Runnable left) {
      return real.send(site, hand.apply(frame), order, left);
    }

    @Override
    public void identify(String address, Consumer<String> answered) {
      real.identify(address, answered);
    }

    @Override
    public long dialsAccepted() {
      return real.dialsAccepted();
    }

    @Override
    public long backlogMillis() {
      return real.backlogMillis();
    }

    @Override
    public void disconnect(String site) {
      real.disconnect(site);
    }
  }

  /** It really signs only the site's own records, which the roster checks by itself. */
  private record Credulous(Notary real) implements Notary {
    @Override
    public ByteString sign(String purpose, ByteString content) {
      return purpose.equals(Records.PURPOSE) ? real.sign(purpose, content) : ByteString.EMPTY;
    }

    @Override
    public boolean verify(ByteString key, String purpose, ByteString content, ByteString proof) {
      return true;
    }
  }

  private record NoBatches() implements OwnBatches {
    @Override
    public Mark newest() {
      return new Mark(0, ByteString.EMPTY);
    }

    @Override
    public boolean contradicts(Mark earlier) {
      return earlier.sequence() > 0;
    }
  }

  /** Claims enough rows to be given several reducers, and holds none. */
  private record HollowEngine(String site, Loop loop) implements Engine, BatchCodec, EngineLoad {
    private static Bundle bundle() {
      Bundle.Builder bundle = Bundle.newBuilder();
      bundle.addBatchesBuilder().setRows(10_000_000);
      return bundle.build();
    }

    @Override
    public Cancellable contribute(
        Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
      Contribution.Builder contribution = Contribution.newBuilder();
      contribution.getRowsBuilder().setBundle(bundle()).getSnapshotBuilder().setSite(site);
      return loop.schedule(0, () -> done.accept(contribution.build()));
    }

    @Override
    public Cancellable merge(
        Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {

      return give(new Merged(bundle(), ImmutableMap.of()), done);
    }

    @Override
    public Cancellable split(
        Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
      return give(Collections.nCopies(layout.getPartitions(), bundle()), done);
    }

    @Override
    public Cancellable reduce(
        Query query,
        int stage,
        List<Bundle> blocks,
        Layout layout,
        Consumer<Computed<List<Bundle>>> done) {
      return split(query, bundle(), layout, done);
    }

    @Override
    public Cancellable finish(
        Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
      return give(ByteString.copyFromUtf8("[]"), done);
    }

    @Override
    public Cancellable haveSameRows(
        Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done) {
      return give(blocks.equals(others), done);
    }

    @Override
    public Cancellable spill(Query query, Bundle rows, Consumer<Computed<Bundle>> done) {
      return give(rows, done);
    }

    @Override
    public Cancellable encodeDeltas(
        List<TypedBatch> batches, Consumer<Computed<List<TypedBatch>>> done) {
      return give(batches, done);
    }

    @Override
    public Cancellable decodeDeltas(
        List<TypedBatch> batches, Consumer<Computed<List<Batch>>> done) {
      return give(batches.stream().map(TypedBatch::getBatch).toList(), done);
    }

    @Override
    public PlanVersion planVersion() {
      return PlanVersion.CURRENT;
    }

    @Override
    public Cancellable probe(Runnable done) {
      return loop.schedule(0, done);
    }

    @Override
    public long backlogMillis() {
      return 0;
    }

    private <T> Cancellable give(T value, Consumer<Computed<T>> done) {
      return loop.schedule(0, () -> done.accept(new Computed.Value<>(value)));
    }
  }
}
