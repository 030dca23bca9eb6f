package org.muster.protocol.verification;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.attestation.Subject;
import org.muster.core.plan.Column;
import org.muster.core.query.Audience;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RosterSync;

/**
 * The asking peer's check of an answer, before it gives out the ID. Besides the {@link
 * ManifestRules}, the answer must be to this very query, be signed by the root that was asked, name
 * the roster, and meet the client's terms. The rows are not computed again.
 */
public final class AnswerInspector {
  private final Overlay overlay;
  private final RosterSync rosterSync;

  public AnswerInspector(Overlay overlay, RosterSync rosterSync) {
    this.overlay = overlay;
    this.rosterSync = rosterSync;
  }

  /**
   * Calls back on the loop, with one sentence for each problem. An honest root may know of a join,
   * a departure or a new key before this peer does. So an answer is rejected only after this peer
   * has learnt the root's roster and looked again.
   *
   * @param asked the roster as it was when the query was asked. Later members need not be named
   */
  public void check(
      Query query, Roster asked, String root, PackedAnswer answer, Consumer<List<String>> done) {
    Supplier<List<String>> inspection = () -> problems(query, asked, root, answer);
    overlay
        .loop()
        .compute(
            inspection,
            problems -> {
              if (problems.isEmpty()) {
                done.accept(problems);
              } else {
                rosterSync.learnFrom(root, _ -> overlay.loop().compute(inspection, done));
              }
            });
  }

  private List<String> problems(Query query, Roster asked, String root, PackedAnswer packed) {
    Optional<ByteString> text = AnswerCodec.tryOpen(packed);
    if (text.isEmpty()) {
      return List.of("Its hash is not its ID.");
    }
    SignedAnswer answer;
    try {
      answer = SignedAnswer.parse(text.get());
    } catch (IOException malformed) {
      return List.of(String.valueOf(malformed.getMessage()));
    }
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
    List<String> unmet = ManifestRules.unmetTerms(answer, query.getTerms());
    if (!unmet.isEmpty()) {
      return unmet;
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
}
