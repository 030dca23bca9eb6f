package org.muster.peer.api;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.Terms;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.protocol.verification.ManifestRules;
import org.muster.protocol.verification.SignedAnswer;
import org.muster.sql.lists.AnswerReferences;

/** The sites that a stored answer rests on, and those that it lacks. */
public final class AnswerBasis {
  static final String WARNING = "earlier_answer";

  /** The warning travels to every site that is asked. */
  private static final int NAMES_SHOWN = 50;

  private final SignedAnswer withoutRows;

  AnswerBasis(SignedAnswer answer) {
    withoutRows =
        new SignedAnswer(
            answer.id(), answer.subject(), List.of(), answer.manifest(), ByteString.EMPTY);
  }

  public String id() {
    return withoutRows.id();
  }

  /** The IDs of the answers that it read. */
  public List<String> sources() {
    return AnswerReferences.idsIn(withoutRows.subject());
  }

  public List<String> missingSites() {
    return withoutRows.manifest().getMissingList().stream().map(MissingSite::getSite).toList();
  }

  /** Names the sites that an answer lacks, or any in the chain that it was built on. */
  public static List<Warning> warnings(String id, Collection<List<String>> missingInChain) {
    List<String> sites = missingInChain.stream().flatMap(List::stream).distinct().toList();
    return sites.isEmpty()
        ? List.of()
        : List.of(
            Warnings.of(
                WARNING,
                "It reads answer %s, whose rows were found without %s."
                    .formatted(id, Warnings.naming(sites, NAMES_SHOWN))));
  }

  /** Why a question with these terms cannot be built on it. */
  public Optional<Refusal> refusalUnder(Terms terms) {
    return ManifestRules.unmetTerms(withoutRows, terms).stream()
        .findFirst()
        .map(
            why ->
                Refusal.newBuilder()
                    .setMessage("The question builds on answer %s. %s".formatted(id(), why))
                    .setReached(withoutRows.manifest().getCoveredCount())
                    .addAllMissing(withoutRows.manifest().getMissingList())
                    .build());
  }
}
