package org.muster.peer.api;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.core.query.Audience;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.protocol.verification.SignedAnswer;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.lists.AttachedList;

/**
 * A stored answer as a table of another question.
 *
 * @param readers the only sites that the answer was for. It is empty if it was for all
 * @param warnings what its own warnings mean for the new answer
 */
public record AnswerTable(
    AttachedList list,
    Audience audience,
    Set<String> readers,
    List<Warning> warnings,
    AnswerBasis basis) {
  /** Throws {@link InvalidQueryException} if the answer does not fit in a list. */
  static AnswerTable of(ByteString json) {
    try {
      Answer answer = AnswerLists.parse(json);
      SignedAnswer signed = SignedAnswer.parse(json);
      return new AnswerTable(
          AnswerLists.typed(answer, signed.subject()),
          audienceOf(answer),
          readersOf(answer),
          warningsOf(answer),
          new AnswerBasis(signed));
    } catch (IOException | IllegalArgumentException unusable) {
      throw new InvalidQueryException(
          "That answer cannot be read as a table. " + unusable.getMessage());
    }
  }

  private static Audience audienceOf(Answer answer) {
    Addressees.Sites sites = answer.sites();
    return sites == null
        ? Audience.ALL
        : Audience.of(sites.names(), sites.kinds(), sites.regions());
  }

  private static Set<String> readersOf(Answer answer) {
    return answer.sites() == null
        ? Set.of()
        : Stream.concat(
                answer.manifest().covered().stream().map(Answer.Covered::site),
                answer.manifest().missing().stream().map(Answer.Missing::site))
            .collect(Collectors.toSet());
  }

  private static List<Warning> warningsOf(Answer answer) {
    List<String> codes =
        answer.warnings().stream()
            .map(Answer.Warning::code)
            .filter(code -> !code.equals(AnswerChain.WARNING))
            .distinct()
            .toList();
    return codes.isEmpty()
        ? List.of()
        : List.of(
            Warnings.of(
                "earlier_warnings",
                "It reads answer %s, which has the warnings %s.".formatted(answer.id(), codes)));
  }
}
