package org.muster.protocol.query.asking;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.query.PackedAnswer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.query.engine.AnswerCheck;
import org.muster.protocol.query.engine.Archive;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.Confirmations;
import org.muster.protocol.query.wire.QueryResult.Answered;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives and checks the answers of a query's roots. A root whose answer does not arrive, or fails
 * the check, is dismissed. The accepted answer keeps its memory until this is cancelled.
 */
final class AnswerReception implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerReception.class);

  private final Job job;
  private final Archive archive;
  private final AnswerCheck answerCheck;
  private final RootSearch roots;
  private final FallbackResults fallbacks;
  private final Consumer<Answered> accepted;

  /** The memory that each root's answer has here, or waits for. */
  private final Map<Holder, Scope> roomByRoot = new LinkedHashMap<>();

  AnswerReception(
      Job job,
      Archive archive,
      AnswerCheck answerCheck,
      RootSearch roots,
      FallbackResults fallbacks,
      Consumer<Answered> accepted) {
    this.job = job;
    this.archive = archive;
    this.answerCheck = answerCheck;
    this.roots = roots;
    this.fallbacks = fallbacks;
    this.accepted = accepted;
  }

  /** Waits for room for a root's answer, fetches it if it is large, and checks it. */
  void receive(Holder root, Answered offered) {
    Scope room = new Scope();
    if (roomByRoot.putIfAbsent(root, room) != null) {
      return;
    }
    fallbacks.noteOffer(offered);
    Consumer<Optional<PackedAnswer>> received =
        answer ->
            answer.ifPresentOrElse(
                whole -> check(root, offered.withAnswer(whole), room), () -> reject(root));
    room.add(archive.receive(job.query(), root.site(), offered.answer(), received));
  }

  @Override
  public void cancel() {
    roomByRoot.values().forEach(Scope::cancel);
  }

  private void check(Holder root, Answered answered, Scope room) {
    Scope opening = new Scope();
    room.add(opening);
    Consumer<AnswerCheck.Result> checked =
        result -> {
          opening.cancel();
          checked(root, answered, result);
        };
    PackedAnswer answer = answered.answer();
    Confirmations parties = roots.confirmationsOf(root);
    Runnable inspect =
        () -> answerCheck.check(parties, roots.roster(), answered.chain(), answer, checked);
    opening.add(
        archive.makeRoomToOpen(
            answer, () -> job.learnEnclosed(root.site(), answered.newcomers(), inspect)));
  }

  private void checked(Holder root, Answered answered, AnswerCheck.Result result) {
    if (job.isCancelled()) {
      return;
    }
    switch (result) {
      case AnswerCheck.Accepted(PackedAnswer draft) -> {
        Maps.filterKeys(roomByRoot, other -> !other.equals(root)).values().forEach(Scope::cancel);
        accepted.accept(answered.withAnswer(draft));
      }
      case AnswerCheck.Rejected(List<String> problems) -> {
        job.context().counters().add(Counter.ANSWERS_REJECTED, 1);
        String self = job.context().self();
        LOG.warn("{} rejected an answer from {}: {}", self, root.site(), problems.getFirst());
        fallbacks.forgetOffer();
        reject(root);
      }
    }
  }

  private void reject(Holder root) {
    requireNonNull(roomByRoot.get(root)).cancel();
    roots.dismiss(root);
  }
}
