package org.muster.engine.duckdb;

import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.BOOLEAN;
import static org.duckdb.DuckDBColumnType.INTEGER;
import static org.duckdb.DuckDBColumnType.VARCHAR;
import static org.muster.engine.duckdb.RowFunctions.scalar;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBWritableVector;
import org.muster.engine.duckdb.sql.LongTexts;
import org.muster.engine.rows.QueryException;
import org.muster.engine.text.Regex;
import org.muster.engine.text.Texts;

/**
 * Gives a database the functions that build or search texts. DuckDB's own are never used for this:
 * they cannot be interrupted within 2,048 rows, their results are outside its limit on memory, and
 * some take quadratic time, or exponential time and unbounded stack.
 */
public final class TextFunctions {
  /** A function has a few copies of one row's texts on the heap. */
  private static final int MOST_ARGUMENT_BYTES = 8 << 20;

  private static final int MOST_JOINED_BYTES = 100_000;
  private static final int ROWS_IN_A_VECTOR = 2048;

  private interface TextOfRow {
    String of(Arguments arguments, int row);
  }

  private interface TextAndNumber {
    String apply(String text, long number);
  }

  private interface TwoTextsAndNumber {
    String apply(String text, String other, long number);
  }

  private interface ThreeTexts {
    String apply(String text, String second, String third);
  }

  private interface Charge {
    void apply(TextBudget.Account account, int row, long bytes);
  }

  private final RowFunctions functions;

  private TextFunctions(Connection connection) {
    functions = new RowFunctions(connection, MOST_ARGUMENT_BYTES);
  }

  /** Once for each database. The functions can be called only within an {@link Execution}. */
  public static void register(Connection connection) throws SQLException {
    TextFunctions all = new TextFunctions(connection);
    all.addPlainFunctions();
    all.addPatterns();
    all.addMeters();
  }

  private void addPlainFunctions() throws SQLException {
    ofText("text_copy", text -> text);
    ofText("text_reverse", Texts::reverse);
    ofText("text_capitalise", Texts::capitalise);
    ofTextAndNumber("text_left", Texts::left);
    ofTextAndNumber("text_right", Texts::right);
    ofTextAndNumber("text_from", Texts::from);
    ofTextAndNumber("text_repeat", Texts::repeat);
    ofTwoTexts("text_trim_left", Texts::trimLeft);
    ofTwoTexts("text_trim_right", Texts::trimRight);
    ofTwoTextsAndNumber("text_pad_left", (text, fill, width) -> Texts.padLeft(text, width, fill));
    ofTwoTextsAndNumber("text_pad_right", (text, fill, width) -> Texts.padRight(text, width, fill));
    ofTwoTextsAndNumber("text_split_part", Texts::splitPart);
    ofThreeTexts("text_replace", Texts::replace);
    ofThreeTexts("text_translate", Texts::translate);
    functions.add(
        scalar("text_position", INTEGER, VARCHAR, VARCHAR),
        (in, row, result) -> result.setInt(row, Texts.position(in.text(0, row), in.text(1, row))));
    try (DuckDBLogicalType part = DuckDBLogicalType.of(VARCHAR)) {
      functions.add(
          scalar("text_join", VARCHAR, VARCHAR).withVarArgs(part), TextFunctions::concatenate);
    }
  }

  private void addPatterns() throws SQLException {
    functions.add(
        scalar("text_like", BOOLEAN, VARCHAR, VARCHAR, VARCHAR),
        (in, row, result) ->
            result.setBoolean(
                row, patterns().like(in.text(1, row), in.text(2, row)).matches(in.text(0, row))));
    regexTest("regex_is_found", Regex::isFoundIn);
    regexTest("regex_matches_all", Regex::matchesAllOf);
    ofTwoTextsAndNumber(
        "regex_extract", (text, pattern, group) -> patterns().regex(pattern).extract(text, group));
    ofThreeTexts(
        "regex_replace_first",
        (text, pattern, with) -> patterns().regex(pattern).replace(text, with, false));
    ofThreeTexts(
        "regex_replace_all",
        (text, pattern, with) -> patterns().regex(pattern).replace(text, with, true));
  }

  /** Each takes the length of a text that DuckDB will work on. See {@link LongTexts}. */
  private void addMeters() throws SQLException {
    meter(
        "holds_text",
        (account, row, bytes) -> {
          if (row == 0) {
            account.clear();
          }
          account.add(bytes);
        });
    meter("keeps_text", (account, _, bytes) -> account.keep(bytes));
    meter("spreads_text", (account, _, bytes) -> account.raiseTo(ROWS_IN_A_VECTOR * bytes));
  }

  /** The first argument has a 1 for each later one that counts towards the limit. */
  private static void concatenate(Arguments in, int row, DuckDBWritableVector result) {
    String counted = in.text(0, row);
    StringBuilder joined = new StringBuilder();
    long bytes = 0;
    for (int position = 1; position < in.count(); position++) {
      if (counted.startsWith("1", position - 1)) {
        bytes += VectorMemory.textBytes(in.vector(position), row);
      }
      if (bytes > MOST_JOINED_BYTES) {
        throw new QueryException("computed texts are joined up to 100,000 bytes");
      }
      joined.append(in.text(position, row));
    }
    result.setString(row, joined.toString());
  }

  private void meter(String name, Charge charge) throws SQLException {
    functions.add(
        scalar(name, BIGINT, BIGINT),
        (in, row, result) -> {
          long bytes = in.vector(0).getLong(row);
          charge.apply(Execution.current().textBudget().of(result), row, bytes);
          result.setLong(row, bytes);
        });
  }

  private void regexTest(String name, BiPredicate<Regex, String> test) throws SQLException {
    functions.add(
        scalar(name, BOOLEAN, VARCHAR, VARCHAR),
        (in, row, result) ->
            result.setBoolean(row, test.test(patterns().regex(in.text(1, row)), in.text(0, row))));
  }

  private void ofText(String name, UnaryOperator<String> function) throws SQLException {
    givingText(name, (in, row) -> function.apply(in.text(0, row)), VARCHAR);
  }

  private void ofTextAndNumber(String name, TextAndNumber function) throws SQLException {
    givingText(
        name,
        (in, row) -> function.apply(in.text(0, row), in.vector(1).getLong(row)),
        VARCHAR,
        BIGINT);
  }

  private void ofTwoTexts(String name, BinaryOperator<String> function) throws SQLException {
    givingText(
        name, (in, row) -> function.apply(in.text(0, row), in.text(1, row)), VARCHAR, VARCHAR);
  }

  private void ofTwoTextsAndNumber(String name, TwoTextsAndNumber function) throws SQLException {
    givingText(
        name,
        (in, row) -> function.apply(in.text(0, row), in.text(1, row), in.vector(2).getLong(row)),
        VARCHAR,
        VARCHAR,
        BIGINT);
  }

  private void ofThreeTexts(String name, ThreeTexts function) throws SQLException {
    givingText(
        name,
        (in, row) -> function.apply(in.text(0, row), in.text(1, row), in.text(2, row)),
        VARCHAR,
        VARCHAR,
        VARCHAR);
  }

  private void givingText(String name, TextOfRow function, DuckDBColumnType... parameters)
      throws SQLException {
    functions.add(
        scalar(name, VARCHAR, parameters),
        (in, row, result) -> result.setString(row, function.of(in, row)));
  }

  private static CompiledPatterns patterns() {
    return Execution.current().patterns();
  }
}
