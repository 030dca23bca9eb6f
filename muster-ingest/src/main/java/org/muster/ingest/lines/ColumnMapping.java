package org.muster.ingest.lines;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Cells;
import org.muster.core.schema.Direction;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;
import org.muster.ingest.TcpFlags;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Says which field of a foreign table holds each column of the common schema, and turns that
 * table's records into rows. A column that is not mapped is read from the field of its own name.
 */
public final class ColumnMapping {
  /** The columns of both logs, a flow's end, and the counters of a record of both directions. */
  private static final ImmutableList<String> COLUMNS =
      ImmutableList.of(
          "ts",
          "end",
          "duration_ms",
          "src_ip",
          "dst_ip",
          "src_port",
          "dst_port",
          "proto",
          "packets",
          "bytes",
          "reply_packets",
          "reply_bytes",
          "tcp_flags",
          "direction",
          "reply",
          "sampling",
          "action",
          "rule");

  private static final ImmutableList<String> REQUIRED =
      ImmutableList.of("ts", "src_ip", "dst_ip", "proto");

  /** How AWS, ClickHouse and others write NULL in text. */
  private static final ImmutableSet<String> NULLS = ImmutableSet.of("", "-", "\\N");

  private static final long IPV4_MAPPED = 0xffff;

  public static final ColumnMapping NONE = new ColumnMapping(Map.of(), Set.of(), false);

  /** The flow logs of an AWS VPC. */
  public static final ColumnMapping AWS_VPC = new ColumnMapping(AwsFlowLogs.FIELDS, Set.of(), true);

  private final boolean ofAws;
  private final ImmutableMap<String, String> sources;
  private final ImmutableListMultimap<String, String> fieldNames;

  /** The columns that the operator mapped, whose fields must exist. */
  private final ImmutableSet<String> stated;

  private ColumnMapping(Map<String, String> sources, Set<String> stated, boolean ofAws) {
    this.ofAws = ofAws;
    this.sources = ImmutableMap.copyOf(sources);
    this.stated = ImmutableSet.copyOf(stated);
    ImmutableListMultimap.Builder<String, String> names = ImmutableListMultimap.builder();
    for (String column : COLUMNS) {
      names.putAll(
          column, Splitter.on('|').omitEmptyStrings().split(sources.getOrDefault(column, column)));
    }
    fieldNames = names.build();
  }

  /**
   * Returns the mapping that an operator gave.
   *
   * @param sources for each column, a field's name; or several with {@code |} between them, of
   *     which the first with a value counts; or a constant after a colon; or nothing, for NULL
   */
  public static ColumnMapping of(Map<String, String> sources) {
    for (String column : sources.keySet()) {
      checkArgument(COLUMNS.contains(column), "The column '%s' is not one of %s", column, COLUMNS);
    }
    return new ColumnMapping(sources, sources.keySet(), false);
  }

  public boolean isEmpty() {
    return sources.isEmpty();
  }

  /** Returns {@code column=field} for every column, whether or not the operator has mapped it. */
  public Stream<String> mappings() {
    return COLUMNS.stream().map(column -> column + "=" + String.join("|", fieldNames.get(column)));
  }

  /** Names all the fields that are read. */
  public Set<String> fields() {
    return ImmutableSet.copyOf(fieldNames.values());
  }

  /** Names the fields that say when a record began and ended. */
  public String timeFields() {
    return List.of(fieldNames.get("ts"), fieldNames.get("end"), fieldNames.get("duration_ms"))
        .toString();
  }

  /** The fields by which a record may be dated. */
  Stream<String> startFields() {
    return Stream.of("ts", "end").flatMap(column -> fieldNames.get(column).stream());
  }

  /** Returns this mapping, with the other one's fields for the columns that it leaves out. */
  public ColumnMapping over(ColumnMapping defaults) {
    Map<String, String> both = new HashMap<>(defaults.sources);
    both.putAll(sources);
    return new ColumnMapping(both, stated, defaults.ofAws);
  }

  /**
   * Returns this mapping with the names as the header spells them. It throws if a field is not
   * there, so that a misspelt name does not silently give NULL.
   */
  ColumnMapping under(List<String> header) {
    Map<String, String> found = new HashMap<>();
    for (String column : COLUMNS) {
      List<String> names = fieldNames.get(column);
      List<String> spelt = names.stream().flatMap(name -> spelling(name, header).stream()).toList();
      boolean needed = REQUIRED.contains(column) || (stated.contains(column) && !names.isEmpty());
      checkArgument(
          !needed || !spelt.isEmpty(),
          "its header has no field '%s' for the column %s",
          String.join("|", names),
          column);
      found.put(column, String.join("|", spelt));
    }
    return new ColumnMapping(found, stated, ofAws);
  }

  /**
   * Returns the fields that the operator named, for each column that has no constant to fall back
   * on.
   */
  Map<String, List<String>> statedFields() {
    Map<String, List<String>> fields = new LinkedHashMap<>();
    for (String column : stated) {
      if (isExpected(column)) {
        fields.put(column, fieldNames.get(column));
      }
    }
    return fields;
  }

  private boolean isExpected(String column) {
    List<String> names = fieldNames.get(column);
    return stated.contains(column)
        && !names.isEmpty()
        && names.stream().noneMatch(ColumnMapping::isConstant);
  }

  private static List<String> spelling(String name, List<String> header) {
    if (isConstant(name) || Collections.frequency(header, name) == 1) {
      return List.of(name);
    }
    List<String> alike =
        header.stream()
            .filter(field -> Cells.columnName(field).equals(Cells.columnName(name)))
            .toList();
    checkArgument(alike.size() < 2, "the field '%s' may be any of %s", name, alike);
    return alike;
  }

  /**
   * Passes on a record's rows. A refusal is a firewall event. Allowed traffic is a flow if it has a
   * count of bytes, and else a firewall event too. So no record is stored in both tables.
   */
  void emit(Fields record, ImportedTimes times, ParsedRecord parsed) {
    Fields fields = column -> value(record, column);
    if (ofAws && AwsFlowLogs.tellsOfLoss(record)) {
      long from = start(fields, times, parsed);
      long to = from + Objects.requireNonNullElse(duration(fields, from, times), 0);
      parsed.remark(new Gap(null, from, to, GapCause.NOT_CAPTURED, null));
      return;
    }
    if (fields.find("src_ip") == null
        && fields.find("dst_ip") == null
        && fieldNames.get("src_ip").stream().anyMatch(name -> record.find(name) != null)) {
      // AWS writes such a record for an interval without traffic.
      parsed.skipped();
      return;
    }
    String action = fields.find("action") == null ? null : verdict(fields.text("action"));
    if (action == null
        && isExpected("action")
        && fieldNames.get("action").stream().allMatch(record::lacks)) {
      throw new MalformedException(
          DropReason.NO_VERDICT,
          "no field for action=%s; correct the map, or add |: if such records are flows"
              .formatted(sources.get("action")));
    }
    long start = start(fields, times, parsed);
    int protocol = Protocols.number(fields.text("proto"));
    if (action == null || (action.equals("allow") && fields.find("bytes") != null)) {
      flow(fields, start, protocol, times)
          .withReply(fields.numberOrZero("reply_packets"), fields.numberOrZero("reply_bytes"), null)
          .forEach(parsed::row);
      return;
    }
    parsed.row(
        new FirewallEvent(
            start,
            address(fields, "src_ip"),
            address(fields, "dst_ip"),
            fields.port("src_port", protocol),
            fields.port("dst_port", protocol),
            protocol,
            action,
            fields.find("rule"),
            direction(fields)));
  }

  private static long start(Fields fields, ImportedTimes times, ParsedRecord parsed) {
    return TimeValues.millis(fields.text("ts"), local -> times.placeRow(local, parsed));
  }

  private Flow flow(Fields fields, long start, int protocol, ImportedTimes times) {
    Integer flags = fields.tcpFlags("tcp_flags", protocol);
    int sampling = Math.toIntExact(fields.numberOrZero("sampling"));
    return new Flow(
        start,
        duration(fields, start, times),
        address(fields, "src_ip"),
        address(fields, "dst_ip"),
        fields.port("src_port", protocol),
        fields.port("dst_port", protocol),
        protocol,
        fields.numberOrZero("packets"),
        fields.number("bytes"),
        ofAws && flags != null ? AwsFlowLogs.flags(flags, fields) : flags,
        direction(fields),
        reply(fields, flags),
        sampling == 0 ? null : sampling);
  }

  private @Nullable String value(Fields record, String column) {
    for (String name : fieldNames.get(column)) {
      String value = isConstant(name) ? name.substring(1) : record.find(name);
      if (value != null && !NULLS.contains(Cells.trim(value))) {
        return column.equals("rule") ? value : Cells.trim(value);
      }
      String list = record.findList(name);
      if (list != null && matters(list, column)) {
        return list;
      }
    }
    return null;
  }

  /**
   * A list of several values is passed over, unless it has a verdict. Several ports are read too,
   * so that they are reported and not taken for none.
   */
  private static boolean matters(String list, String column) {
    return column.equals("action")
        ? new NetfilterPrefix(list).verdict().isPresent()
        : column.endsWith("_port");
  }

  private static boolean isConstant(String name) {
    return name.startsWith(":");
  }

  private static String verdict(String text) {
    return new NetfilterPrefix(text)
        .verdict()
        .orElseThrow(
            () -> new MalformedException(DropReason.NO_VERDICT, "unknown action '" + text + "'"));
  }

  /** Reads an address. A column of IPv6 addresses, as in ClickHouse, holds IPv4 in mapped form. */
  private static IpAddress address(Fields fields, String column) {
    IpAddress address = fields.address(column);
    boolean mapped = address.high() == 0 && address.low() >>> 32 == IPV4_MAPPED;
    return mapped ? IpAddress.ipv4((int) address.low()) : address;
  }

  private static @Nullable Integer duration(Fields fields, long start, ImportedTimes times) {
    if (fields.find("duration_ms") != null) {
      return Flow.duration(fields.number("duration_ms"));
    }
    String end = fields.find("end");
    return end == null ? null : times.duration(start, end);
  }

  /** Returns the direction. Other words, such as "ingress", are not relative to the site. */
  private static @Nullable Direction direction(Fields fields) {
    String text = fields.find("direction");
    if (text == null) {
      return null;
    }
    return Arrays.stream(Direction.values())
        .filter(direction -> Ascii.equalsIgnoreCase(direction.name(), text))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Boolean reply(Fields fields, @Nullable Integer flags) {
    String text = fields.find("reply");
    return text == null ? TcpFlags.replyOfFlow(flags) : Boolean.valueOf(Cells.bool(text));
  }
}
