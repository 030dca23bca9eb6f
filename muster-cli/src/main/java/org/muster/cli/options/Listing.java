package org.muster.cli.options;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.util.List;
import java.util.function.Function;
import org.muster.client.display.TextTable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** Prints a list that a peer has sent: as a table, or with {@code --json} as it came. */
public final class Listing {
  private static final int BRIEF_CHARACTERS = 60;

  // Gives a program every field to parse. It is off because a table is easier to read. Turn it on
  // in scripts. See journal/off-by-default.md.
  @Option(names = "--json", description = "Print all that the peer says, as JSON.")
  private boolean asJson;

  public void print(
      CommandSpec command,
      JsonNode items,
      List<String> heading,
      Function<JsonNode, List<String>> row) {
    String text =
        asJson ? items + "\n" : TextTable.of(heading, items.valueStream().map(row).toList());
    command.commandLine().getOut().append(text).flush();
  }

  /** The start of a long text, on one line. */
  public static String brief(String text) {
    return Ascii.truncate(text.strip().replaceAll("\\s+", " "), BRIEF_CHARACTERS, "...");
  }
}
