package org.muster.cli.asking;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.display.CoverageText;
import org.muster.client.display.TextTable;
import com.google.common.base.Ascii;
import java.util.function.Function;

/** Prints a list that a peer has sent: as a table, or with {@code --json} as it came. */
final class Listing {
  private static final int BRIEF_CHARACTERS = 60;

  @Option(names = "--json", description = "Print all that the peer says, as JSON.")
  private boolean asJson;

  void print(
      CommandSpec command,
      JsonNode items,
      List<String> heading,
      Function<JsonNode, List<String>> row) {
    String text =
        asJson ? items + "\n" : TextTable.of(heading, items.valueStream().map(row).toList());
    command.commandLine().getOut().append(text).flush();
  }

  /** The start of a long text, on one line. */
  static String brief(String text) {
    return Ascii.truncate(text.strip().replaceAll("\\s+", " "), BRIEF_CHARACTERS, "...");
  }
}
