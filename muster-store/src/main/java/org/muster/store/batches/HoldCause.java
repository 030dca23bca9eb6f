package org.muster.store.batches;

import com.google.common.base.Ascii;

/** Why a record is held. The names are stored, and operators see them in lower case. */
public enum HoldCause {
  REPEATED_RECORDS(
      "The site has equal records from another file or batch, so these may be copies."),

  BEFORE_UPGRADE("An earlier release may have stored these records from another file."),

  REPEATED_HOUR(
      "Their local time occurred twice, as the clocks went back. Stored, they get the first."),

  UNKNOWN_TIME(
      "Each line's zone or the form of its time is unknown. Set the source's time_zone or header, as muster status says, or a shipper's time_field. Stored, it gets the time that it seems to state, or else that of its arrival."),
  TWO_HEADERS("Each line has two syslog headers, so it was either relayed or joined to a cut one."),

  INTERFACE_OR_ADDRESS(
      "An IPv6 address is either unassigned, or begins with the end of an interface's name. Stored, it loses that group."),

  POSSIBLY_CUT("Each record may have lost the end of its last value."),

  POSSIBLY_ERASED(
      "Each is either an erased or withdrawn record, perhaps with another date, or a similar one."),
  UNMATCHED_MAPPING(
      "The map names a field that no record has had. If it is misspelt, correct it, drop these, and import their file. If it is only rare, add |: and store these."),

  RUNNING_TOTAL(
      "These totals may continue flows that have been counted already. If their exporter never moves a flow's start, set exact_starts and store these."),

  MISSING_OPTIONS("The exporter has not yet sent its sampling rate or its boot time."),

  EQUAL_COUNTS(
      "Each is either a repeat of a stored flow's counts, or a reply of the same size. Set the exporter's out_counters."),

  POSSIBLE_REPLY(
      "Each is either the reply to a stored flow, or what left the exporter of that flow. Set the exporter's out_counters.");

  private final String explanation;

  HoldCause(String explanation) {
    this.explanation = explanation;
  }

  public String label() {
    return Ascii.toLowerCase(name());
  }

  public String explanation() {
    return explanation;
  }
}
