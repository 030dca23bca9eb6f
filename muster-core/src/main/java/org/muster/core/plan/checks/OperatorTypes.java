package org.muster.core.plan.checks;

import static com.google.common.collect.Sets.immutableEnumSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Call;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type.Kind;
import org.muster.core.plan.WindowCall;

/**
 * The types that each operator, aggregate and window function takes and gives. The engine converts
 * freely between kinds of number, so most signatures accept any of them where a number is wanted.
 */
final class OperatorTypes {
  private static final ImmutableSet<Kind> ANY = immutableEnumSet(EnumSet.allOf(Kind.class));
  private static final ImmutableSet<Kind> BOOLEAN = immutableEnumSet(Kind.BOOLEAN);
  private static final ImmutableSet<Kind> TEXT = immutableEnumSet(Kind.TEXT);
  private static final ImmutableSet<Kind> INTERVAL = immutableEnumSet(Kind.INTERVAL);
  private static final ImmutableSet<Kind> CIDR = immutableEnumSet(Kind.CIDR);
  private static final ImmutableSet<Kind> INSTANT = immutableEnumSet(Kind.TIMESTAMP, Kind.DATE);
  static final ImmutableSet<Kind> ADDRESS = immutableEnumSet(Kind.INET, Kind.CIDR);
  static final ImmutableSet<Kind> WHOLE = immutableEnumSet(Kind.INTEGER, Kind.BIGINT, Kind.HUGEINT);
  static final ImmutableSet<Kind> NUMBER =
      immutableEnumSet(Kind.INTEGER, Kind.BIGINT, Kind.HUGEINT, Kind.DECIMAL, Kind.DOUBLE);
  private static final Set<Kind> NUMBER_OR_DIGITS = Sets.union(NUMBER, TEXT);

  private final Kind result;
  private final List<Kind> arguments;

  OperatorTypes(Kind result, List<Kind> arguments) {
    this.result = result;
    this.arguments = arguments;
  }

  /** Whether values of these kinds can be compared, or can share a column. */
  static boolean alike(Kind one, Kind other) {
    return one == other || (NUMBER.contains(one) && NUMBER.contains(other));
  }

  boolean suit(Call.Operator operator) {
    return switch (operator) {
      case AND, OR -> result == Kind.BOOLEAN && allAre(Kind.BOOLEAN);
      case NOT -> are(BOOLEAN, BOOLEAN);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IS_NOT_DISTINCT_FROM ->
          are(BOOLEAN, ANY, ANY) && allAre(arguments.getFirst());
      case IS_NULL -> are(BOOLEAN, ANY);
      case IN -> result == Kind.BOOLEAN && arguments.size() > 1 && allAre(arguments.getFirst());
      case CASE -> suitCase();
      case COALESCE -> allAre(result);
      case CAST -> suitCast();
      case ADD -> isArithmetic() || are(INSTANT, INSTANT, INTERVAL);
      case SUBTRACT ->
          isArithmetic() || are(INSTANT, INSTANT, INTERVAL) || are(INTERVAL, INSTANT, INSTANT);
      case MULTIPLY -> are(NUMBER, NUMBER, NUMBER) || are(INTERVAL, INTERVAL, WHOLE);
      case DIVIDE, MODULO, POWER -> are(NUMBER, NUMBER, NUMBER);
      case NEGATE, ABS -> are(NUMBER, NUMBER) || are(INTERVAL, INTERVAL);
      case SUBNET -> are(CIDR, ADDRESS, WHOLE, WHOLE);
      case IP_IN -> are(BOOLEAN, ADDRESS, CIDR);
      case TIME_BUCKET -> are(INSTANT, INTERVAL, INSTANT);
      case FAMILY, MASKLEN -> are(WHOLE, ADDRESS);
      case HOST -> are(TEXT, ADDRESS);
      case SITE_NAME -> are(TEXT);
      case UNMASKED -> false;
      case BUCKET -> result == Kind.INTEGER && areKeyAfter(Kind.INTEGER);
      case IN_BUCKETS -> result == Kind.BOOLEAN && areKeyAfter(Kind.INTEGER, Kind.TEXT);
      case FAIL_IF -> are(BOOLEAN, BOOLEAN, TEXT);
      case SUM_DIGITS, PRODUCT_DIGITS, QUOTIENT_DIGITS, LOG_DIGITS, POWER_DIGITS ->
          are(TEXT, NUMBER_OR_DIGITS, NUMBER_OR_DIGITS);
      case SQRT_DIGITS, LN_DIGITS, EXP_DIGITS, ROOT_OF_VARIANCE_DIGITS ->
          are(TEXT, NUMBER_OR_DIGITS);
      case DOUBLE_DIGITS -> are(TEXT, NUMBER);
      case INTERVAL_TEXT -> are(TEXT, INTERVAL, WHOLE);
      case VARIANCE_DIGITS, DEVIATION_DIGITS ->
          result == Kind.TEXT && arguments.size() == 7 && allAre(Kind.HUGEINT);
      case SIGNIFICANT_DIGITS,
          ROUND,
          ROUND_TO_EVEN,
          TRUNC,
          FLOOR,
          CEIL,
          SQRT,
          CBRT,
          EXP,
          LN,
          LOG10 ->
          are(NUMBER, NUMBER);
      case BIT_AND, BIT_OR, SHIFT_LEFT, SHIFT_RIGHT -> are(WHOLE, WHOLE, WHOLE);
      case CONCAT -> result == Kind.TEXT && allAre(Kind.TEXT);
      case LENGTH, CODE_POINT, BYTE_LENGTH -> are(WHOLE, TEXT);
      case SUBSTRING, LEFT, RIGHT, REPEAT -> are(TEXT, TEXT, WHOLE);
      case POSITION -> are(WHOLE, TEXT, TEXT);
      case REPLACE, TRANSLATE, REGEX_REPLACE, REGEX_REPLACE_ALL -> are(TEXT, TEXT, TEXT, TEXT);
      case REVERSE, MD5, CAPITALISE -> are(TEXT, TEXT);
      case TRIM_LEFT, TRIM_RIGHT -> are(TEXT, TEXT, TEXT);
      case PAD_LEFT, PAD_RIGHT -> are(TEXT, TEXT, WHOLE, TEXT);
      case SPLIT_PART, REGEX_EXTRACT -> are(TEXT, TEXT, TEXT, WHOLE);
      case TO_HEX, CHARACTER -> are(TEXT, WHOLE);
      case LIKE -> are(BOOLEAN, TEXT, TEXT, TEXT);
      case REGEX_MATCH -> are(BOOLEAN, TEXT, TEXT);
      case DATE_TRUNC -> are(INSTANT, TEXT, INSTANT);
      case DATE_PART -> are(NUMBER, TEXT, INSTANT);
      case FORMAT_TIME -> are(TEXT, INSTANT, TEXT);
      case FORMAT_NUMBER -> are(TEXT, NUMBER, TEXT);
      case ADDRESS_ADD -> are(TEXT, TEXT, WHOLE);
      case ADDRESS_DIFFERENCE -> are(WHOLE, TEXT, TEXT);
      case ADDRESS_AND, ADDRESS_OR -> are(TEXT, TEXT, TEXT);
      case ADDRESS_NOT -> are(TEXT, TEXT);
      case ADD_MONTHS -> are(INSTANT, INSTANT, WHOLE);
      case UNRECOGNIZED -> false;
    };
  }

  boolean suit(Measure.Function function) {
    return switch (function) {
      case COUNT -> WHOLE.contains(result);
      case SUM -> are(NUMBER, NUMBER) || are(INTERVAL, INTERVAL);
      case MIN, MAX -> are(ANY, ANY) && allAre(result);
      case BOOL_AND, BOOL_OR -> are(BOOLEAN, BOOLEAN);
      case BIT_AND, BIT_OR -> are(WHOLE, WHOLE);
      case STRING_AGG -> are(TEXT, TEXT);
      case COVARIANCE -> are(NUMBER, NUMBER, NUMBER);
      case UNRECOGNIZED -> false;
    };
  }

  /** A measure's own arguments are columns, and are checked with the measure. */
  boolean suit(WindowCall.Function function) {
    return switch (function) {
      case MEASURE -> are(ANY);
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> are(NUMBER);
      case NTILE -> are(WHOLE, WHOLE);
      case FIRST_VALUE, LAST_VALUE -> are(ANY, like(result));
      case NTH_VALUE -> are(ANY, like(result), WHOLE);
      case LAG, LEAD ->
          are(ANY, like(result))
              || are(ANY, like(result), WHOLE)
              || are(ANY, like(result), WHOLE, like(result));
      case UNRECOGNIZED -> false;
    };
  }

  private boolean isArithmetic() {
    return are(NUMBER, NUMBER, NUMBER) || are(INTERVAL, INTERVAL, INTERVAL);
  }

  /** Equal fractions can be written in different ways, so they cannot be part of a hashed key. */
  private boolean areKeyAfter(Kind... first) {
    return arguments.size() > first.length
        && arguments.subList(0, first.length).equals(List.of(first))
        && !arguments.contains(Kind.DECIMAL)
        && !arguments.contains(Kind.DOUBLE);
  }

  private boolean suitCase() {
    int last = arguments.size() - 1;
    boolean suits = last >= 2 && last % 2 == 0;
    for (int place = 0; place <= last; place++) {
      boolean isCondition = place % 2 == 0 && place < last;
      suits &= alike(arguments.get(place), isCondition ? Kind.BOOLEAN : result);
    }
    return suits;
  }

  /** An address converts only to an address or to text, and only from them. */
  private boolean suitCast() {
    return are(TEXT, ANY)
        || are(ANY, TEXT)
        || (are(ANY, ANY) && ADDRESS.contains(result) == ADDRESS.contains(arguments.getFirst()));
  }

  @SafeVarargs
  private boolean are(Set<Kind> gives, Set<Kind>... takes) {
    boolean suits = gives.contains(result) && arguments.size() == takes.length;
    for (int place = 0; suits && place < takes.length; place++) {
      suits = takes[place].contains(arguments.get(place));
    }
    return suits;
  }

  /** Whether there is an argument, and each is of this kind or one like it. */
  private boolean allAre(Kind kind) {
    return !arguments.isEmpty() && like(kind).containsAll(arguments);
  }

  private static Set<Kind> like(Kind kind) {
    return NUMBER.contains(kind) ? NUMBER : EnumSet.of(kind);
  }
}
