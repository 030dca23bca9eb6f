package org.muster.protocol.query.trust;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Subject;
import org.muster.core.query.Attestation;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Dispute;
import org.muster.core.query.Finding;
import org.muster.core.query.Query;
import org.muster.core.query.Verdict;

/** Makes and reads the evidence that a step's holder and its checkers disagree. */
public final class Disputes {
  /** More than a root ever appoints for one step. */
  private static final int MOST_VERDICTS = 16;

  /** Checks a signature, and that its key is the signer's. */
  public interface SignerCheck {
    boolean hasSigned(Attestation signer, Claim claim);
  }

  private Disputes() {}

  public static Dispute of(
      Query query, Attestation step, List<CoveredSite> covered, List<Verdict> verdicts) {
    Query.Builder question =
        Query.newBuilder()
            .setKey(query.getKey())
            .setAskingSite(query.getAskingSite())
            .setAsOfMillis(query.getAsOfMillis())
            .setSql(query.getSql());
    question.getPlanBuilder().addAllLists(query.getPlan().getListsList());
    question.getTermsBuilder().setSites(query.getTerms().getSites());
    return Dispute.newBuilder()
        .setQuestion(question)
        .setFormat(Subject.of(query).format())
        .setStep(step)
        .addAllCovered(covered)
        .addAllVerdicts(verdicts)
        .build();
  }

  public static Claim claimOf(Dispute dispute) {
    int format = dispute.hasFormat() ? dispute.getFormat() : Subject.PARTLY_SIGNED;
    return Claim.ofEither(
        Subject.of(dispute.getQuestion(), format), dispute.getCoveredList(), dispute.getStep());
  }

  /** Whether the holder signed the step, and each verdict is from a different other member. */
  public static boolean isGenuine(Dispute dispute, SignerCheck signers) {
    String holder = dispute.getStep().getSite();
    Claim step = claimOf(dispute);
    Set<String> seen = new HashSet<>(Set.of(holder));
    return dispute.getVerdictsCount() <= MOST_VERDICTS
        && signers.hasSigned(dispute.getStep(), step)
        && dispute.getVerdictsList().stream()
            .allMatch(
                verdict ->
                    seen.add(verdict.getChecker().getSite())
                        && signers.hasSigned(
                            verdict.getChecker(),
                            Claim.ofCheck(holder, step, verdict.getFinding())));
  }

  /**
   * The members whom a majority contradicts, with the holder as one vote for its own step. There
   * are none while it is one member's word against another's.
   */
  public static List<String> culprits(Dispute dispute) {
    List<String> against = checkersWhoFound(Finding.WRONG, dispute);
    int inFavour = 1 + checkersWhoFound(Finding.CONFIRMED, dispute).size();
    if (against.size() > inFavour) {
      return List.of(dispute.getStep().getSite());
    }
    return inFavour > against.size() ? against : List.of();
  }

  public static List<String> checkersWhoFound(Finding finding, Dispute dispute) {
    return dispute.getVerdictsList().stream()
        .filter(verdict -> verdict.getFinding() == finding)
        .map(verdict -> verdict.getChecker().getSite())
        .toList();
  }
}
