package org.muster.protocol.query.checker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final Parcels parcels;
  private final Reruns reruns;

  /** By their holder's signature. */
  private final Map<ByteString, StepCheck> checks = new LinkedHashMap<>();

  /**
   * The stages that the holder has only begun, by their names, and those that have not started
   * here.
   */
  private final Set<Long> previewed = new HashSet<>();

  private final List<ShownStep> previews = new ArrayList<>();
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
    this.parcels = new Parcels(store, holder);
    this.reruns = new Reruns(job);
  }

  Job job() {
    return job;
  }

  void exhibit(Exhibit exhibit, Responder<ExhibitReply> responder) {
    if (checks.size() + previewed.size() == MOST_STEPS) {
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
    ShownStep step =
        new ShownStep(
            job.context(), job.query(), holder, exhibit.toBuilder().clearEnclosed().build());
    if (exhibit.getPreview()) {
      if (step.isPossible()
          && step.stage() > 0
          && !step.isLast()
          && previewed.add(exhibit.getName())) {
        previews.add(step);
      }
      responder.reply(ExhibitReply.getDefaultInstance());
    } else {
      checks
          .computeIfAbsent(
              step.attestation().getSignature(), _ -> new StepCheck(job, parcels, reruns, step))
          .replyTo(responder);
    }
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

  /** Starts the stage beside its holder, if its inputs are here. That leads to no verdict. */
  private boolean tryStart(ShownStep preview) {
    List<Exhibit.Part> parts = preview.exhibit().getInputsList();
    if (!parcels.have(parts)) {
      return false;
    }
    parcels
        .cut(parts)
        .ifPresent(
            inputs ->
                job.digest(inputs, digests -> reruns.redo(preview, inputs, digests, _ -> {})));
    return true;
  }

  private void review() {
    previews.removeIf(this::tryStart);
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
