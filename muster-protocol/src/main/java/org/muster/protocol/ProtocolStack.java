package org.muster.protocol;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.muster.core.execution.EngineParts;
import org.muster.core.identity.Notary;
import org.muster.core.memory.HeapUse;
import org.muster.core.query.Dispute;
import org.muster.core.query.PackedAnswer;
import org.muster.core.roster.Directory;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Transport;
import org.muster.protocol.answers.AnswerLimits;
import org.muster.protocol.answers.AnswerUsage;
import org.muster.protocol.answers.Answers;
import org.muster.protocol.answers.OwnShare;
import org.muster.protocol.membership.ContactAddresses;
import org.muster.protocol.membership.GiantCheck;
import org.muster.protocol.membership.Membership;
import org.muster.protocol.membership.PortCheck;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.Dataflow;
import org.muster.protocol.query.asking.Asking;
import org.muster.protocol.query.asking.PlannedQuestion;
import org.muster.protocol.query.engine.OpenPolicy;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.exchange.Limits;
import org.muster.protocol.query.lists.ListStore;
import org.muster.protocol.query.question.ClientQuestion;
import org.muster.protocol.query.question.Inquiry;
import org.muster.protocol.query.question.QuestionPlanner;
import org.muster.protocol.query.trust.ReceiptLog;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.recovery.Acceptance;
import org.muster.protocol.recovery.OwnBatches;
import org.muster.protocol.recovery.Recovery;
import org.muster.protocol.recovery.Standing;
import org.muster.protocol.recovery.Waiver;
import org.muster.protocol.verification.AnswerInspector;

/**
 * All the parts of one peer's protocol, put together. Once it has started, use it only on its loop.
 */
public final class ProtocolStack {
  /**
   * All that the protocol keeps across restarts, the site's own batches, and how much it may hold.
   *
   * @param marks lies beside the site's key, and so outlasts the loss of the other disks
   */
  public record Storage(
      Disk roster,
      Disk answers,
      Disk recovery,
      Disk marks,
      OwnBatches history,
      AnswerLimits answerLimits,
      Limits rowLimits) {}

  private final Transport transport;
  private final Overlay overlay;
  private final Membership membership;
  private final PortCheck portCheck;
  private final Recovery recovery;
  private final Answers answers;
  private final Dataflow dataflow;
  private BooleanSupplier hasLoadedLogs = () -> true;
  private BooleanSupplier isWarm = () -> true;

  /** The stack of a simulated site, which has no policy and no audit log. */
  public ProtocolStack(
      Loop loop,
      Transport transport,
      Directory directory,
      Notary notary,
      EngineParts engine,
      Storage storage)
      throws IOException {
    this(loop, transport, directory, notary, engine, new OpenPolicy(), storage);
  }

  /** Builds the stack. It reads the disks, so it blocks. */
  public ProtocolStack(
      Loop loop,
      Transport transport,
      Directory directory,
      Notary notary,
      EngineParts engine,
      SitePolicy policy,
      Storage storage)
      throws IOException {
    this.transport = transport;
    this.overlay = new Overlay(directory.site(), loop, transport, directory, notary);
    this.membership = Membership.open(overlay, directory, storage.roster(), storage.marks());
    this.portCheck = new PortCheck(overlay, transport, membership);
    this.recovery =
        new Recovery(
            overlay, storage.recovery(), storage.marks(), storage.history(), membership::isReady);
    this.answers =
        new Answers(
            overlay,
            notary,
            storage.answers(),
            storage.recovery(),
            storage.answerLimits(),
            storage.rowLimits().open(HeapUse.ANSWERS));

    this.dataflow =
        new Dataflow(
            overlay,
            engine,
            policy,
            new OwnStanding(() -> membership.isReady() && hasLoadedLogs.getAsBoolean(), recovery),
            storage.rowLimits(),
            answers,
            new AnswerInspector(overlay, membership),
            membership,
            () -> membership.isReady() && overlay.isSettled());
    dataflow.countContributionsWith(new GiantCheck(overlay, membership)::count);
    dataflow.countStoring(answers::backlogMillis);
    recovery.countCopiesWith(answers::copies);
    directory.onChange(() -> loop.execute(recovery::rosterChanged));
  }

  /**
   * Starts every part of the protocol.
   *
   * @param contacts the addresses of members that this site trusts to know the pact
   */
  public void start(List<String> contacts) {
    start(contacts, Set.of());
  }

  /**
   * Starts it with contacts that may be out of date.
   *
   * @param expelled sites that the stewards have told this one not to trust as contacts
   */
  public void start(List<String> contacts, Set<String> expelled) {
    recovery.start(membership.hasLostRoster());
    if (membership.beganWithThePact()) {
      recovery.filled(OwnShare.generations(overlay.roster(), _ -> true));
    }
    if (recovery.machineWentBack()) {
      membership.distrustMarks();
    }
    if (recovery.rosterPredatesReboot()) {
      membership.distrustRoster();
    }
    membership.start(
        new ContactAddresses(contacts, transport::identify).without(expelled), recovery::check);
    portCheck.start();
    answers.start();
    membership.whenReady(
        () ->
            answers.catchUp(
                new OwnShare(
                    recovery.isUnfilled(),
                    recovery::filled,
                    recovery::filledAmong,
                    () -> recovery.standing() == Standing.CHECKING,
                    recovery::mayLackCopies,
                    recovery::refilled)));
  }

  /**
   * Returns whether the peer is ready. A recovering site counts as ready, because it serves others
   * and its operator must be able to ask it.
   */
  public boolean isReady() {
    return readiness() == Readiness.READY;
  }

  public Readiness readiness() {
    if (membership.awaitsOpening()) {
      return Readiness.AWAITING_OPENING;
    } else if (!membership.isBootstrapped()) {
      return Readiness.AWAITING_CONTACTS;
    } else if (membership.awaitsFormerMembers()) {
      return Readiness.AWAITING_FORMER_MEMBERS;
    } else if (!membership.isReady()) {
      return Readiness.AWAITING_MAJORITY;
    } else if (!overlay.isSettled()) {
      return Readiness.AWAITING_NEIGHBOURS;
    } else if (recovery.standing() == Standing.CHECKING) {
      return Readiness.AWAITING_WITNESSES;
    } else if (!answers.isCaughtUp()) {
      return Readiness.AWAITING_ANSWERS;
    }
    return isWarm.getAsBoolean() ? Readiness.READY : Readiness.WARMING_UP;
  }

  /**
   * Records that the operator accepts whatever this site's disk has lost, and that the site is to
   * stop waiting for others to say what that was. The first acceptance is about the site's own
   * logs. Only one that finds those settled gives up on the holders of its answers.
   */
  public void acceptLoss(Waiver waiver, Consumer<Acceptance> done) {
    if (!recovery.refuses(waiver)) {
      membership.acceptSubstitutes();
      if (readiness() == Readiness.AWAITING_ANSWERS && recovery.standing() == Standing.INTACT) {
        answers.acceptLoss();
      }
    }
    recovery.accept(waiver, done);
  }

  /** The result of any new question, if this site has used up its quota of answers. */
  public Optional<QueryResult.Overloaded> quotaObjection() {
    return answers.quotaObjection().map(QueryResult.Overloaded::new);
  }

  /**
   * Makes the state of a client's question, which the caller starts. The deadline is on the loop's
   * clock.
   */
  public Inquiry inquiry(
      ClientQuestion question, QuestionPlanner planner, long deadline, Consumer<QueryResult> done) {
    return new Inquiry(overlay.loop(), dataflow, question, planner, deadline, done);
  }

  /** Starts one query, with no further passes or retries. */
  public Asking ask(PlannedQuestion question, long remainingMillis, Consumer<QueryResult> done) {
    return dataflow.ask(question, remainingMillis, done);
  }

  public void fetch(String id, Consumer<Optional<PackedAnswer>> done, Runnable busy) {
    answers.fetch(id, done, busy);
  }

  /** See {@link Dataflow#dateQuestionsFrom}. */
  public void dateQuestionsFrom(LongSupplier earliestMillis, LongSupplier latestMillis) {
    dataflow.dateQuestionsFrom(earliestMillis, latestMillis);
  }

  /** See {@link Answers#makeRoomToOpen}. Call it in the callback that gives the answer. */
  public Cancellable makeRoomToOpen(PackedAnswer answer, Runnable open) {
    return answers.makeRoomToOpen(answer, open);
  }

  /**
   * Lets the site join while it loads its logs, without holding up the pact's questions. Call it
   * before the start.
   */
  public void contributeOnlyIf(BooleanSupplier hasLoadedLogs) {
    this.hasLoadedLogs = hasLoadedLogs;
  }

  /** This changes only what {@link #readiness} says. Call it before the start. */
  public void sayReadyOnlyIf(BooleanSupplier isWarm) {
    this.isWarm = isWarm;
  }

  /** See {@link Dataflow#keepReceiptsWith}. */
  public void keepReceiptsWith(ReceiptLog log) {
    dataflow.keepReceiptsWith(log);
  }

  /** See {@link Dataflow#keepDisputesWith}. */
  public void keepDisputesWith(Consumer<Dispute> keeper) {
    dataflow.keepDisputesWith(keeper);
  }

  /** See {@link Answers#prepareFor}. */
  public void handOverAnswers(List<SiteRecords> records, Consumer<Boolean> done) {
    answers.prepareFor(records, done);
  }

  /** See {@link Answers#usage}. */
  public AnswerUsage answerUsage(long freeBytes) {
    return answers.usage(freeBytes);
  }

  public ListStore lists() {
    return dataflow.lists();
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

  /**
   * Returns the protocol's counters. Those whose names end in "_held" measure soft state, and are
   * zero in an idle pact. Most others are totals since the start.
   */
  public SortedMap<String, Long> counters() {
    SortedMap<String, Long> counters = dataflow.counters();
    counters.put("calls_held", (long) overlay.calls().held());
    counters.put("answer_bytes_held", answers.heldBytes());
    counters.put("unnoted_batches", recovery.unnotedBatches());
    counters.put("answer_copies", (long) answers.copies());
    return counters;
  }
}
