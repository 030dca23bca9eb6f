package org.muster.ingest.lines;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Direction;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;

/**
 * Zeek's conn.log, as TSV or as JSON, and {@code conn_long}, which reports open connections.
 * Records that name another log as their path are skipped.
 */
public final class ZeekParser extends LineParser {
  private static final Splitter TABS = Splitter.on('\t');
  private static final String FIELDS = "#fields\t";
  private static final String PATH = "#path\t";
  private static final String CONN_LONG = "conn_long";

  /** One line that stands for both headers of that log, if its columns follow. */
  private static final String LONG_FIELDS = PATH + CONN_LONG + "\t" + FIELDS;

  /** A site may split its conn.log, into paths such as {@code conn-inbound}. */
  private static final Pattern CONN = Pattern.compile("conn([-.].*)?");

  /** The exponent is short, so that hostile input cannot ask for a billion digits. */
  private static final Pattern DECIMAL = Pattern.compile("-?[0-9.]{1,40}([eE][-+]?[0-9]{1,2})?");

  /** As seconds this is the year 5138; as milliseconds, which Zeek can also write, 1973. */
  private static final long LATEST_MILLIS_IF_SECONDS = 100_000_000_000_000L;

  private static final Pattern COLUMNS_READ =
      Pattern.compile("ts|id\\..*|.*proto|duration|.*_bytes|.*_pkts|history|conn_state|local_.*");
  private static final int MOST_COLUMNS = 500;

  private final Map<String, Integer> columns = new HashMap<>();
  private final Map<String, Integer> longColumns = new HashMap<>();

  /** The {@code #fields} line of a conn.log, or the {@code #path} line of another log. */
  private @Nullable String header;

  /** A JSON conn_long.log has no path in its records, and is known only by its name. */
  private final boolean namedAsAnotherLog;

  /** A sensor that forwards several logs mixes their lines. */
  private final boolean live;

  /** In another log: whether the count of a line's values shows it to be of the conn.log. */
  private boolean connIsDistinct;

  public ZeekParser(String fileName, boolean live) {
    this.live = live;
    namedAsAnotherLog = fileName.contains(CONN_LONG);
    header = namedAsAnotherLog ? PATH + CONN_LONG : null;
  }

  @Override
  public boolean readsHeaders() {
    return true;
  }

  @Override
  public Optional<String> header() {
    return Optional.ofNullable(header);
  }

  /** A header belongs to tab-separated lines, and says nothing about JSON records. */
  @Override
  void parse(String line, ParsedRecord parsed) {
    if (Fields.skipsBrackets(line, parsed)) {
      return;
    }
    boolean inAnotherLog = header != null && header.startsWith(PATH);
    boolean inLongLog = header != null && header.startsWith(PATH + CONN_LONG);
    if (line.startsWith(LONG_FIELDS) || (inLongLog && line.startsWith(FIELDS))) {
      String names = line.substring(line.indexOf(FIELDS) + FIELDS.length());
      header = LONG_FIELDS + names;
      readNames(names, longColumns);
    } else if (line.startsWith(PATH)) {
      header = isConn(line.substring(PATH.length())) ? null : line;
      connIsDistinct = live && !line.startsWith(PATH + "conn");
    } else if (line.startsWith(FIELDS) && inAnotherLog) {
      connIsDistinct &= TABS.splitToList(line).size() - 1 != columns.size();
    } else if (line.startsWith(FIELDS)) {
      header = line;
      readNames(line.substring(FIELDS.length()), columns);
    } else if (!line.startsWith("#")) {
      boolean json = line.indexOf('\t') < 0 && line.indexOf('{') >= 0;
      if (json ? namedAsAnotherLog : inAnotherLog && !isOfConn(line)) {
        if (json || inLongLog) {
          goesOn(() -> fields(line, json, longColumns), parsed);
        }
        parsed.skipped();
      } else {
        emit(fields(line, json, columns), parsed);
      }
    }
  }

  private static void readNames(String names, Map<String, Integer> into) {
    into.clear();
    TABS.splitToStream(names).limit(MOST_COLUMNS).forEach(name -> into.put(name, into.size()));
  }

  private boolean isOfConn(String line) {
    return connIsDistinct && TABS.splitToList(line).size() == columns.size();
  }

  /** A cut shows in the count of the values or in the JSON, unless it is in the last value. */
  @Override
  boolean mayBeCut(String line) {
    return header != null
        && line.indexOf('\t') >= 0
        && !line.startsWith("#")
        && COLUMNS_READ.matcher(header.substring(header.lastIndexOf('\t') + 1)).matches();
  }

  private Fields fields(String line, boolean json, Map<String, Integer> names) {
    if (json) {
      return Fields.of(Fields.jsonObject(line));
    }
    if (header == null) {
      throw new MalformedException(DropReason.NO_HEADER, "neither JSON nor after a #fields line");
    }
    List<String> values = TABS.splitToList(line);
    if (values.size() != names.size()) {
      throw new MalformedException(
          DropReason.BAD_SYNTAX, values.size() + " fields, but #fields names " + names.size());
    }
    return name -> {
      Integer column = names.get(name);
      return column == null || values.get(column).equals("-") ? null : values.get(column);
    };
  }

  private static void emit(Fields fields, ParsedRecord parsed) {
    String path = fields.find("_path");
    if (path == null || isConn(path)) {
      flows(fields).forEach(parsed::row);
      return;
    }
    if (path.equals(CONN_LONG)) {
      goesOn(() -> fields, parsed);
    }
    parsed.skipped();
  }

  private static void goesOn(Supplier<Fields> reading, ParsedRecord parsed) {
    Supplier<Fields> fields = Suppliers.memoize(reading::get);
    parsed.goesOn(
        _ -> flows(fields.get()),
        _ -> time(fields.get().text("ts")) + millis(fields.get().text("duration")));
  }

  /** Takes the IP byte counts: orig_bytes is inferred from sequence numbers, and can be wild. */
  private static List<Flow> flows(Fields fields) {
    // Zeek's other logs have the same first columns, and would pass for empty flows.
    if (fields.find("conn_state") == null && fields.find("orig_pkts") == null) {
      throw new MalformedException(DropReason.MISSING_FIELD, "no conn_state: is this a conn.log?");
    }
    IpAddress source = fields.address("id.orig_h");
    int named =
        Protocols.number(fields.text(fields.find("ip_proto") == null ? "proto" : "ip_proto"));
    int protocol = named == Protocols.ICMP && source.family() == 6 ? Protocols.ICMP_V6 : named;
    String duration = fields.find("duration");
    ZeekHistory history = protocol == Protocols.TCP ? ZeekHistory.of(fields) : null;
    Flow out =
        new Flow(
            time(fields.text("ts")),
            duration == null ? null : Flow.duration(millis(duration)),
            source,
            fields.address("id.resp_h"),
            fields.port("id.orig_p", protocol),
            fields.port("id.resp_p", protocol),
            protocol,
            fields.numberOrZero("orig_pkts"),
            fields.numberOrZero("orig_ip_bytes"),
            history == null ? null : history.originatorFlags(),
            direction(fields),
            false,
            null);
    return out.withReply(
        fields.numberOrZero("resp_pkts"),
        fields.numberOrZero("resp_ip_bytes"),
        history == null ? null : history.responderFlags());
  }

  private static boolean isConn(String path) {
    return CONN.matcher(path).matches();
  }

  /** Zeek leaves these fields out if it has not been told the site's networks. */
  private static @Nullable Direction direction(Fields fields) {
    String originator = fields.find("local_orig");
    String responder = fields.find("local_resp");
    return originator == null || responder == null
        ? null
        : Direction.between(isTrue(originator), isTrue(responder));
  }

  private static boolean isTrue(String text) {
    return text.equals("T") || text.equals("true");
  }

  private static long time(String text) {
    if (text.indexOf(':') >= 0) {
      return Timestamps.parse(text);
    }
    long millis = millis(text);
    return millis > LATEST_MILLIS_IF_SECONDS ? millis / 1000 : millis;
  }

  private static long millis(String seconds) {
    if (!DECIMAL.matcher(seconds).matches()) {
      throw new MalformedException(DropReason.BAD_VALUE, "'" + seconds + "' is not in seconds");
    }
    return new BigDecimal(seconds).movePointRight(3).toBigInteger().longValueExact();
  }
}
