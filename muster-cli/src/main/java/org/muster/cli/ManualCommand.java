package org.muster.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.muster.core.runtime.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Prints the manual page, in roff: an introduction, and then the help of every command. */
@Command(name = "generate-manual", hidden = true)
final class ManualCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    out.println(".TH MUSTER 1 \"\" \"Muster " + Release.VERSION + "\"");
    out.print(Resources.toString(Resources.getResource(ManualCommand.class, "manual.roff"), UTF_8));
    out.println(".SH COMMANDS");
    describe(spec.root().commandLine(), out);
    return ExitCode.OK;
  }

  private static void describe(CommandLine command, PrintWriter out) {
    if (command.getSubcommands().isEmpty() && !command.getCommandSpec().usageMessage().hidden()) {
      out.println(".SS " + command.getCommandSpec().qualifiedName());
      out.println(".EX");
      command
          .setUsageHelpWidth(72)
          .getUsageMessage(Ansi.OFF)
          .lines()
          .forEach(line -> out.println(escaped(line)));
      out.println(".EE");
    }
    command.getSubcommands().values().forEach(inner -> describe(inner, out));
  }

  /** The first two characters keep a line that begins with a dot from being read as a request. */
  private static String escaped(String line) {
    return "\\&" + line.replace("\\", "\\e").replace("-", "\\-");
  }
}
