package org.muster.cli.operating;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.muster.cli.options.PeerOptions;
import org.muster.client.display.Durations;
import org.muster.client.display.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "members",
    description = "List the pact's members, with their versions and problems.")
public final class MembersCommand implements Callable<Integer> {
  private static final long CLOCK_TOLERANCE_SECONDS = 5;
  private static final List<String> FIELDS =
      List.of("site", "kind", "region", "address", "version", "link");

  /** A shorter silence may be only a restart. */
  private static final Duration NOTABLE_SILENCE = Duration.ofMinutes(2);

  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  // Shortens a list of thousands to those that need attention. It is off so that the list is
  // complete. Turn it on to look for vanished sites. The gain was not measured. See
  // journal/replacing-stewards.md.
  @Option(names = "--problems", description = "Only those that are silent, or whose clock is off.")
  private boolean onlyProblems;

  @Option(
      names = "--silent-for",
      paramLabel = "TIME",
      description = "Only those that no member has seen for this long, as in 30d.")
  private Duration leastSilence = Duration.ZERO;

  // Gives a list that can be piped on. It is off because it hides why a site is listed. Turn it on
  // to expel sites, after reading the full list. The gain was not measured. See
  // journal/replacing-stewards.md.
  @Option(
      names = "--names",
      description = "Print only names, as `muster steward expel` takes them.")
  private boolean onlyNames;

  // Gives a program every field to parse. It is off because a table is easier to read. Turn it on
  // in scripts. See journal/off-by-default.md.
  @Option(names = "--json", description = "Print the peer's reply as it is, with key fingerprints.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    JsonNode roster = peer.client().get("/v1/roster");
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(roster);
      return ExitCode.OK;
    }
    List<List<String>> rows = new ArrayList<>();
    int troubled = 0;
    for (JsonNode member : roster.path("members")) {
      String problem = problem(member);
      troubled += problem.isEmpty() ? 0 : 1;
      if ((!onlyProblems || !problem.isEmpty()) && silence(member).compareTo(leastSilence) >= 0) {
        List<String> row = new ArrayList<>();
        FIELDS.forEach(field -> row.add(member.path(field).asText()));
        row.add(member.path("outbound_only").asBoolean() ? "no" : "yes");
        row.add(problem);
        rows.add(row);
      }
    }
    if (onlyNames) {
      rows.forEach(row -> out.println(row.getFirst()));
      return ExitCode.OK;
    }
    out.print(
        TextTable.of(
            Stream.concat(FIELDS.stream(), Stream.of("inbound", "problem")).toList(), rows));
    out.printf("Members: %d; with a problem: %d.%n", roster.path("members").size(), troubled);
    return ExitCode.OK;
  }

  private static Duration silence(JsonNode member) {
    return Duration.ofMillis(member.path("silent_ms").asLong());
  }

  private static String problem(JsonNode member) {
    if (silence(member).compareTo(NOTABLE_SILENCE) >= 0) {
      return "silent for " + Durations.roughly(silence(member));
    }
    long seconds = member.path("clock_ahead_ms").asLong() / 1000;
    if (member.path("link").asText().equals("silent")) {
      return "down, or cut off";
    }
    return Math.abs(seconds) <= CLOCK_TOLERANCE_SECONDS
        ? ""
        : "its clock is " + Math.abs(seconds) + " s " + (seconds > 0 ? "ahead" : "behind");
  }
}
