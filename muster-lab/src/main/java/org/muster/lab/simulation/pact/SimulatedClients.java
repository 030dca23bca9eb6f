package org.muster.lab.simulation.pact;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.plan.Plan;
import org.muster.core.query.LookUps;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.protocol.dataflow.wire.QueryResult;
import org.muster.testkit.world.World;

/** The analysts. They see what the HTTP interface would show, and show it all to the auditors. */
public final class SimulatedClients {
  private static final long GRACE_MILLIS = 1_000;

  private final World world;
  private final List<Auditor> auditors = new ArrayList<>();
  private final List<String> answerIds = new ArrayList<>();
  private int asked;
  private int waiting;

  public SimulatedClients(World world) {
    this.world = world;
  }

  public void reportTo(Auditor auditor) {
    auditors.add(auditor);
  }

  /** Asks a question. It calls back exactly once, at the latest a second after the deadline. */
  public void ask(Site asker, Shape shape, Terms terms, Consumer<Reply> done) {
    AskedQuestion question = new AskedQuestion(++asked, shape, terms, asker, world.now());
    var ending =
        new Consumer<Reply>() {
          boolean ended;

          @Override
          public void accept(Reply reply) {
            if (!ended) {
              ended = true;
              waiting--;
              audit(question, reply);
              done.accept(reply);
            }
          }
        };
    waiting++;
    world.schedule(
        terms.getDeadlineMillis() + GRACE_MILLIS, () -> ending.accept(new Reply.TimedOut()));
    Plan plan = shape.plan();
    Optional<QueryResult.Overloaded> turnedAway =
        asker.stack().turnAway(terms.getDeadlineMillis(), LookUps.isLookUp(plan));
    if (turnedAway.isPresent()) {
      world.schedule(0, () -> ending.accept(read(turnedAway.get())));
      return;
    }

    asker
        .stack()
        .ask(
            new PlannedQuestion(
                question.sql(), plan, asker.host().loop().wallClock(), terms, "analyst"),
            terms.getDeadlineMillis(),
            outcome -> ending.accept(read(outcome)));
  }

  /**
   * Fetches an answer, and reports whether it was found. It never calls back if the site goes down
   * first.
   */
  public void fetch(Site from, String id, Consumer<Boolean> done) {
    from.stack()
        .fetch(
            id,
            packed -> {
              Optional<ByteString> json = packed.map(AnswerCodec::open);
              auditors.forEach(auditor -> auditor.fetched(id, from, json));
              done.accept(json.isPresent());
            },
            () -> done.accept(false));
  }

  public int asked() {
    return asked;
  }

  public int waiting() {
    return waiting;
  }

  /** Every ID that a client has been given, oldest first. */
  public List<String> answerIds() {
    return List.copyOf(answerIds);
  }

  private void audit(AskedQuestion question, Reply reply) {
    if (reply instanceof Reply.Answered(SeenAnswer answer)) {
      answerIds.add(answer.id());
    }
    auditors.forEach(auditor -> auditor.replied(question, reply));
  }

  private static Reply read(QueryResult result) {
    return switch (result) {
      case QueryResult.Answered answered ->
          new Reply.Answered(SeenAnswer.parse(AnswerCodec.open(answered.answer())));
      case QueryResult.Refused refused -> new Reply.Refused(refused.refusal());
      case QueryResult.Failed failed -> new Reply.Failed(failed.message());
      case QueryResult.Overloaded _ -> new Reply.Overloaded();
    };
  }
}
