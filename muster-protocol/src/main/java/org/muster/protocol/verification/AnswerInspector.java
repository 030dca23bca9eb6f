package org.muster.protocol.verification;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.attestation.Digests;
import org.muster.core.attestation.Subject;
import org.muster.core.plan.Column;
import org.muster.core.plan.Plan;
import org.muster.core.query.Audience;
import org.muster.core.query.Chain;
import org.muster.core.query.Manifest;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RosterSync;
import org.muster.protocol.query.engine.AnswerCheck;
import org.muster.protocol.query.role.Efforts;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.trust.Chains;
import org.muster.protocol.query.trust.Confirmations;

/**
 * The asking peer's check of an answer, before it gives out the ID. Besides the {@link
 * ManifestRules}, the answer must be to this very query, be signed by the root that was asked, name
 * the roster, and meet the client's terms. Its steps must lead from its seals to its rows, and
 * other members must have confirmed each of them.
 */
public final class AnswerInspector implements AnswerCheck {
  private final Overlay overlay;
  private final RosterSync rosterSync;

  public AnswerInspector(Overlay overlay, RosterSync rosterSync) {
    this.overlay = overlay;
    this.rosterSync = rosterSync;
  }

  /**
   * An honest root may know of a join, a departure or a new key before this peer does. So an answer
   * is rejected only after this peer has learnt the root's roster and looked again.
   *
   * @param asked the roster as it was when the query was asked. Later members need not be named
   */
  @Override
  public void check(
      Confirmations parties,
      Roster asked,
      Chain chain,
      PackedAnswer answer,
      Consumer<Result> done) {
    Supplier<Result> inspection = () -> inspect(parties, asked, chain, answer);
    overlay
        .loop()
        .compute(
            inspection,
            result -> {
              if (result instanceof Accepted) {
                done.accept(result);
              } else {
                rosterSync.learnFrom(parties.root(), _ -> overlay.loop().compute(inspection, done));
              }
            });
  }

  private Result inspect(Confirmations parties, Roster asked, Chain chain, PackedAnswer packed) {
    Optional<ByteString> text = AnswerCodec.tryOpen(packed);
    if (text.isEmpty()) {
      return new Rejected(List.of("Its hash is not its ID."));
    }
    SignedAnswer answer;
    try {
      answer = SignedAnswer.parse(text.get());
    } catch (IOException malformed) {
      return new Rejected(List.of(String.valueOf(malformed.getMessage())));
    }
    List<String> problems = problems(parties, asked, chain, answer);
    if (!problems.isEmpty()) {
      return new Rejected(problems);
    }
    Query query = parties.query();
    return new Accepted(
        query.getScout()
            ? packed
            : AnswerCodec.redraft(packed, text.get(), query, answer.manifest(), answer.rows()));
  }

  private List<String> problems(
      Confirmations parties, Roster asked, Chain chain, SignedAnswer answer) {
    Query query = parties.query();
    String root = parties.root();
    if (!answers(answer, query)) {
      return List.of("It is the answer to another question.");
    }
    if (!answer.manifest().getRoot().getSite().equals(root)) {
      return List.of("It is signed by a peer that was not asked.");
    }
    Roster roster = overlay.roster();
    if (!answer.sites().stream().allMatch(roster::knows)) {
      return List.of("It names a site that was never admitted.");
    }
    Audience audience = Audience.of(query);
    if (!audience.isAll()
        && answer.sites().stream().anyMatch(site -> audience.excludes(site, roster))) {
      return List.of("It names a site that was not asked.");
    }
    List<String> unmet =
        ManifestRules.unmetTerms(answer, query.getTerms().toBuilder().clearAllChecked().build());
    if (!unmet.isEmpty()) {
      return unmet;
    }
    if (!leadsToItsRows(chain, query.getPlan(), answer)) {
      return List.of(
          "Its steps did not read exactly what was written, from its seals to its rows.");
    }
    // ManifestRules checks the confirmations' signatures, and that no two are one member's.
    if (!query.getScout() && !parties.bearOut(answer.manifest(), new Appointments(overlay))) {
      return List.of("A step has not been confirmed by another member.");
    }
    return ManifestRules.problems(
        answer,
        (site, key) -> key.equals(overlay.keyOf(site)),
        (claim, key, signature) -> claim.isSigned(overlay.notary(), key, signature),
        query.getCellBits(),
        audience.among(asked.members()).stream()
            .map(Member::site)
            .filter(site -> !roster.hasDeparted(site)));
  }

  /**
   * Returns whether the answer is to this query. The comparison includes the query's random key, so
   * an earlier answer to the same SQL does not pass.
   */
  private static boolean answers(SignedAnswer answer, Query query) {
    List<Column> columns =
        query.getPlan().getColumnsList().stream()
            .map(
                column ->
                    Column.newBuilder()
                        .setName(asSent(column.getName()))
                        .setTypeName(column.getTypeName())
                        .build())
            .toList();
    Subject subject = Subject.of(query.toBuilder().setSql(asSent(query.getSql())).build());
    return answer.subject().equals(subject) && answer.columns().equals(columns);
  }

  /**
   * Returns the text as other peers receive it. A client's text can hold half of a surrogate pair,
   * which does not survive encoding.
   */
  private static String asSent(String text) {
    return ByteString.copyFromUtf8(text).toStringUtf8();
  }

  private static boolean leadsToItsRows(Chain chain, Plan plan, SignedAnswer answer) {
    Manifest manifest = answer.manifest();
    // The root writes the lines of EXPLAIN ANALYZE itself, around the number that it was given.
    return Chains.holds(chain, plan, manifest)
        && (Efforts.areWanted(plan)
            || manifest
                .getStepsList()
                .getLast()
                .getOutputs()
                .equals(Digests.ofResult(answer.rows())));
  }
}
