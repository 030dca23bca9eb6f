package org.muster.cli.operating;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.concurrent.Callable;
import org.muster.cli.options.PeerOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = {
      "Print, as JSON, the rows that this site contributed to an answer, and whether they match the hash that it signed.",
      "They are computed again from the snapshot in its manifest. Needs the right to administer."
    })
public final class ReplayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Parameters(paramLabel = "ID", description = "The answer's ID.")
  private String id;

  @Override
  public Integer call() throws IOException {
    String path = "/v1/contributions/" + URLEncoder.encode(id, UTF_8);
    JsonNode replay = peer.client().get(path);
    spec.commandLine().getOut().println(replay);
    if (replay.has("note")) {
      spec.commandLine().getErr().println(replay.get("note").asText());
    }
    return ExitCode.OK;
  }
}
