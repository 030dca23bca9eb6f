package org.muster.sql.functions;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Call.Operator;
import org.muster.core.schema.IntervalText;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.ZoneOffsets;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Conversions;

/**
 * Converts between UTC and the local time of a named zone.
 *
 * <p>Sites may have different time zone databases, so a plan never names a zone. The planner looks
 * the zone up, and writes its offsets into the plan as a CASE over the times at which they change.
 * To keep the plan small, that covers only the years around the question's own time.
 */
final class TimeZone {
  private static final int YEARS_BACK = 10;
  private static final int YEARS_AHEAD = 1;
  private static final long YEAR = 366 * IntervalText.DAY;

  private final ZoneRules rules;
  private final boolean toLocal;

  private TimeZone(ZoneRules rules, boolean toLocal) {
    this.rules = rules;
    this.toLocal = toLocal;
  }

  /** AT TIME ZONE converts a timestamptz to the zone's local time, and a timestamp from it. */
  static Term convert(Arguments call) {
    Term time = call.timestamp(1);
    boolean toLocal = time.type().equals(SqlType.TIMESTAMPTZ);
    boolean isUtc = call.constantText(0, "UTC").matches("(?i)(Etc/)?(UTC|GMT)");
    if (time.type().equals(SqlType.FROM_NOW)) {
      if (isUtc) {
        return time;
      }
      throw new Rejection(
          "say which way to convert: x::timestamptz AT TIME ZONE gives the local time,"
              + " and x::timestamp AT TIME ZONE gives UTC");
    }
    return Conversions.cast(
        isUtc ? time : shifted(call, Folding.fold(time), toLocal),
        toLocal ? SqlType.LOCAL_TIMESTAMP : SqlType.TIMESTAMPTZ);
  }

  private static Term shifted(Arguments call, Term time, boolean toLocal) {
    TimeZone zone = new TimeZone(rulesOf(call.constantText(0, "UTC")), toLocal);
    long centre =
        time instanceof Constant constant && !constant.isNull()
            ? constant.asLong()
            : call.now().asLong();
    // Before 1970, the databases of Java and of PostgreSQL differ by design.
    long from = Math.max(0, centre - YEARS_BACK * YEAR);
    long to = centre + YEARS_AHEAD * YEAR;
    Term outside =
        Terms.or(
            Terms.test(Operator.LESS, time, new Constant(SqlType.TIMESTAMP, from)),
            Terms.test(Operator.GREATER, time, new Constant(SqlType.TIMESTAMP, to)));
    return Arithmetic.add(
        time,
        ZoneOffsets.of(outside, zone.shift(time, from - IntervalText.DAY, to + IntervalText.DAY)));
  }

  /** Abbreviations and offsets are left out, because PostgreSQL reads them by rules of its own. */
  private static ZoneRules rulesOf(String name) {
    return ZoneId.getAvailableZoneIds().stream()
        .filter(id -> id.equalsIgnoreCase(name) && id.contains("/") && !id.startsWith("SystemV"))
        .findAny()
        .map(id -> ZoneId.of(id).getRules())
        .orElseThrow(
            () ->
                new Rejection(
                    "this time zone is not known; write 'UTC', or a name such as 'Europe/Berlin'"));
  }

  /**
   * What to add to a time in this range. A local time that was skipped takes the offset from before
   * the change, and one that happened twice takes the offset from after it, as in PostgreSQL.
   */
  private Term shift(Term time, long from, long to) {
    List<Term> branches = new ArrayList<>();
    Instant first = Instant.EPOCH.plus(from, ChronoUnit.MICROS);
    ZoneOffsetTransition change =
        rules.previousTransition(Instant.EPOCH.plus(to, ChronoUnit.MICROS));
    while (change != null && change.getInstant().isAfter(first)) {
      long start =
          change.toEpochSecond() + (toLocal ? 0 : change.getOffsetAfter().getTotalSeconds());
      branches.add(
          Terms.test(
              Operator.GREATER_OR_EQUAL,
              time,
              new Constant(SqlType.TIMESTAMP, start * IntervalText.SECOND)));
      branches.add(shift(change.getOffsetAfter()));
      change = rules.previousTransition(change.getInstant());
    }
    branches.add(shift(rules.getOffset(first)));
    return branches.size() == 1
        ? branches.getFirst()
        : Apply.of(Operator.CASE, SqlType.DAYLESS, branches);
  }

  private Constant shift(ZoneOffset offset) {
    return new Constant(
        SqlType.DAYLESS, (toLocal ? 1 : -1) * IntervalText.SECOND * offset.getTotalSeconds());
  }
}
