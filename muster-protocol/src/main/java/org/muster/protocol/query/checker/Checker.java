package org.muster.protocol.query.checker;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.query.Query;
import org.muster.core.query.Verdict;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.CheckReport;
import org.muster.protocol.query.wire.CheckRequest;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.ExhibitReply;

/** Checks the steps of one holder in one query, and reports its verdicts to the root. */
final class Checker implements BlockStore.Listener {
  /** Far more than the seals of one aggregator, or the stages of all of a reducer's rounds. */
  private static final int MOST_STEPS = 1_024;

  private final Job job;
  private final SessionResponder<CheckRequest, CheckReport> root;
  private final String holder;
  private final BlockStore store;

  /** By their holder's signature. */
  private final Map<ByteString, StepCheck> checks = new LinkedHashMap<>();

  private int reported;

  Checker(
      Context context,
      Query query,
      CheckRequest request,
      SessionResponder<CheckRequest, CheckReport> root) {
    this.job = new Job(context, query, this::review, ending -> root.reply(ended(ending)));
    this.root = root;
    this.holder = request.getHolder();
    this.store = job.own(context.transfers().open(root.caller(), request.getStore(), query, this));
  }

  Job job() {
    return job;
  }

  void exhibit(Exhibit exhibit, Responder<ExhibitReply> responder) {
    if (checks.size() == MOST_STEPS) {
      job.resign("It has been shown too many steps.");
      return;
    }
    Chunk enclosed = exhibit.getEnclosed();
    if (exhibit.hasEnclosed() && !store.has(holder, enclosed.getBlock())) {
      if (!job.context().transfers().hasRoomFor(holder)) {
        responder.putOff();
        return;
      }
      store.add(holder, enclosed.getBlock(), enclosed.getRows());
    }
    // The store counts the rows, and may spill them, so nothing else must keep them.
    Exhibit shown = exhibit.toBuilder().clearEnclosed().build();
    checks
        .computeIfAbsent(
            shown.getStep().getAttestation().getSignature(),
            _ -> new StepCheck(job, holder, store, shown))
        .replyTo(responder);
    job.reviewSoon();
  }

  @Override
  public boolean accepts(String sender) {
    return sender.equals(holder);
  }

  @Override
  public void changed() {
    job.reviewSoon();
  }

  @Override
  public void failed(String message) {
    job.resign(message);
  }

  private void review() {
    checks.values().forEach(StepCheck::advance);
    List<Verdict> verdicts =
        checks.values().stream().flatMap(check -> check.verdict().stream()).toList();
    if (verdicts.size() > reported && !job.isCancelled()) {
      reported = verdicts.size();
      job.trace().mark("verdict");
      root.report(CheckReport.newBuilder().addAllVerdicts(verdicts).build());
    }
  }

  static CheckReport ended(Ending ending) {
    return CheckReport.newBuilder().setEnding(ending).build();
  }
}
