package org.muster.cli.asking;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.muster.cli.options.ListOptions;
import org.muster.cli.options.PeerOptions;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.display.ContextColumns;
import org.muster.client.display.Errors;
import org.muster.client.display.Format;
import org.muster.client.display.ProgressLine;
import org.muster.client.display.StatusLine;
import org.muster.core.files.TextInput;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "query",
    description = "Ask the pact one question.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {"0:answered", "3:refused", "2:bad query or usage", "1:anything else"})
public final class QueryCommand implements Callable<Integer> {
  private static final int REFUSED = 3;

  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;
  @Mixin private TermsOptions terms;
  @Mixin private ListOptions lists;

  @Option(
      names = "--format",
      defaultValue = "table",
      description = "table (the default), vertical, csv or json.")
  private Format format;

  // Shows just which snapshots the rows are of. It is off because a pact can have thousands of
  // sites. Turn it on to check one site. The gain was not measured. See journal/analyst-tools.md.
  @Option(names = "--manifest", description = "Also list every site, with its snapshot.")
  private boolean wholeManifest;

  // Saves looking up addresses by hand. It is off because owners and countries come from one peer's
  // files, and are no part of the answer. Turn it on to read a list of unknown addresses. The gain
  // was not measured. See journal/owners-and-countries.md.
  @Option(
      names = "--context",
      description =
          "Show each address's owner and country, from the peer's MMDB files. Not in JSON.")
  private boolean withContext;

  @Parameters(paramLabel = "SQL", description = "One SELECT, or - to read it from standard input.")
  private String text;

  @Override
  public Integer call() throws IOException {
    CommandLine command = spec.commandLine();
    MusterClient client = peer.client();
    String sql = sqlOf(text);
    try {
      Answer answer =
          ProgressLine.ask(
              client,
              terms.question(sql).withTables(lists.read(command.getErr())),
              command.getErr(),
              StatusLine.isTerminal());
      AnswerPrinter.printAll(command, client, answer, format, wholeManifest, withContext);
      return ExitCode.OK;
    } catch (PeerException error) {
      return report(command, error, sql, format);
    }
  }

  /** The SQL that an argument stands for. A dash stands for standard input. */
  static String sqlOf(String argument) throws IOException {
    if (!argument.equals("-")) {
      return argument;
    }
    return TextInput.read(System.in, "The SQL on standard input");
  }

  /** Says why a question has no answer, and returns the exit code for that. */
  static int report(CommandLine command, PeerException error, String sql, Format format) {
    if (format == Format.JSON) {
      command.getOut().println(error.json());
    }
    command.getErr().append(Errors.explain(error, sql)).flush();
    return switch (error.code()) {
      case "refused" -> REFUSED;
      case "invalid_query", "query_failed", "too_expensive" -> ExitCode.USAGE;
      default -> ExitCode.SOFTWARE;
    };
  }
}
