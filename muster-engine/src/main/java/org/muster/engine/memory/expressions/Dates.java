package org.muster.engine.memory.expressions;

import static org.muster.core.plan.Type.Kind.DATE;
import static org.muster.core.plan.Type.Kind.TEXT;
import static org.muster.core.plan.Type.Kind.TIMESTAMP;

import com.google.common.collect.ImmutableMap;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Fallback;

/** The functions of the calendar. A page seldom has more than one day, which is worked out once. */
final class Dates {
  private static final long DAY = 86_400_000_000L;
  private static final int LONGEST_FORMAT = 100;
  private static final long FIRST_DAY = LocalDate.of(1000, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 1, 1).toEpochDay();

  /** Java's pattern for each of strftime's letters. */
  private static final ImmutableMap<Character, String> PATTERNS =
      ImmutableMap.<Character, String>builder()
          .put('Y', "uuuu")
          .put('m', "MM")
          .put('d', "dd")
          .put('H', "HH")
          .put('I', "hh")
          .put('M', "mm")
          .put('S', "ss")
          .put('g', "SSS")
          .put('f', "SSSSSS")
          .put('a', "EEE")
          .put('b', "MMM")
          .buildOrThrow();

  private Dates() {}

  /** As {@link Kernels#find}. */
  static Optional<Supplier<Kernel>> find(Expression call, List<Type.Kind> kinds) {
    Type.Kind kind = call.getType().getKind();
    String unit = call.getCall().getArguments(0).getLiteral().getText();
    boolean hasUnit = kinds.equals(List.of(TEXT, TIMESTAMP));
    ToLongFunction<LocalDate> function =
        switch (call.getCall().getOperator()) {
          case CAST -> kind == DATE && kinds.getFirst() == TIMESTAMP ? LocalDate::toEpochDay : null;
          case DATE_PART -> hasUnit && Kernels.WHOLE.contains(kind) ? part(unit) : null;
          case DATE_TRUNC -> hasUnit && kind == TIMESTAMP ? start(unit) : null;
          default -> null;
        };
    return function == null ? Optional.empty() : Kernels.strict(true, () -> ofDay(function));
  }

  static boolean isUsual(long day) {
    return day >= FIRST_DAY && day <= LAST_DAY;
  }

  /** Empty if the format is long, or has a letter that is not known here. */
  static Optional<DateTimeFormatter> formatter(String strftime) {
    if (strftime.length() > LONGEST_FORMAT) {
      return Optional.empty();
    }
    DateTimeFormatterBuilder format = new DateTimeFormatterBuilder();
    for (int at = 0; at < strftime.length(); at++) {
      if (strftime.charAt(at) != '%') {
        format.appendLiteral(strftime.charAt(at));
        continue;
      }
      String pattern = ++at < strftime.length() ? PATTERNS.get(strftime.charAt(at)) : null;
      if (pattern == null) {
        return Optional.empty();
      }
      format.appendPattern(pattern);
    }
    return Optional.of(format.toFormatter(Locale.US).withZone(ZoneOffset.UTC));
  }

  static String format(DateTimeFormatter formatter, long micros) {
    Fallback.unless(isUsual(micros / DAY), Fallback.Reason.UNUSUAL_VALUE);
    return formatter.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  private static @Nullable ToLongFunction<LocalDate> part(String unit) {
    return switch (unit) {
      case "day" -> LocalDate::getDayOfMonth;
      case "dow" -> date -> date.getDayOfWeek().getValue() % 7;
      case "isodow" -> date -> date.getDayOfWeek().getValue();
      case "doy" -> LocalDate::getDayOfYear;
      case "week" -> IsoFields.WEEK_OF_WEEK_BASED_YEAR::getFrom;
      case "month" -> LocalDate::getMonthValue;
      case "quarter" -> IsoFields.QUARTER_OF_YEAR::getFrom;
      case "year" -> LocalDate::getYear;
      case "isoyear" -> IsoFields.WEEK_BASED_YEAR::getFrom;
      default -> null;
    };
  }

  private static @Nullable ToLongFunction<LocalDate> start(String unit) {
    return switch (unit) {
      case "month" -> date -> date.withDayOfMonth(1).toEpochDay() * DAY;
      case "quarter" -> date -> date.with(IsoFields.DAY_OF_QUARTER, 1).toEpochDay() * DAY;
      case "year" -> date -> date.withDayOfYear(1).toEpochDay() * DAY;
      default -> null;
    };
  }

  private static Kernel ofDay(ToLongFunction<LocalDate> function) {
    return (arguments, result, size) -> {
      long[] times = Kernel.numbers(arguments.getLast());
      long[] target = result.getFirst().values();
      for (int row = 0; row < size; ) {
        long day = Math.floorDiv(times[row], DAY);
        Fallback.unless(isUsual(day), Fallback.Reason.UNUSUAL_VALUE);
        long value = function.applyAsLong(LocalDate.ofEpochDay(day));
        long midnight = day * DAY;
        while (row < size && times[row] >= midnight && times[row] < midnight + DAY) {
          target[row++] = value;
        }
      }
    };
  }
}
