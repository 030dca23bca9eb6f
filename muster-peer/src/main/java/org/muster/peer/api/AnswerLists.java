package org.muster.peer.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.core.attestation.Subject;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.core.plan.ArrayText;
import org.muster.core.schema.DoubleText;
import org.muster.core.schema.IntervalText;
import org.muster.core.schema.TimeText;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.tree.SqlType;

/**
 * Turns a stored answer's rows into a list. Later answers name that by its hash, so its bytes must
 * depend on the answer's text alone, in every release.
 */
public final class AnswerLists {
  /** Its rows take about ten times as much while they are read. */
  static final int MOST_BYTES = 4 << 20;

  private AnswerLists() {}

  /** Throws {@link IllegalArgumentException} if it is too large to become a list. */
  static Answer parse(ByteString json) throws IOException {
    Preconditions.checkArgument(json.size() <= MOST_BYTES, "It has more than 4 MB.");
    return Answer.parse(json.toStringUtf8());
  }

  /** Its columns have the types that they had in the answer's question. */
  static AttachedList typed(Answer answer, Subject subject) {
    AttachedList list = listOf(answer, AnswerLists::arrayText);
    List<SqlType> bound = boundTypes(answer, subject);
    List<SqlType> types = new ArrayList<>();
    for (Answer.Column column : answer.columns()) {
      int at = types.size();
      Stream<JsonNode> values =
          answer.rows().stream().map(row -> row.get(at)).filter(value -> !value.isNull());
      types.add(
          switch (column.type()) {
            case "timestamp" -> timeType(bound.get(at));
            case "timestamp[]" -> SqlType.arrayOf(timeType(bound.get(at)));
            case "interval" -> intervalType(bound.get(at), values.map(JsonNode::asText).toList());
            case "interval[]" -> SqlType.arrayOf(SqlType.INTERVAL);
            case "numeric[]" -> SqlType.arrayOf(SqlType.numeric(scaleOf(values)));
            case String name when name.endsWith("[]") ->
                SqlType.arrayOf(AttachedList.typeNamed(name.replace("[]", "")));
            default -> list.columnTypes().get(at);
          });
    }
    return list.readAs(List.copyOf(types));
  }

  /** The lists that it may have been. Up to release 0.4.0, an array was held as its JSON. */
  public static List<AttachedList> formsOf(ByteString json) throws IOException {
    Answer answer = parse(json);
    return List.of(
        listOf(answer, AnswerLists::arrayText), listOf(answer, (array, _) -> array.toString()));
  }

  private static AttachedList listOf(Answer answer, BiFunction<JsonNode, String, String> arrays) {
    List<AttachedList.Column> columns =
        IntStream.range(0, answer.columns().size())
            .mapToObj(
                at -> new AttachedList.Column(answer.columns().get(at).name(), heldAs(answer, at)))
            .toList();
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (List<JsonNode> row : answer.rows()) {
      List<@Nullable String> texts = new ArrayList<>();
      for (JsonNode value : row) {
        texts.add(
            value.isArray()
                ? arrays.apply(value, answer.columns().get(texts.size()).type())
                : value.asText(null));
      }
      rows.add(texts);
    }
    return AttachedList.ofAnswer(answer.id(), columns, rows);
  }

  private static String heldAs(Answer answer, int column) {
    String type = answer.columns().get(column).type();
    if (type.equals("numeric")
        && !AttachedList.fitOneColumn(
            Lists.transform(answer.rows(), row -> row.get(column).decimalValue()))) {
      return "double precision";
    }
    return type.endsWith("[]") || type.equals("interval") ? "text" : type;
  }

  private static String arrayText(JsonNode array, String type) {
    return ArrayText.of(
        array
            .valueStream()
            .map(each -> each.isNull() ? Optional.empty() : Optional.of(element(each, type))));
  }

  private static String element(JsonNode value, String arrayType) {
    return switch (arrayType) {
      case "timestamp[]" -> Long.toString(TimeText.zonedTimestamp(value.asText()));
      case "interval[]" -> Long.toString(IntervalText.parse(value.asText()));
      case "double precision[]" -> DoubleText.PLAN.of(value.decimalValue());
      default -> value.isNumber() ? value.decimalValue().toPlainString() : value.asText();
    };
  }

  private static int scaleOf(Stream<JsonNode> arrays) {
    return arrays
        .flatMap(JsonNode::valueStream)
        .mapToInt(number -> number.decimalValue().scale())
        .reduce(0, Math::max);
  }

  /** The type that tells how all of these divide into days and hours, if one does. */
  private static SqlType intervalType(SqlType bound, List<String> texts) {
    if (!bound.equals(SqlType.INTERVAL_TEXT)) {
      // The texts have a day for each 24 hours, whatever the days were.
      return bound.isInterval() ? bound : SqlType.INTERVAL;
    } else if (texts.stream().allMatch(text -> IntervalText.days(text) == 0)) {
      return SqlType.DAYLESS;
    }
    return texts.stream()
            .allMatch(
                text -> IntervalText.days(text) == IntervalText.parse(text) / IntervalText.DAY)
        ? SqlType.JUSTIFIED
        : SqlType.INTERVAL;
  }

  /** One that rests on a list gets the type for which AT TIME ZONE demands a cast. */
  private static SqlType timeType(SqlType bound) {
    return bound.isTimestamp() ? bound : SqlType.FROM_NOW;
  }

  /**
   * Only an answer's SQL tells which times had a zone, and which intervals' days were known. For an
   * array this is its elements' type, and for what rests on a list, which is gone, another type.
   */
  private static List<SqlType> boundTypes(Answer answer, Subject subject) {
    List<SqlType> bound =
        answer.columns().stream().anyMatch(column -> column.type().matches("timestamp.*|interval"))
            ? typesOf(subject)
            : List.of();
    return IntStream.range(0, answer.columns().size())
        .mapToObj(at -> bound.size() == answer.columns().size() ? bound.get(at) : SqlType.UNKNOWN)
        .map(type -> Objects.requireNonNullElse(type.element(), type))
        .toList();
  }

  private static List<SqlType> typesOf(Subject subject) {
    List<AttachedList> lists =
        Stream.concat(
                subject.lists().stream().map(UsedList::name),
                AnswerReferences.idsIn(subject).stream().map(AnswerReferences::listName))
            .map(AttachedList::unknown)
            .toList();
    try {
      return Lists.transform(
          new Planner()
              .columns(
                  subject.sql(),
                  new Attachments(lists, NetworkDirectory.EMPTY),
                  Instant.ofEpochMilli(subject.asOfMillis())),
          Map.Entry::getValue);
    } catch (InvalidQueryException needsItsLists) {
      return List.of();
    }
  }
}
