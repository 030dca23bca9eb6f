package org.muster.protocol;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.answers.Answers;
import org.muster.dataflow.Asking;
import org.muster.dataflow.Dataflow;
import org.muster.dataflow.Engine;
import org.muster.dataflow.Question;
import org.muster.identity.Notary;
import org.muster.overlay.Overlay;
import org.muster.query.Outcome;
import org.muster.query.PackedAnswer;
import org.muster.query.Query;
import org.muster.query.Receipt;
import org.muster.roster.Roster;
import org.muster.runtime.Disk;
import org.muster.runtime.Loop;
import org.muster.transport.Transport;

/** Everything that one peer says to others. Once it has started, use it only on its loop. */
public final class ProtocolStack {
  private final Overlay overlay;
  private final Answers answers;
  private final Dataflow dataflow;

  public ProtocolStack(
      String self,
      Loop loop,
      Transport transport,
      Supplier<Roster> roster,
      Notary notary,
      Engine engine,
      Disk answersDisk) {
    this.overlay = new Overlay(self, loop, transport, roster);
    this.answers = new Answers(overlay, answersDisk);
    this.dataflow = new Dataflow(overlay, notary, engine, answers::store);
  }

  public void start() {
    overlay.start();
    answers.start();
  }

  public boolean isReady() {
    return overlay.isSettled() && answers.isCaughtUp();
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
