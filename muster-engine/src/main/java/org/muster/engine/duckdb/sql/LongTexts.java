package org.muster.engine.duckdb.sql;

import org.muster.core.plan.Type;

/**
 * Charges a statement for the long texts that DuckDB itself will copy, hash or compare.
 *
 * <p>A constant, a join or a window can give one long text to every row at no cost, since the rows
 * only point to it. The cost comes with the next operator that reads the text for each row, so that
 * operator gets it through one of the meters in {@code TextFunctions}. A meter fails the statement
 * when its {@code TextBudget} is spent.
 */
public final class LongTexts {
  /** A text of at most this length takes about as much room as a few numbers do. */
  public static final int SHORT_BYTES = 64;

  private LongTexts() {}

  /** For an operator that is done with some rows before it takes the next. */
  static Value held(Value value) {
    if (value.kind() != Type.Kind.TEXT) {
      return value;
    }
    // A meter repeats its operand, which would multiply the statement at each step of a chain.
    return value.isPlain()
        ? metered("holds_text", value, bytesOf(value), SHORT_BYTES)
        : new Value(value.type(), "text_copy(" + value.sql() + ")");
  }

  static Select held(Select rows) {
    return rows.with(rows.columns().stream().map(LongTexts::held).toList());
  }

  /** For an operator that may keep so many bytes for each row, where that is over the threshold. */
  static Value kept(Value text, String bytes, long threshold) {
    return metered("keeps_text", text, bytes, threshold);
  }

  /** For an operator that may copy so many bytes into every row of its results. */
  static Value spread(Value text, String bytes) {
    return metered("spreads_text", text, bytes, SHORT_BYTES);
  }

  static String bytesOf(Value text) {
    return "strlen(" + text.sql() + ")";
  }

  private static Value metered(String meter, Value text, String bytes, long threshold) {
    return new Value(
        text.type(),
        "CASE WHEN %2$s > %3$d THEN CASE WHEN %1$s(%2$s) > 0 THEN %4$s END ELSE %4$s END"
            .formatted(meter, bytes, threshold, text.sql()));
  }
}
