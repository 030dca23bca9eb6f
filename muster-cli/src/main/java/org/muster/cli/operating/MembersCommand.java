package org.muster.cli.operating;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.display.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "members", description = "List the pact's members, as one peer sees them.")
public final class MembersCommand implements Callable<Integer> {
  private static final long CLOCK_TOLERANCE_SECONDS = 5;

  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Option(names = "--problems", description = "Only those that are silent, or whose clock is off.")
  private boolean onlyProblems;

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
      if (!onlyProblems || !problem.isEmpty()) {
        List<String> row = new ArrayList<>();
        List.of("site", "kind", "region", "address", "link")
            .forEach(field -> row.add(member.path(field).asText()));
        row.add(problem);
        rows.add(row);
      }
    }
    out.print(TextTable.of(List.of("site", "kind", "region", "address", "link", "problem"), rows));
    out.printf("Members: %d; with a problem: %d.%n", roster.path("members").size(), troubled);
    return ExitCode.OK;
  }

  private static String problem(JsonNode member) {
    long seconds = member.path("clock_ahead_ms").asLong() / 1000;
    if (member.path("link").asText().equals("silent")) {
      return "down, or its port cannot be reached";
    }
    return Math.abs(seconds) <= CLOCK_TOLERANCE_SECONDS
        ? ""
        : "its clock is " + Math.abs(seconds) + " s " + (seconds > 0 ? "ahead" : "behind");
  }
}
