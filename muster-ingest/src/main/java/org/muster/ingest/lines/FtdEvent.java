package org.muster.ingest.lines;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/** An FTD's event at the start (430002) or the end (430003) of a connection. */
final class FtdEvent {
  private static final Splitter PAIRS = Splitter.on(", ");

  /** Every field that is read comes before the counters. */
  private static final Pattern LAST_COUNTER = Pattern.compile(" ResponderBytes: \\d{1,20}+,");

  /** A client's own words stand on both sides of these, so neither of two values can be trusted. */
  private static final ImmutableSet<String> COUNTERS =
      ImmutableSet.of(
          "ConnectionDuration",
          "InitiatorPackets",
          "ResponderPackets",
          "InitiatorBytes",
          "ResponderBytes");

  private static final ImmutableSet<String> ALLOWING =
      ImmutableSet.of("Allow", "Trust", "Fastpath", "Monitor");
  private static final Pattern DENYING = Pattern.compile(".*Block.*|Domain Not Found|Sinkhole");

  private final Fields fields;
  private final long writtenMillis;
  private final int protocol;
  private boolean hasCounterTwice;

  FtdEvent(String text, long writtenMillis) {
    Map<String, String> values = new HashMap<>();
    for (String pair : PAIRS.split(text.strip())) {
      int colon = pair.indexOf(": ");
      if (colon > 0) {
        String name = pair.substring(0, colon);
        boolean isAgain = values.putIfAbsent(name, pair.substring(colon + 2)) != null;
        hasCounterTwice |= isAgain && COUNTERS.contains(name);
      }
    }
    fields = values::get;
    this.writtenMillis = writtenMillis;
    protocol = Protocols.number(fields.text("Protocol"));
  }

  static boolean mayBeCut(String text) {
    return !LAST_COUNTER.matcher(text).find();
  }

  boolean isAllowed() {
    String action = fields.text("AccessControlRuleAction");
    if (!ALLOWING.contains(action) && !DENYING.matcher(action).matches()) {
      throw new MalformedException(DropReason.NO_VERDICT, "unknown action '" + action + "'");
    }
    return ALLOWING.contains(action);
  }

  FirewallEvent verdict() {
    return new FirewallEvent(
        startMillis(),
        fields.address("SrcIP"),
        fields.address("DstIP"),
        fields.port("SrcPort", protocol),
        fields.port("DstPort", protocol),
        protocol,
        isAllowed() ? "allow" : "deny",
        fields.findFirst("AccessControlRuleName", List.of("Tunnel or Prefilter Rule")));
  }

  List<Flow> flows() {
    if (hasCounterTwice) {
      throw new MalformedException(DropReason.AMBIGUOUS, "a counter is given twice");
    }
    return request()
        .withCounts(fields.numberOrZero("InitiatorPackets"), fields.number("InitiatorBytes"))
        .withReply(fields.numberOrZero("ResponderPackets"), fields.number("ResponderBytes"), null);
  }

  /** Returns the initiator's row, without its counts. */
  Flow request() {
    return new Flow(
        startMillis(),
        fields.find("ConnectionDuration") == null ? null : Flow.duration(durationMillis()),
        fields.address("SrcIP"),
        fields.address("DstIP"),
        fields.port("SrcPort", protocol),
        fields.port("DstPort", protocol),
        protocol,
        0,
        0,
        null,
        null,
        false,
        null);
  }

  /** Releases before 6.5 do not state it. */
  private long startMillis() {
    String stated = fields.find("FirstPacketSecond");
    if (stated == null) {
      return writtenMillis - (hasCounterTwice ? 0 : durationMillis());
    }
    return Timestamps.parse(stated);
  }

  private long durationMillis() {
    return Math.multiplyExact(fields.numberOrZero("ConnectionDuration"), 1_000);
  }
}
