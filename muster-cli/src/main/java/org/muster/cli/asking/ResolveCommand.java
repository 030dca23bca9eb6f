package org.muster.cli.asking;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.PeerException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "resolve",
    description = "Print the address and the pseudonym of your own site's hosts, given either.")
public final class ResolveCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Parameters(arity = "1..*", paramLabel = "<address>", description = "A host, or its pseudonym.")
  private List<String> addresses = List.of();

  /**
   * Resolves each address. One that cannot be resolved does not stop the rest, because an answer
   * mixes the pseudonyms of many sites.
   */
  @Override
  public Integer call() throws IOException {
    int exitCode = ExitCode.OK;
    for (String address : addresses) {
      try {
        JsonNode host =
            peer.client()
                .get("/v1/pseudonyms/" + URLEncoder.encode(address, StandardCharsets.UTF_8));
        spec.commandLine()
            .getOut()
            .println(host.path("address").asText() + "\t" + host.path("pseudonym").asText());
      } catch (PeerException no) {
        spec.commandLine().getErr().println(no.getMessage());
        exitCode = ExitCode.SOFTWARE;
      }
    }
    return exitCode;
  }
}
