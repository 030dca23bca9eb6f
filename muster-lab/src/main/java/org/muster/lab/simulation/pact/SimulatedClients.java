package org.muster.lab.simulation.pact;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.ModelQuestion;
import org.muster.lab.simulation.model.Passes;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.query.question.ClientQuestion;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.testkit.world.SimulatedLoop;
import org.muster.testkit.world.TimedProcess;
import org.muster.testkit.world.Trail;
import org.muster.testkit.world.World;

/** The analysts. They see what the HTTP interface would show, and show it all to the auditors. */
public final class SimulatedClients {
  private static final long GRACE_MILLIS = 1_000;

  private final World world;
  private final List<Auditor> auditors = new ArrayList<>();
  private final List<String> answerIds = new ArrayList<>();
  private final Set<AskedQuestion> waiting = new LinkedHashSet<>();
  private BiConsumer<AskedQuestion, Trail> trails = (_, _) -> {};
  private int asked;

  public SimulatedClients(World world) {
    this.world = world;
  }

  public void reportTo(Auditor auditor) {
    auditors.add(auditor);
  }

  /** Asks a question. It calls back exactly once, at the latest a second after the deadline. */
  public void ask(Site asker, ModelQuestion shape, Terms terms, Consumer<Reply> done) {
    AskedQuestion question = new AskedQuestion(++asked, shape, terms, asker, world.now());
    Consumer<Reply> ending =
        reply -> {
          if (waiting.remove(question)) {
            audit(question, reply);
            done.accept(reply);
          }
        };
    waiting.add(question);
    world.schedule(
        terms.getDeadlineMillis() + GRACE_MILLIS, () -> ending.accept(new Reply.TimedOut()));
    asker.compute(_ -> 0, () -> inquire(question, ending));
  }

  /** From now on, this listener alone is told what each answer on a timed machine waited for. */
  public void showTrailsTo(BiConsumer<AskedQuestion, Trail> listener) {
    trails = listener;
  }

  /** Runs on the asking peer's loop. */
  private void inquire(AskedQuestion question, Consumer<Reply> ending) {
    Site asker = question.asker();
    SimulatedLoop loop = asker.host().loop();
    Passes passes = question.shape().passes();
    long millis = question.terms().getDeadlineMillis() - (world.now() - question.sentAt());
    Optional<QueryResult.Overloaded> turnedAway = asker.stack().quotaObjection();
    if (turnedAway.isPresent()) {
      loop.affectWorld(() -> world.schedule(0, () -> ending.accept(read(turnedAway.get()))));
      return;
    }
    asker
        .stack()
        .inquiry(
            new ClientQuestion(question.sql(), loop.wallClock(), question.terms(), "analyst", 0),
            new ModelPlanner(asker, passes),
            loop.now() + millis,
            result -> asker.compute(PeerCosts::serving, () -> serve(question, result, ending)))
        .start();
  }

  private void serve(AskedQuestion question, QueryResult result, Consumer<Reply> ending) {
    SimulatedLoop loop = question.asker().host().loop();
    Reply reply = read(result);
    Optional<Trail> trail = loop.timed().map(TimedProcess::trail);
    loop.affectWorld(
        () -> {
          if (reply instanceof Reply.Answered && waiting.contains(question)) {
            trail.ifPresent(waits -> trails.accept(question, waits));
          }
          ending.accept(reply);
        });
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
    return waiting.size();
  }

  public Stream<AskedQuestion> unanswered() {
    return waiting.stream();
  }

  boolean isOwedAReplyBy(Site asker, long moment) {
    return unanswered()
        .anyMatch(
            open ->
                open.asker().equals(asker)
                    && open.sentAt() + open.terms().getDeadlineMillis() <= moment);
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
