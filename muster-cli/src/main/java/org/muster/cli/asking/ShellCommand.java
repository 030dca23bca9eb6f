package org.muster.cli.asking;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.muster.cli.options.ListOptions;
import org.muster.cli.options.PeerOptions;
import org.muster.cli.shell.Shell;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "shell", description = "Ask questions interactively.")
public final class ShellCommand implements Callable<Integer> {
  @Mixin private PeerOptions peer;
  @Mixin private TermsOptions terms;
  @Mixin private ListOptions lists;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    boolean succeeded =
        Shell.run(
            peer.client(), terms.question("").withTables(lists.read(spec.commandLine().getErr())));
    return succeeded ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
