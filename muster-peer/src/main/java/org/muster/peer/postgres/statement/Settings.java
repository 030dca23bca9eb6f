package org.muster.peer.postgres.statement;

import static java.util.Comparator.comparing;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Audience;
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
          "server_version",
          "15.0 (Muster)",
          "server_version_num",
          "150000",
          "server_encoding",
          "UTF8",
          "client_encoding",
          "UTF8",
          "DateStyle",
          "ISO, MDY",
          "IntervalStyle",
          "postgres",
          "TimeZone",
          "UTC",
          "integer_datetimes",
          "on",
          "in_hot_standby",
          "off",
          "standard_conforming_strings",
          "on");

  private static final String MIN_COVERAGE = "muster.min_coverage";
  private static final String REQUIRE_SITES = "muster.require_sites";
  private static final String MAX_LAG = "muster.max_lag";
  private static final String AS_OF = "muster.as_of";
  private static final String UNTIL_AS_OF = "muster.until_as_of";
  private static final String CHECK_ALL = "muster.check_all";
  private static final String LOCAL = "muster.local";
  private static final String SITES = "muster.sites";
  private static final String KINDS = "muster.kinds";
  private static final String REGIONS = "muster.regions";
  private static final String TIMEOUT = "statement_timeout";
  private static final ImmutableSet<String> OF_AUDIENCE = ImmutableSet.of(SITES, KINDS, REGIONS);

  private static final ImmutableSet<String> OF_A_FETCH =
      ImmutableSet.of(MIN_COVERAGE, REQUIRE_SITES, MAX_LAG, CHECK_ALL);

  /** Stands for the default minimum, which unlike one that was set does not hold for a fetch. */
  private static final String UNSET = "\0";

  private static final ImmutableMap<String, String> DEFAULTS =
      ImmutableMap.<String, String>builder()
          .put(MIN_COVERAGE, UNSET)
          .put(REQUIRE_SITES, "")
          .put(MAX_LAG, "")
          .put(AS_OF, "")
          .put(UNTIL_AS_OF, "off")
          .put(CHECK_ALL, "off")
          .put(LOCAL, "off")
          .put(SITES, "")
          .put(KINDS, "")
          .put(REGIONS, "")
          .put(TIMEOUT, Questions.DEFAULT_DEADLINE_MILLIS / 1000 + "s")
          .put("search_path", "public")
          .put("application_name", "")
          .put("transaction_isolation", "read committed")
          .put("transaction_read_only", "on")
          .put("max_identifier_length", "63")
          .buildOrThrow();

  private static final int MOST_SETTINGS = 100;
  private static final int MOST_CHARACTERS = 1 << 18;
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) *([a-z]*)");
  private static final ImmutableMap<String, Long> UNIT_MILLIS =
      ImmutableMap.of(
          "", 1L, "ms", 1L, "s", 1_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  /** The settings at one moment, to which a rollback can return. */
  record Saved(ImmutableMap<String, String> session, ImmutableMap<String, String> inForce) {}

  private final Map<String, String> atStart = new TreeMap<>(DEFAULTS);

  /** What will be in force once the transaction has ended. */
  private Map<String, String> session = new TreeMap<>(DEFAULTS);

  /** The session's settings, with what SET LOCAL has changed. */
  private Map<String, String> inForce = new TreeMap<>(DEFAULTS);

  private final Set<String> doubtfulInSession = new TreeSet<>();
  private Set<String> doubtfulInForce = new TreeSet<>();

  /** Terms whose SET LOCAL has failed or been rolled back. Another SET LOCAL settles them too. */
  private final Set<String> lostLocally = new TreeSet<>();

  /** It includes the values that this transaction has replaced, since savepoints keep them. */
  private long charactersHeld;

  /** Applies a setting that the client gave when it connected. RESET goes back to this value. */
  public void setAtStart(String name, String value) throws SqlError {
    set(name, value, false);
    atStart.putAll(session);
  }

  void set(String name, String value, boolean forTransaction) throws SqlError {
    String key = knownKey(name);
    checkValue(key, value);
    if (fixed(name).isPresent()) {
      return;
    }
    long characters = charactersHeld + key.length() + value.length();
    if (characters > MOST_CHARACTERS
        || (inForce.size() >= MOST_SETTINGS && !inForce.containsKey(key))) {
      throw new SqlError(State.OVER_LIMIT, "This connection has too many settings.");
    }
    charactersHeld = characters;
    assign(key, value, forTransaction);
  }

  void reset(String name, boolean forTransaction) throws SqlError {
    String key = knownKey(name);
    assign(key, atStart.get(key), forTransaction);
  }

  private void assign(String key, @Nullable String value, boolean forTransaction) {
    inForce.compute(key, (_, _) -> value);
    doubtfulInForce.remove(key);
    lostLocally.remove(key);
    if (!forTransaction) {
      session.compute(key, (_, _) -> value);
      doubtfulInSession.remove(key);
    }
  }

  void resetAll() {
    session = new TreeMap<>(atStart);
    inForce = new TreeMap<>(atStart);
    doubtfulInSession.clear();
    doubtfulInForce.clear();
    lostLocally.clear();
  }

  /** The same as a pool does it, of which the program that has set the terms may not know. */
  void resetAllUnasked() {
    Saved before = save();
    session = new TreeMap<>(atStart);
    inForce = new TreeMap<>(atStart);
    doubtChangesSince(before);
  }

  /** Notes that the client may believe in a value of the term that is not in force. */
  void doubt(String term, boolean forTransaction) {
    if (forTransaction) {
      lostLocally.add(term);
    } else {
      doubtfulInSession.add(term);
      doubtfulInForce.add(term);
    }
  }

  /** Notes that the client may not know that what SET LOCAL has changed is about to end. */
  void doubtLocalTerms() {
    lostLocally.addAll(changedTerms(session, inForce));
    // A rollback to a savepoint may have ended it already.
    lostLocally.addAll(Sets.difference(doubtfulInForce, doubtfulInSession));
  }

  void endTransaction() {
    inForce = new TreeMap<>(session);
    doubtfulInForce = new TreeSet<>(doubtfulInSession);
    charactersHeld =
        session.entrySet().stream()
            .mapToLong(setting -> setting.getKey().length() + setting.getValue().length())
            .sum();
  }

  Saved save() {
    return new Saved(ImmutableMap.copyOf(session), ImmutableMap.copyOf(inForce));
  }

  /** Undoes what was set since. */
  void rollBackTo(Saved saved) {
    doubtChangesSince(saved);
    session = new TreeMap<>(saved.session());
    inForce = new TreeMap<>(saved.inForce());
  }

  /**
   * Notes that the client may believe in either value of each term that has changed. Drivers and
   * pools begin and end transactions unasked, so nobody can tell which of the two it expects.
   */
  void doubtChangesSince(Saved saved) {
    doubtfulInSession.addAll(changedTerms(saved.session(), session));
    doubtfulInForce.addAll(changedTerms(saved.inForce(), inForce));
  }

  private static Set<String> changedTerms(Map<String, String> before, Map<String, String> after) {
    return Sets.filter(
        Maps.difference(before, after).entriesDiffering().keySet(), Settings::isTerm);
  }

  /** Throws unless the client knows the value of each term that matters. */
  void checkCertain(Predicate<String> matters) throws SqlError {
    Set<String> doubtful = Sets.filter(Sets.union(doubtfulInForce, lostLocally), matters::test);
    if (!doubtful.isEmpty()) {
      throw new SqlError(
              State.SETTING_IN_DOUBT,
              "A change of %s has failed or been undone, so it is not clear which value you mean."
                  .formatted(String.join(", ", doubtful)))
          .withHint("SET or RESET it again. A value that is given when connecting is never lost.");
    }
  }

  /** Whether the setting is one of the terms on which questions are asked. */
  static boolean isTerm(String name) {
    return key(name).startsWith("muster.");
  }

  /**
   * The term that a name in lower case stands for, though it may be misspelt or lack its prefix.
   */
  static Optional<String> termMeantBy(String name) {
    String whole = isTerm(name) ? name : "muster." + name;
    return DEFAULTS.containsKey(whole)
            || OF_AUDIENCE.contains(whole + "s")
            || SettingNames.resemblesATerm(name)
        ? DEFAULTS.keySet().stream()
            .filter(Settings::isTerm)
            .min(comparing(term -> LevenshteinDistance.getDefaultInstance().apply(term, whole)))
        : Optional.empty();
  }

  String show(String name) throws SqlError {
    return fixed(name)
        .or(() -> Optional.ofNullable(inForce.get(key(name))).map(Settings::shown))
        .or(() -> Optional.ofNullable(SettingNames.WHEN_UNSET.get(key(name))))
        .orElseThrow(() -> unknown(name));
  }

  /** Returns the settings that can be set. */
  Map<String, String> all() {
    return ImmutableMap.copyOf(Maps.transformValues(inForce, Settings::shown));
  }

  private static String shown(String value) {
    return value.equals(UNSET) ? Double.toString(Questions.DEFAULT_MIN_COVERAGE) : value;
  }

  /** What the client has demanded of any answer's sites, so of a stored one's too. */
  Terms termsOfAFetch() throws SqlError {
    checkCertain(OF_A_FETCH::contains);
    Terms.Builder terms = demands();
    return (UNSET.equals(inForce.get(MIN_COVERAGE)) ? terms.clearMinCoverage() : terms).build();
  }

  private Terms.Builder demands() throws SqlError {
    Terms.Builder terms =
        Terms.newBuilder()
            .setMinCoverage(share(show(MIN_COVERAGE)))
            .setAllChecked(isOn(show(CHECK_ALL)))
            .addAllRequireSites(sites(show(REQUIRE_SITES)));
    return show(MAX_LAG).isEmpty() ? terms : terms.setMaxLagMillis(millis(show(MAX_LAG)));
  }

  Terms terms() throws SqlError {
    // To PostgreSQL zero means no limit, but a question needs a deadline.
    long timeout = millis(show(TIMEOUT));
    Terms.Builder terms =
        demands()
            .setDeadlineMillis(
                timeout == 0
                    ? Questions.DEFAULT_DEADLINE_MILLIS
                    : Math.min(timeout, Questions.MAX_DEADLINE_MILLIS));
    return isLocal()
        ? terms.build()
        : Audience.of(sites(show(SITES)), sites(show(KINDS)), sites(show(REGIONS)))
            .address(terms.build());
  }

  boolean isLocal() throws SqlError {
    return isOn(show(LOCAL));
  }

  boolean isUntilAsOf() throws SqlError {
    return isOn(show(UNTIL_AS_OF));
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

  private static String knownKey(String name) throws SqlError {
    String key = key(name);
    if (!DEFAULTS.containsKey(key) && fixed(name).isEmpty() && !SettingNames.canBeIgnored(key)) {
      throw unknown(name);
    }
    return key;
  }

  private static void checkValue(String key, String value) throws SqlError {
    try {
      if (key.equals(MIN_COVERAGE)) {
        share(value);
      } else if (key.equals(LOCAL) || key.equals(UNTIL_AS_OF) || key.equals(CHECK_ALL)) {
        isOn(value);
      } else if (key.equals(TIMEOUT) || (key.equals(MAX_LAG) && !value.isEmpty())) {
        millis(value);
      } else if (key.equals(AS_OF) && !value.isEmpty()) {
        Timestamps.parse(value);
      } else if (OF_AUDIENCE.contains(key) && !value.isEmpty() && sites(value).isEmpty()) {
        // Commas alone, as from empty variables, must not send questions to every site.
        throw new SqlError(State.INVALID_VALUE, key + " lists nothing.")
            .withHint("RESET it to ask every site.");
      }
    } catch (IllegalArgumentException malformed) {
      throw new SqlError(State.INVALID_VALUE, "%s cannot be '%s'.".formatted(key, value))
          .withHint(
              "A coverage is like 0.9, a switch is on or off, a duration like '5s', a time like '2027-01-04T13:00:00Z'.");
    }
  }

  private static ImmutableSet<String> sites(String names) {
    return ImmutableSet.copyOf(Splitter.on(',').trimResults().omitEmptyStrings().split(names));
  }

  static boolean isOn(String text) {
    return switch (key(text)) {
      case "on", "true", "t", "yes", "y", "1" -> true;
      case "off", "false", "f", "no", "n", "0" -> false;
      default -> throw new IllegalArgumentException(text);
    };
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
