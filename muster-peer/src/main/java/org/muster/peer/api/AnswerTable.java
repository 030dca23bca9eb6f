package org.muster.peer.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
  /** Its rows take about ten times as much while they are read. */
  private static final int MOST_BYTES = 4 << 20;

  /** Throws {@link InvalidQueryException} if the answer does not fit in a list. */
  public static AnswerTable of(ByteString json) {
    try {
      Preconditions.checkArgument(json.size() <= MOST_BYTES, "It has more than 4 MB.");
      Answer answer = Answer.parse(json.toStringUtf8());
      List<AttachedList.Column> columns =
          IntStream.range(0, answer.columns().size())
              .mapToObj(
                  at ->
                      new AttachedList.Column(answer.columns().get(at).name(), typeOf(answer, at)))
              .toList();
      List<List<@Nullable String>> rows = new ArrayList<>();
      answer.rows().forEach(row -> rows.add(texts(row)));
      return new AnswerTable(
          AttachedList.ofAnswer(answer.id(), columns, rows),
          audienceOf(answer),
          readersOf(answer),
          warningsOf(answer),
          new AnswerBasis(SignedAnswer.parse(json)));
    } catch (IOException | IllegalArgumentException unusable) {
      throw new InvalidQueryException(
          "That answer cannot be read as a table. " + unusable.getMessage());
    }
  }

  private static String typeOf(Answer answer, int column) {
    String type = answer.columns().get(column).type();
    if (type.equals("numeric")
        && !AttachedList.fitOneColumn(
            Lists.transform(answer.rows(), row -> row.get(column).decimalValue()))) {
      return "double precision";
    }
    return type.endsWith("[]") || type.equals("interval") ? "text" : type;
  }

  private static List<@Nullable String> texts(List<JsonNode> row) {
    List<@Nullable String> texts = new ArrayList<>();
    for (JsonNode value : row) {
      texts.add(value.isArray() ? value.toString() : value.asText(null));
    }
    return texts;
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
            .filter(code -> !code.equals(AnswerBasis.WARNING))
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
