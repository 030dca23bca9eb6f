package org.muster.cli.asking;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.muster.cli.options.PeerOptions;
import org.muster.cli.shell.Shell;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "shell", description = "Ask questions interactively.")
public final class ShellCommand implements Callable<Integer> {
  @Mixin private PeerOptions peer;
  @Mixin private TermsOptions terms;

  @Override
  public Integer call() throws IOException {
    Shell.run(peer.client(), terms.question(""));
    return ExitCode.OK;
  }
}
