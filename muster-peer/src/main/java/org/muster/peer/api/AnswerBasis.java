package org.muster.peer.api;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.Terms;
import org.muster.protocol.verification.ManifestRules;
import org.muster.protocol.verification.SignedAnswer;
import org.muster.sql.lists.AnswerReferences;

/** The sites that a stored answer rests on, and those that it lacks. */
public final class AnswerBasis {
  private final SignedAnswer withoutRows;

  AnswerBasis(SignedAnswer answer) {
    withoutRows =
        new SignedAnswer(
            answer.id(), answer.subject(), List.of(), answer.manifest(), ByteString.EMPTY);
  }

  /** Reads it from an answer of any size. */
  public static AnswerBasis of(ByteString json) {
    try {
      return ReadingRoom.read(
          ReadingRoom.BYTES_OF_A_BYTE * Math.min(json.size(), AnswerLists.MOST_BYTES),
          () -> new AnswerBasis(SignedAnswer.parse(json)));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  String id() {
    return withoutRows.id();
  }

  /** The IDs of the answers that it read. */
  List<String> sources() {
    return AnswerReferences.idsIn(withoutRows.subject());
  }

  List<String> missingSites() {
    return withoutRows.manifest().getMissingList().stream().map(MissingSite::getSite).toList();
  }

  List<String> sites() {
    return withoutRows.sites();
  }

  /** Why a question with these terms cannot be built on it. */
  Optional<Refusal> refusalUnder(Terms terms) {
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
