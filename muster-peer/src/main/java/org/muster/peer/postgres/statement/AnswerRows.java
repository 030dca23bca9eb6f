package org.muster.peer.postgres.statement;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.display.CoverageText;
import org.muster.client.display.DeclineText;
import org.muster.core.schema.DoubleText;
import org.muster.peer.postgres.wire.ArrayLiterals;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.ValueType;

/** An answer as a PostgreSQL client sees it: rows, and always a notice of what they cover. */
final class AnswerRows extends AbstractList<List<@Nullable String>> {
  private static final int MISSING_NAMED = 10;

  private final JsonTable packed;
  private final List<ResultColumn> fields;
  private final List<String> moreValues;

  private AnswerRows(JsonTable packed, List<ResultColumn> fields, List<String> moreValues) {
    this.packed = packed;
    this.fields = fields;
    this.moreValues = moreValues;
  }

  static Result of(JsonTable packed, List<ResultColumn> moreFields, List<String> moreValues) {
    Answer answer = packed.answer();
    List<ResultColumn> fields =
        Stream.concat(
                answer.columns().stream()
                    .map(
                        column ->
                            new ResultColumn(column.name(), ValueType.ofColumn(column.type()))),
                moreFields.stream())
            .toList();
    return Result.select(fields, new AnswerRows(packed, fields, moreValues))
        .withNotice(coverage(answer))
        .withWarnings(answer.warnings().stream().map(Answer.Warning::message).toList());
  }

  /** The result of a question about the answer's manifest. */
  static Result about(JsonTable packed, List<ResultColumn> fields) {
    return Result.select(fields, new AnswerRows(packed, fields, List.of()))
        .withNotice(coverage(packed.answer()));
  }

  @Override
  public int size() {
    return packed.count();
  }

  @Override
  public List<@Nullable String> get(int index) {
    List<@Nullable String> values = new ArrayList<>();
    for (JsonNode value : packed.row(index)) {
      values.add(text(value, fields.get(values.size()).type()));
    }
    values.addAll(moreValues);
    return values;
  }

  long bytes() {
    return packed.bytes();
  }

  private static String coverage(Answer answer) {
    if (answer.local()) {
      return CoverageText.ofLocal(answer);
    }
    Answer.Manifest manifest = answer.manifest();

    return String.format(
        Locale.ROOT,
        "covers %s; %,d missing%s; answer %s%s",
        CoverageText.share(answer),
        manifest.missing().size(),
        manifest.missing().isEmpty() ? "" : ": " + some(manifest.missing()),
        answer.id(),
        DeclineText.summary(manifest.missing()).stream()
            .map(line -> "\n" + line)
            .collect(joining()));
  }

  private static String some(List<Answer.Missing> missing) {
    return named(missing.subList(0, Math.min(MISSING_NAMED, missing.size())))
        + (missing.size() > MISSING_NAMED ? " and more" : "");
  }

  static String named(List<Answer.Missing> missing) {
    return missing.stream()
        .map(site -> site.site() + " (" + site.reason() + ")")
        .collect(joining(", "));
  }

  /** From {@code 2027-01-04T13:00:00.120Z} to {@code 2027-01-04 13:00:00.12+00}. */
  static String timestamp(String iso) {
    int end = iso.length() - 1;
    int point = iso.indexOf('.');
    while (point >= 0 && end > point && (iso.charAt(end - 1) == '0' || end - 1 == point)) {
      end--;
    }
    return iso.endsWith("Z") ? iso.substring(0, end).replace('T', ' ') + "+00" : iso;
  }

  private static @Nullable String text(JsonNode value, ValueType type) {
    if (value.isNull()) {
      return null;
    } else if (value.isArray()) {
      ValueType element = type.element().orElse(ValueType.TEXT);
      return ArrayLiterals.write(
          value.valueStream().map(each -> Optional.ofNullable(text(each, element))).toList());
    } else if (value.isBoolean()) {
      return value.asBoolean() ? "t" : "f";
    } else if (value.isBigDecimal()) {
      return type == ValueType.DOUBLE
          ? DoubleText.POSTGRESQL.of(value.decimalValue())
          : value.decimalValue().toPlainString();
    }
    return type == ValueType.INSTANT ? timestamp(value.asText()) : value.asText();
  }
}
