package org.muster.lab.reference;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Holds an answer's rows against the reference's: in order, and exactly but for averages. */
public final class RowComparison {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private RowComparison() {}

  /** The first difference, in words, if there is one. */
  public static Optional<String> difference(List<List<?>> expected, List<List<JsonNode>> actual) {
    for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
      List<?> wanted = expected.get(index);
      List<JsonNode> row = actual.get(index);
      if (row.size() != wanted.size()
          || !IntStream.range(0, row.size()).allMatch(at -> same(wanted.get(at), row.get(at)))) {
        return Optional.of("row %d is %s, not %s".formatted(index + 1, row, wanted));
      }
    }
    return expected.size() == actual.size()
        ? Optional.empty()
        : Optional.of("it has %d rows, not %d".formatted(actual.size(), expected.size()));
  }

  private static boolean same(@Nullable Object expected, JsonNode actual) {
    return switch (expected) {
      case null -> actual.isNull();
      case Double mean ->
          actual.isNumber()
              && Math.abs(actual.doubleValue() - mean) <= RELATIVE_TOLERANCE * Math.abs(mean);
      case Number whole ->
          actual.isNumber()
              && actual.decimalValue().compareTo(new BigDecimal(whole.toString())) == 0;
      default -> expected.equals(actual.textValue());
    };
  }
}
