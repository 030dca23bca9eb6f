package org.muster.ingest;

import com.google.common.base.Ascii;

/** A setting that states what a sender's records leave out, with the advice on choosing it. */
public enum Setting {
  TIME_ZONE(
      "its lines name no zone, and are over ten minutes from their arrival",
      "\"Europe/Paris\", with the sender's own zone"),
  HEADER(
      "the word after the time in its lines may be a zone, AM or PM, or a host's name",
      "\"hosts\", if time_zone alone gives the right time"),
  OUT_COUNTERS(
      "elements 23 and 24 may be a reply, or the flow of 1 and 2 again",
      "\"repeat\" for a FortiGate, \"reply\" for nProbe or Meraki, or else \"same_flow\""),
  SAMPLING("some of its flows seem to lack their sampling rate", "\"none\", or the rate"),
  ONE_DEVICE(
      "its options and its flows come from different ports",
      "true, or false if several devices share the address"),
  TIMES(
      "its flows have uptimes, and it has sent no boot time",
      "\"export\", if it sends each flow as that ends"),
  EXACT_STARTS(
      "some of its running totals may be one flow or two",
      "true, if it gives a flow the same start in every report");

  private final String problem;
  private final String values;

  Setting(String problem, String values) {
    this.problem = problem;
    this.values = values;
  }

  /** Returns whether it belongs in {@code [[sources.exporters]]}. */
  public boolean isOfExporters() {
    return this != TIME_ZONE && this != HEADER;
  }

  /** Says what to add to a source, or to a shipper's URL. */
  public String adviceForSource(String sender) {
    String line = Ascii.toLowerCase(name()) + " = " + values;
    return isOfExporters()
        ? "for its exporter %s, %s. Add [[sources.exporters]] with address = \"%1$s\" and %3$s"
            .formatted(sender, problem, line)
        : problem + ". Add " + line;
  }

  /** Says what to add to {@code muster import}. */
  public String adviceForImport(String sender) {
    return "%s%s. Add --%s %s"
        .formatted(
            isOfExporters() ? ("for the exporter " + sender).strip() + ", " : "",
            problem,
            Ascii.toLowerCase(name()).replace('_', '-'),
            values);
  }
}
