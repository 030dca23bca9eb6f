package org.muster.ingest.lines;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Clock;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.FirewallEvent;
import org.muster.ingest.SenderSettings;

/**
 * The facts that logs leave out, and that the operator or the source supplies.
 *
 * @param clock traditional syslog has no zone and no year. This gives the zone, and a time that no
 *     line is much later than
 * @param defaultAction the operator's verdict for a firewall line whose prefix names none. If it is
 *     null, such a line is reported and not stored
 * @param columns where the columns are in a table that does not have the common schema
 * @param live whether lines are read as they are sent, so that one without a time happened now
 * @param twoWay whether the "out" counters of nfdump are a reply even if they equal the "in" ones
 * @param lastMillis the time of the line before the first that is read; 0 if it is not known
 * @param importedTimes gives each local time of a finished file its instant; null for other logs
 * @param wrapperTime dates a shipped line that has no time, while that is parsed. If it gives
 *     nothing, the line is held
 */
public record LineOptions(
    Clock clock,
    @Nullable String defaultAction,
    ColumnMapping columns,
    boolean live,
    boolean twoWay,
    long lastMillis,
    @Nullable ImportedTimes importedTimes,
    @Nullable Supplier<OptionalLong> wrapperTime,
    SenderSettings senders) {
  public LineOptions {
    checkArgument(
        defaultAction == null || FirewallEvent.ACTIONS.contains(defaultAction),
        "The default action must be one of %s.",
        FirewallEvent.ACTIONS);
  }

  public LineOptions(Clock clock, @Nullable String defaultAction) {
    this(
        clock, defaultAction, ColumnMapping.NONE, false, false, 0, null, null, SenderSettings.NONE);
  }

  public LineOptions withColumns(ColumnMapping mapping) {
    return new LineOptions(
        clock,
        defaultAction,
        mapping,
        live,
        twoWay,
        lastMillis,
        importedTimes,
        wrapperTime,
        senders);
  }

  public LineOptions withSenders(SenderSettings stated) {
    return new LineOptions(
        clock,
        defaultAction,
        columns,
        live,
        twoWay,
        lastMillis,
        importedTimes,
        wrapperTime,
        stated);
  }

  public LineOptions asLive() {
    return new LineOptions(
        clock,
        defaultAction,
        columns,
        true,
        twoWay,
        lastMillis,
        importedTimes,
        wrapperTime,
        senders);
  }

  public LineOptions withTwoWay(boolean both) {
    return new LineOptions(
        clock, defaultAction, columns, live, both, lastMillis, importedTimes, wrapperTime, senders);
  }

  public LineOptions after(long millis) {
    return new LineOptions(
        clock, defaultAction, columns, live, twoWay, millis, importedTimes, wrapperTime, senders);
  }

  public LineOptions datedBy(Supplier<OptionalLong> wrapper) {
    return new LineOptions(
        clock, defaultAction, columns, live, twoWay, lastMillis, importedTimes, wrapper, senders);
  }

  LineOptions placedBy(ImportedTimes times) {
    return new LineOptions(
        clock, defaultAction, columns, live, twoWay, lastMillis, times, wrapperTime, senders);
  }
}
