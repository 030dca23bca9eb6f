package org.muster.cli.asking;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.display.CoverageText;
import org.muster.client.export.Export;
import org.muster.core.schema.IpNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description = "Print a stored answer as a blocklist, as STIX 2.1, or as CSV for a spreadsheet.")
public final class ExportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Option(
      names = "--format",
      defaultValue = "blocklist",
      description = "blocklist (the default), stix or csv.")
  private Export format;

  @Option(
      names = "--column",
      paramLabel = "<name>",
      description = "The column of addresses or networks, if the answer has more than one.")
  private @Nullable String column;

  @Parameters(paramLabel = "ID", description = "The answer's ID.")
  private String id;

  @Override
  public Integer call() throws IOException {
    MusterClient client = peer.client();
    Answer answer = client.fetch(id);
    List<IpNetwork> ownNetworks =
        client
            .get("/v1/networks")
            .path("networks")
            .valueStream()
            .map(network -> IpNetwork.parse(network.asText()))
            .toList();
    try {
      format.write(answer, column, ownNetworks, spec.commandLine().getOut());
    } catch (IllegalArgumentException unfit) {
      throw new ParameterException(spec.commandLine(), unfit.getMessage(), unfit);
    }
    spec.commandLine().getErr().append(CoverageText.summary(answer)).flush();
    return ExitCode.OK;
  }
}
