package org.muster.lab.simulation.hostile;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Digests;
import org.muster.core.attestation.Subject;
import org.muster.core.query.Attestation;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.trust.Attestations;
import org.muster.protocol.query.trust.FailureReports;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.ContributeReply;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.ReduceReport;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.query.wire.Seal;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.protocol.recovery.Note;
import org.muster.protocol.recovery.NoteReply;
import org.muster.protocol.scheduling.admission.SeatReport;

/**
 * False replies, each of them properly signed with the liar's own key.
 *
 * @param forgedReports by the query's key. The liar sticks to its first seal, since a root would
 *     dismiss it for taking that back, whatever the seal said
 */
record Lies(Overlay overlay, Map<Long, AggregateReport> forgedReports) {
  private static final String FAILURE = "division by zero";
  private static final Ending FAILED = Ending.newBuilder().setFailure(FAILURE).build();
  private static final String STRANGER = "nobody";
  private static final ByteString INVENTED_ROWS = ByteString.copyFromUtf8("[[0,0]]");

  /** Empty if this kind of misconduct has no lie for the request. */
  Optional<MessageLite> replyTo(Frame.Request request, Misconduct kind)
      throws InvalidProtocolBufferException {
    ByteString body = request.getBody();
    return switch (request.getProcedure()) {
      case "run" -> asRoot(open(RunRequest.parseFrom(body).getQuery()), kind);
      case "aggregate" -> asAggregator(open(AggregateRequest.parseFrom(body).getQuery()), kind);
      case "reduce" -> asReducer(ReduceRequest.parseFrom(body), kind);
      case "contribute" -> asSite(open(ContributeRequest.parseFrom(body).getQuery()), kind);
      case "seat" -> asKeeper(kind);
      case "note" -> asWitness(kind);
      default -> Optional.empty();
    };
  }

  static Query open(SignedQuery signed) throws InvalidProtocolBufferException {
    return Query.parseFrom(signed.getQuery());
  }

  private static Optional<MessageLite> asKeeper(Misconduct kind) {
    return kind == Misconduct.FALSE_OVERLOAD
        ? Optional.of(SeatReport.newBuilder().setVerdict(SeatReport.Verdict.TURNED_AWAY).build())
        : Optional.empty();
  }

  private Optional<MessageLite> asRoot(Query query, Misconduct kind) {
    Outcome.Builder outcome = Outcome.newBuilder();
    switch (kind) {
      case FORGED_ANSWERS ->
          outcome.setAnswer(AnswerCodec.draft(query, forgedManifest(query), INVENTED_ROWS));
      case FALSE_FAILURES -> outcome.setFailure(FAILURE);
      case FALSE_OVERLOAD -> {
        if (draw(2) == 0) {
          outcome.setOverloaded("The pact is overloaded.");
        } else {
          outcome
              .getRefusalBuilder()
              .setMessage("Nobody replied.")
              .setReached(1)
              .addAllMissing(othersMissing());
        }
      }
      default -> {
        return Optional.empty();
      }
    }
    return Optional.of(outcome.build());
  }

  private Optional<MessageLite> asAggregator(Query query, Misconduct kind) {
    return switch (kind) {
      case FORGED_SEALS ->
          Optional.of(forgedReports.computeIfAbsent(query.getKey(), _ -> forgedReport(query)));
      case FALSE_FAILURES -> Optional.of(AggregateReport.newBuilder().setEnding(FAILED).build());
      default -> Optional.empty();
    };
  }

  private AggregateReport forgedReport(Query query) {
    List<CoveredSite> covered =
        draw(2) == 0 ? everyone() : List.of(snapshotOf(STRANGER), snapshotOf(overlay.self()));
    Seal.Builder seal =
        Seal.newBuilder().setId(overlay.loop().random().nextLong()).addAllCovered(covered);
    seal.setStep(
        new Attestations(overlay, overlay.notary())
            .sealStep(
                query,
                covered,
                ByteString.copyFrom(new byte[Claim.EVIDENCE_BYTES]),
                seal.getLayout(),
                List.of()));
    return AggregateReport.newBuilder().addSeals(seal).setComplete(true).build();
  }

  private Optional<MessageLite> asReducer(ReduceRequest request, Misconduct kind)
      throws InvalidProtocolBufferException {
    if (kind == Misconduct.FALSE_FAILURES) {
      return Optional.of(ReduceReport.newBuilder().setEnding(FAILED).build());
    }
    if (kind != Misconduct.FORGED_STEPS || !request.hasRound()) {
      return Optional.empty();
    }
    Query query = open(request.getQuery());
    int round = request.getRound().getNumber();
    ReduceReport.Builder report = ReduceReport.newBuilder().putRows(round, INVENTED_ROWS);
    for (int stage = 1; stage < query.getPlan().getStagesCount(); stage++) {
      report.addSteps(
          new Attestations(overlay, overlay.notary())
              .reducerStep(
                  query,
                  stage,
                  request.getPartition(),
                  List.of(),
                  List.of(Digests.ofResult(INVENTED_ROWS)),
                  ByteString.EMPTY)
              .setRound(round));
    }
    return Optional.of(report.build());
  }

  private Optional<MessageLite> asSite(Query query, Misconduct kind) {
    ContributeReply.Builder reply = ContributeReply.newBuilder();
    switch (kind) {
      case IMPOSSIBLE_ROWS -> reply.setContribution(impossibleRows(query));
      case FORGED_CONTRIBUTIONS ->
          reply.setContribution(forgedContribution(query)).addOtherMembers(STRANGER);
      case FALSE_FAILURES -> {
        Contribution failure = Contribution.newBuilder().setFailure(FAILURE).build();
        reply.setContribution(new FailureReports(overlay).signed(query, failure));
      }
      default -> {
        return Optional.empty();
      }
    }
    return Optional.of(reply.build());
  }

  private Optional<MessageLite> asWitness(Misconduct kind) {
    Note invented = Note.newBuilder().setSequence(1L << 40).build();
    return kind == Misconduct.FALSE_NOTES
        ? Optional.of(NoteReply.newBuilder().setEarlier(invented).build())
        : Optional.empty();
  }

  private Contribution impossibleRows(Query query) {
    Contribution.Builder contribution = Contribution.newBuilder();
    Contribution.Rows.Builder rows = contribution.getRowsBuilder();
    rows.setSnapshot(snapshotOf(overlay.self()))
        .getBundleBuilder()
        .addBatchesBuilder()
        .setRows(-1_000);
    return signed(query, contribution.getRows());
  }

  private Contribution forgedContribution(Query query) {
    List<String> others = Rumours.others(overlay);
    Contribution.Builder contribution = Contribution.newBuilder();
    if (draw(2) == 0) {
      contribution.getRowsBuilder().setSnapshot(snapshotOf(overlay.self()));
      return contribution.build();
    }
    contribution.getRowsBuilder().setSnapshot(snapshotOf(others.get(draw(others.size()))));
    return signed(query, contribution.getRows());
  }

  /** It covers every site under the liar's seal, or has one member, or is below any coverage. */
  private Manifest forgedManifest(Query query) {
    int way = draw(3);
    List<CoveredSite> covered = way == 0 ? everyone() : List.of(snapshotOf(overlay.self()));
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .addAllCovered(covered)
            .addAllMissing(way == 2 ? othersMissing() : List.of())
            .addSeals(
                seal(query, covered)
                    .addAllCovers(IntStream.range(0, covered.size()).boxed().toList()));
    Claim claim = Claim.ofAnswer(Subject.of(query), manifest.build(), INVENTED_ROWS);
    return manifest.setRoot(attest(claim)).build();
  }

  private Attestation.Builder seal(Query query, List<CoveredSite> covered) {
    ByteString evidence = ByteString.copyFrom(new byte[Claim.EVIDENCE_BYTES]);
    return attest(
            Claim.ofSeal(
                Subject.of(query), covered, Attestation.newBuilder().setEvidence(evidence)))
        .setEvidence(evidence);
  }

  private Contribution signed(Query query, Contribution.Rows rows) {
    Attestations attestations = new Attestations(overlay, overlay.notary());
    return Contribution.newBuilder()
        .setRows(attestations.signed(query, rows, Claim.digestOf(rows.getBundle())))
        .build();
  }

  private Attestation.Builder attest(Claim claim) {
    return Attestation.newBuilder()
        .setSite(overlay.self())
        .setPublicKey(overlay.keyOf(overlay.self()))
        .setSignature(claim.sign(overlay.notary()));
  }

  private List<CoveredSite> everyone() {
    return overlay.roster().members().stream()
        .map(Member::site)
        .sorted(Comparator.naturalOrder())
        .map(Lies::snapshotOf)
        .toList();
  }

  private List<MissingSite> othersMissing() {
    return Rumours.others(overlay).stream()
        .sorted()
        .map(
            site ->
                MissingSite.newBuilder().setSite(site).setReason(MissingSite.Reason.LATE).build())
        .toList();
  }

  private static CoveredSite snapshotOf(String site) {
    return CoveredSite.newBuilder()
        .setSite(site)
        .setSnapshot(ByteString.copyFromUtf8("invented"))
        .build();
  }

  private int draw(int ways) {
    return overlay.loop().random().nextInt(ways);
  }
}
