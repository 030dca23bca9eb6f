package org.muster.cli.operating;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = "Say how a site is, and what is wrong. Exit 0 if it is ready.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration GAP = Duration.ofMillis(200);

  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Option(names = "--wait", description = "Give the peer this long to become ready, as in 60s.")
  private Duration patience = Duration.ZERO;

  // Gives a program every field to parse. It is off because a summary is easier to read. Turn it on
  // in scripts. See journal/off-by-default.md.
  @Option(names = "--json", description = "Print the peer's reply as it is.")
  private boolean json;

  // Shows what fills the heap. It is off because it takes fifteen lines. Turn it on when plans fall
  // back
  // as heap_full. No gain was measured. See journal/memory-accounts.md.
  @Option(
      names = "--memory",
      description = "Also print the shares of the peer's memory, and what each holds.")
  private boolean memory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode health = await(peer.client());
    boolean ready = health.path("ready").asBoolean();
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(health);
    } else {
      out.printf(
          "%s is %s. Members: %d; linked to %d.%n",
          health.path("site").asText(),
          ready ? "ready" : "not ready",
          health.path("members").asInt(),
          health.path("links").asInt());
      if (health.path("outbound_only").asBoolean()) {
        out.println(
            "It is outbound-only: other members cannot connect to it. If that is not intended, open"
                + " its port, or give the right address with `muster site move`.");
      }
      health.path("problems").forEach(one -> out.println("- " + one.path("message").asText()));
      if (ready && health.path("problems").isEmpty()) {
        out.println("Nothing is wrong.");
      }
      if (memory && health.has("memory")) {
        out.printf("%n%-22s%8s%8s%n", "Memory, in MB", "share", "held");
        print(health.path("memory"), "", out);
      }
    }
    return ready ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static void print(JsonNode share, String indent, PrintWriter out) {
    String name = indent + share.path("name").asText().replace('_', ' ');
    out.printf("%-22s%8d", name, share.path("bytes").asLong() >> 20);
    out.println(
        share.has("held_bytes") ? "%8d".formatted(share.path("held_bytes").asLong() >> 20) : "");
    share.path("parts").forEach(part -> print(part, indent + "  ", out));
  }

  private JsonNode await(MusterClient client) throws IOException, InterruptedException {
    Instant end = Instant.now().plus(patience);
    while (true) {
      boolean last = !Instant.now().isBefore(end);
      try {
        JsonNode health = client.get("/v1/health");
        if (last || health.path("ready").asBoolean()) {
          return health;
        }
      } catch (IOException trouble) {
        if (last || trouble instanceof PeerException) {
          throw trouble;
        }
      }
      Thread.sleep(GAP);
    }
  }
}
