package org.muster.peer.postgres.statement;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.export.SpreadsheetCsv;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;

/**
 * A {@code COPY ... TO STDOUT}: its query, and the way in which it writes rows as text or CSV. Text
 * is exact, and CSV is safe to open in a spreadsheet.
 */
public final class CopyOut {
  private static final ImmutableSet<String> FILLERS = ImmutableSet.of("with", "(", ",", ")");
  private static final ImmutableMap<String, Boolean> TRUTHS =
      ImmutableMap.of(
          "true", true, "on", true, "1", true, "false", false, "off", false, "0", false);
  private static final ImmutableSet<String> VALUED =
      ImmutableSet.of("format", "delimiter", "null", "quote");
  private static final ImmutableSet<ValueType> NUMBERS =
      Sets.immutableEnumSet(
          ValueType.SMALLINT,
          ValueType.INTEGER,
          ValueType.BIGINT,
          ValueType.REAL,
          ValueType.DOUBLE,
          ValueType.NUMERIC);

  private final SqlText query;
  private final boolean isCsv;
  private final boolean isBinary;
  private final boolean hasHeader;
  private final String delimiter;
  private final String quote;
  private final String absent;
  private final CharMatcher needsQuotes;
  private final Escaper textEscaper;

  public CopyOut(SqlText statement) throws SqlError {
    int target = statement.find("to", "stdout");
    if (target < 2 || statement.has(target - 2, "(", ")")) {
      throw new SqlError(State.UNSUPPORTED, "Only COPY ... TO STDOUT works here.")
          .withHint("In psql, write \\copy (SELECT ...) TO 'file' CSV HEADER");
    }
    query = queryOf(statement, target);
    Map<String, String> options = optionsOf(statement, target + 2);
    String format = options.getOrDefault("format", "text").toLowerCase(Locale.ROOT);
    isCsv = format.equals("csv");
    isBinary = format.equals("binary");
    if (!isCsv && !isBinary && !format.equals("text")) {
      throw new SqlError(State.UNSUPPORTED, "COPY's format must be text, csv or binary.");
    } else if (isBinary && options.size() > 1) {
      throw new SqlError(State.INVALID_VALUE, "A binary COPY takes no other option.");
    }
    hasHeader = TRUTHS.getOrDefault(options.get("header"), false);
    delimiter = options.getOrDefault("delimiter", isCsv ? "," : "\t").replace("\\t", "\t");
    quote = options.getOrDefault("quote", "\"");
    absent = options.getOrDefault("null", isCsv ? "" : "\\N");
    if (!(delimiter + quote).matches("[\\p{Punct}\t &&[^\\\\.]]{2}")
        || quote.length() != 1
        || delimiter.equals(quote)) {
      throw new SqlError(
          State.INVALID_VALUE,
          "COPY's delimiter and quote must be two different marks, of one character each.");
    }
    needsQuotes = CharMatcher.anyOf(delimiter + quote + "\r\n");
    textEscaper =
        Escapers.builder()
            .addEscape(delimiter.charAt(0), "\\" + delimiter)
            .addEscape('\\', "\\\\")
            .addEscape('\n', "\\n")
            .addEscape('\r', "\\r")
            .addEscape('\t', "\\t")
            .build();
  }

  public static boolean covers(SqlText statement) {
    return statement.has(0, "copy");
  }

  public SqlText query() {
    return query;
  }

  public boolean isBinary() {
    return isBinary;
  }

  /** The line of column names, if one is wanted. */
  public Optional<String> header(List<ResultColumn> fields) {
    return hasHeader
        ? Optional.of(joined(fields.stream().map(field -> written(field.name(), true))))
        : Optional.empty();
  }

  public String line(List<ResultColumn> fields, List<@Nullable String> values) {
    return joined(
        IntStream.range(0, values.size())
            .mapToObj(at -> written(values.get(at), !NUMBERS.contains(fields.get(at).type()))));
  }

  private String joined(Stream<String> cells) {
    return cells.collect(joining(delimiter, "", "\n"));
  }

  private String written(@Nullable String given, boolean isText) {
    if (given == null) {
      return absent;
    } else if (!isCsv) {
      return textEscaper.escape(given);
    }
    String value = isText ? SpreadsheetCsv.withoutFormulas(given) : given;
    // Without quotes, the first would be read back as NULL, and the second as the end of the data.
    return value.equals(absent) || value.equals("\\.") || needsQuotes.matchesAnyOf(value)
        ? quote + value.replace(quote, quote + quote) + quote
        : value;
  }

  private static SqlText queryOf(SqlText statement, int target) {
    int bracket = statement.find("(");
    if (bracket < 0 || bracket > target || !statement.has(target - 1, ")")) {
      return new SqlText("SELECT * FROM " + statement.part(1, target).toString().strip());
    }
    SqlText inside = statement.part(bracket + 1, target - 1);
    return bracket == 1
        ? inside
        : new SqlText(
            "SELECT "
                + inside.toString().strip()
                + " FROM "
                + statement.part(1, bracket).toString().strip());
  }

  /** Reads both {@code (FORMAT csv, HEADER true)} and the older {@code CSV HEADER}. */
  private static Map<String, String> optionsOf(SqlText statement, int start) throws SqlError {
    Map<String, String> options = new HashMap<>();
    for (int index = start; index < statement.size(); ) {
      String name = statement.value(index++);
      if (name.equals("csv") || name.equals("binary")) {
        options.put("format", name);
      } else if (name.equals("header")) {
        String value = statement.value(index).toLowerCase(Locale.ROOT);
        options.put(name, TRUTHS.containsKey(value) ? value : "true");
        index += TRUTHS.containsKey(value) ? 1 : 0;
      } else if (VALUED.contains(name)) {
        index += statement.has(index, "as") ? 1 : 0;
        options.put(name, statement.value(index++));
      } else if (!FILLERS.contains(name)) {
        throw new SqlError(State.UNSUPPORTED, "COPY has no option \"" + name + "\" here.")
            .withHint("It has FORMAT, HEADER, DELIMITER, NULL and QUOTE.");
      }
    }
    return options;
  }
}
