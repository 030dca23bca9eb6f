package org.muster.protocol;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.muster.answers.Answers;
import org.muster.dataflow.Asking;
import org.muster.dataflow.Dataflow;
import org.muster.dataflow.Engine;
import org.muster.dataflow.Question;
import org.muster.identity.Notary;
import org.muster.membership.Membership;
import org.muster.overlay.Overlay;
import org.muster.query.Outcome;
import org.muster.query.PackedAnswer;
import org.muster.query.Query;
import org.muster.query.Receipt;
import org.muster.recovery.History;
import org.muster.recovery.Recovery;
import org.muster.recovery.Standing;
import org.muster.roster.Directory;
import org.muster.runtime.Disk;
import org.muster.runtime.Loop;
import org.muster.transport.Transport;

/** Everything that one peer says to others. Once it has started, use it only on its loop. */
public final class ProtocolStack {
  /** All that the protocol keeps across restarts, and the site's own batches. */
  public record Storage(Disk roster, Disk answers, Disk recovery, History history) {}

  private final Transport transport;
  private final Overlay overlay;
  private final Membership membership;
  private final Recovery recovery;
  private final Answers answers;
  private final Dataflow dataflow;

  /** Reads the disks, so it blocks. */
  public ProtocolStack(
      Loop loop,
      Transport transport,
      Directory directory,
      Notary notary,
      Engine engine,
      Storage storage)
      throws IOException {
    this.transport = transport;
    this.overlay = new Overlay(directory.site(), loop, transport, directory);
    this.membership = Membership.open(overlay, directory, storage.roster());
    this.recovery =
        new Recovery(overlay, storage.recovery(), storage.history(), membership::isReady);
    this.answers = new Answers(overlay, storage.answers());
    Engine gated =
        new GatedEngine(
            loop, engine, () -> membership.isReady() && recovery.standing() == Standing.INTACT);
    this.dataflow = new Dataflow(overlay, notary, gated, answers::store, membership::isReady);
  }

  /**
   * @param contacts addresses to try when too few of the members that this peer knows reply
   */
  public void start(List<String> contacts) {
    overlay.start();
    membership.start(() -> contacts.forEach(transport::greet));
    recovery.start();
    answers.start();
  }

  /** A recovering site is ready too: it serves others, and its operator must be able to ask it. */
  public boolean isReady() {
    return overlay.isSettled()
        && membership.isReady()
        && recovery.standing() != Standing.CHECKING
        && answers.isCaughtUp();
  }

  public Asking ask(Question question, long remainingMillis, Consumer<Outcome> done) {
    return dataflow.ask(question, remainingMillis, done);
  }

  public void fetch(String id, Consumer<Optional<PackedAnswer>> done) {
    answers.fetch(id, done);
  }

  /** See {@link Dataflow#keepReceiptsWith}. */
  public void keepReceiptsWith(BiConsumer<Query, List<Receipt>> keeper) {
    dataflow.keepReceiptsWith(keeper);
  }

  public Membership membership() {
    return membership;
  }

  public Recovery recovery() {
    return recovery;
  }

  public Overlay overlay() {
    return overlay;
  }

  /** Those whose names end in "_held" count soft state, and are zero in an idle pact. */
  public SortedMap<String, Long> counters() {
    SortedMap<String, Long> counters = dataflow.counters();
    counters.put("calls_held", (long) overlay.calls().held());
    counters.put("answer_copies", (long) answers.copies());
    return counters;
  }
}
