package org.muster.peer.postgres.statement;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.query.Terms;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Questions;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;

/** One connection's settings. Those that Muster has no use for are kept only to be shown. */
public final class Settings {
  /** The settings that are reported to every client, and never change. */
  public static final ImmutableMap<String, String> FIXED =
      ImmutableMap.of(
          "server_version", "15.0 (Muster)",
          "server_version_num", "150000",
          "server_encoding", "UTF8",
          "client_encoding", "UTF8",
          "DateStyle", "ISO, MDY",
          "IntervalStyle", "postgres",
          "TimeZone", "UTC",
          "integer_datetimes", "on",
          "standard_conforming_strings", "on");

  private static final String MIN_COVERAGE = "muster.min_coverage";
  private static final String REQUIRE_SITES = "muster.require_sites";
  private static final String MAX_LAG = "muster.max_lag";
  private static final String AS_OF = "muster.as_of";
  private static final String TIMEOUT = "statement_timeout";

  private static final ImmutableMap<String, String> DEFAULTS =
      ImmutableMap.of(
          MIN_COVERAGE,
          Double.toString(Questions.DEFAULT_MIN_COVERAGE),
          REQUIRE_SITES,
          "",
          MAX_LAG,
          "",
          AS_OF,
          "",
          TIMEOUT,
          Questions.DEFAULT_DEADLINE_MILLIS / 1000 + "s",
          "search_path",
          "public",
          "application_name",
          "",
          "transaction_isolation",
          "read committed",
          "transaction_read_only",
          "on",
          "max_identifier_length",
          "63");

  private static final int MOST_SETTINGS = 100;
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) *([a-z]*)");
  private static final ImmutableMap<String, Long> UNIT_MILLIS =
      ImmutableMap.of(
          "", 1L, "ms", 1L, "s", 1_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private final Map<String, String> atStart = new TreeMap<>(DEFAULTS);
  private final Map<String, String> session = new TreeMap<>();
  private final Map<String, String> transaction = new TreeMap<>();

  /** Applies a setting that the client gave when it connected. RESET goes back to this value. */
  public void setAtStart(String name, String value) throws SqlError {
    put(atStart, name, value);
  }

  void set(String name, String value, boolean forTransaction) throws SqlError {
    put(forTransaction ? transaction : session, name, value);
    if (!forTransaction) {
      transaction.remove(key(name));
    }
  }

  void reset(String name) {
    session.remove(key(name));
    transaction.remove(key(name));
  }

  void resetAll() {
    session.clear();
    transaction.clear();
  }

  void endTransaction() {
    transaction.clear();
  }

  String show(String name) throws SqlError {
    return fixed(name)
        .or(() -> Optional.ofNullable(all().get(key(name))))
        .orElseThrow(() -> unknown(name));
  }

  /** Returns the settings that can be set. */
  Map<String, String> all() {
    Map<String, String> all = new TreeMap<>(atStart);
    all.putAll(session);
    all.putAll(transaction);
    return all;
  }

  Terms terms() throws SqlError {
    // To PostgreSQL zero means no limit, but a question needs a deadline.
    long timeout = millis(show(TIMEOUT));
    Terms.Builder terms =
        Terms.newBuilder()
            .setMinCoverage(share(show(MIN_COVERAGE)))
            .setDeadlineMillis(
                timeout == 0
                    ? Questions.DEFAULT_DEADLINE_MILLIS
                    : Math.min(timeout, Questions.MAX_DEADLINE_MILLIS))
            .addAllRequireSites(
                Splitter.on(',').trimResults().omitEmptyStrings().split(show(REQUIRE_SITES)));
    if (!show(MAX_LAG).isEmpty()) {
      terms.setMaxLagMillis(millis(show(MAX_LAG)));
    }
    return terms.build();
  }

  long asOfMillis() throws SqlError {
    return show(AS_OF).isEmpty() ? System.currentTimeMillis() : Timestamps.parse(show(AS_OF));
  }

  static Optional<String> fixed(String name) {
    return FIXED.entrySet().stream()
        .filter(setting -> setting.getKey().equalsIgnoreCase(name))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private static void put(Map<String, String> layer, String name, String value) throws SqlError {
    String key = key(name);
    // A misspelt min_coverage must not quietly leave the default in force.
    if ((key.startsWith("muster.") && !DEFAULTS.containsKey(key)) || key.equals("min_coverage")) {
      throw unknown(name);
    }
    if (layer.size() >= MOST_SETTINGS && !layer.containsKey(key)) {
      throw new SqlError(State.OVER_LIMIT, "This connection has too many settings.");
    }
    try {
      if (key.equals(MIN_COVERAGE)) {
        share(value);
      } else if (key.equals(TIMEOUT) || (key.equals(MAX_LAG) && !value.isEmpty())) {
        millis(value);
      } else if (key.equals(AS_OF) && !value.isEmpty()) {
        Timestamps.parse(value);
      }
    } catch (IllegalArgumentException malformed) {
      throw new SqlError(State.INVALID_VALUE, "%s cannot be '%s'.".formatted(key, value))
          .withHint(
              "A coverage is like 0.9, a duration like '5s', a time like '2027-01-04T13:00:00Z'.");
    }
    if (fixed(name).isEmpty()) {
      layer.put(key, value);
    }
  }

  private static double share(String text) {
    double share = Double.parseDouble(text);
    if (!(share >= 0 && share <= 1)) {
      throw new IllegalArgumentException(text);
    }
    return share;
  }

  private static long millis(String text) {
    Matcher duration = DURATION.matcher(text.strip());
    Long unit = duration.matches() ? UNIT_MILLIS.get(duration.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException(text);
    }
    return new BigDecimal(duration.group(1)).multiply(BigDecimal.valueOf(unit)).longValue();
  }

  private static String key(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  private static SqlError unknown(String name) {
    return new SqlError(State.UNKNOWN_OBJECT, "There is no setting \"" + name + "\".")
        .withHint("SHOW ALL lists the settings.");
  }
}
