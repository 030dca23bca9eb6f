package org.muster.sql.explain;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.core.schema.IpAddress;

/** A column as text, with the stored columns that its values are computed from. */
record DescribedColumn(String text, Set<String> sources) {
  private static final int MAX_TEXT = 300;
  private static final int MAX_ARGUMENTS = 8;

  private static final Map<Operator, String> INFIX =
      ImmutableMap.<Operator, String>builder()
          .put(Operator.AND, " AND ")
          .put(Operator.OR, " OR ")
          .put(Operator.EQUAL, " = ")
          .put(Operator.NOT_EQUAL, " <> ")
          .put(Operator.LESS, " < ")
          .put(Operator.LESS_OR_EQUAL, " <= ")
          .put(Operator.GREATER, " > ")
          .put(Operator.GREATER_OR_EQUAL, " >= ")
          .put(Operator.IS_NOT_DISTINCT_FROM, " IS NOT DISTINCT FROM ")
          .put(Operator.ADD, " + ")
          .put(Operator.SUBTRACT, " - ")
          .put(Operator.MULTIPLY, " * ")
          .put(Operator.DIVIDE, " / ")
          .put(Operator.MODULO, " % ")
          .put(Operator.CONCAT, " || ")
          .put(Operator.BIT_AND, " & ")
          .put(Operator.BIT_OR, " | ")
          .buildOrThrow();

  DescribedColumn {
    text = Ascii.truncate(text, MAX_TEXT, "...");
  }

  static DescribedColumn from(String text, List<DescribedColumn> parts) {
    Set<String> sources = new TreeSet<>();
    parts.forEach(part -> sources.addAll(part.sources));
    return new DescribedColumn(text, sources);
  }

  static DescribedColumn of(Expression expression, List<DescribedColumn> columns) {
    if (expression.hasColumn()) {
      return columns.get(expression.getColumn());
    }
    if (expression.hasLiteral()) {
      return from(literal(expression.getLiteral(), expression.getType()), List.of());
    }
    Operator operator = expression.getCall().getOperator();
    List<DescribedColumn> arguments =
        expression.getCall().getArgumentsList().stream()
            .map(argument -> of(argument, columns))
            .toList();
    String infix = INFIX.get(operator);
    if (infix != null) {
      return from("(" + join(arguments, infix) + ")", arguments);
    }
    return switch (operator) {
      case IN_BUCKETS -> {
        List<DescribedColumn> key = arguments.subList(2, arguments.size());
        yield from("hinted(" + join(key, ", ") + ")", key);
      }
      case SITE_NAME -> from("site", List.of());
      // These only say how a value is held.
      case CAST, SIGNIFICANT_DIGITS -> arguments.getFirst();
      default -> {
        String more =
            arguments.size() > MAX_ARGUMENTS
                ? ", and " + (arguments.size() - MAX_ARGUMENTS) + " more"
                : "";
        yield from(
            name(operator)
                + "("
                + join(arguments.subList(0, Math.min(arguments.size(), MAX_ARGUMENTS)), ", ")
                + more
                + ")",
            arguments);
      }
    };
  }

  static String join(List<DescribedColumn> columns, String separator) {
    return columns.stream().map(DescribedColumn::text).collect(Collectors.joining(separator));
  }

  static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String literal(Literal literal, Type type) {
    return switch (literal.getValueCase()) {
      case VALUE_NOT_SET -> "NULL";
      case BOOLEAN -> String.valueOf(literal.getBoolean());
      case DIGITS -> literal.getDigits();
      case FLOATING -> String.valueOf(literal.getFloating());
      case TEXT -> "'" + literal.getText().replace("'", "''").replace('\n', ' ') + "'";
      case NETWORK ->
          "'"
              + IpAddress.of(literal.getNetwork().getAddress().toByteArray())
              + (type.getKind() == Type.Kind.CIDR ? "/" + literal.getNetwork().getBits() : "")
              + "'";
      case INTEGER ->
          switch (type.getKind()) {
            case TIMESTAMP ->
                "'" + Instant.EPOCH.plus(literal.getInteger(), ChronoUnit.MICROS) + "'";
            case DATE -> "'" + LocalDate.ofEpochDay(literal.getInteger()) + "'";
            case INTERVAL ->
                "'"
                    + BigDecimal.valueOf(literal.getInteger(), 6)
                        .stripTrailingZeros()
                        .toPlainString()
                    + " seconds'";
            default -> String.valueOf(literal.getInteger());
          };
    };
  }
}
