package org.muster.cli.shell;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.muster.client.display.TextTable;

/** The shell's own commands. Where psql has a spelling for one, that works too. */
enum Command {
  TABLES("\\d", "[TABLE]", "the tables and their columns"),
  SITES("\\sites", "", "the members of the pact"),
  MANIFEST("\\manifest", "", "every site of the last answer: its snapshot, or why it is missing"),
  FETCH("\\fetch", "ID", "show a stored answer"),
  ATTACH("\\attach", "[NAME FILE]", "read a file of indicators as a table, or list those attached"),
  DETACH("\\detach", "NAME", "stop sending that table"),
  CONTEXT("\\context", "", "switch the owner and country of addresses on or off"),
  LOCAL("\\local", "", "switch between this site's own logs, unmasked, and the pact"),
  ONLY(
      "\\only", "[WORD...]", "ask only sites of these names, kinds or regions; with none, ask all"),
  COVERAGE("\\coverage", "[SHARE]", "refuse answers that cover less, such as 0.95"),
  DEADLINE("\\deadline", "[TIME]", "wait no longer, such as 5s"),
  FORMAT("\\format", "[NAME]", "table, vertical, csv or json"),
  EXPANDED("\\x", "", "switch between table and vertical"),
  SAVE("\\save", "FILE", "write the last answer to a .csv or .json file"),
  HELP("\\?", "", "this list"),
  QUIT("\\q", "", "leave (or Ctrl-D)");

  final String spelling;
  private final String argument;
  final String purpose;

  Command(String spelling, String argument, String purpose) {
    this.spelling = spelling;
    this.argument = argument;
    this.purpose = purpose;
  }

  /**
   * Returns whether the line is a shell command rather than SQL, even if the command is unknown.
   */
  static boolean isOne(String line) {
    return line.strip().startsWith("\\") || find(line).isPresent();
  }

  static Optional<Command> find(String word) {
    return switch (word.strip().replace(";", "").toLowerCase(Locale.ROOT)) {
      case "help", "\\h", "\\help" -> Optional.of(HELP);
      case "quit", "exit", "\\quit" -> Optional.of(QUIT);
      case "\\dt" -> Optional.of(TABLES);
      case String other ->
          Arrays.stream(values()).filter(command -> command.spelling.equals(other)).findFirst();
    };
  }

  /** Whether a line of commands has this one, or a misspelling of it. psql takes several a line. */
  boolean isMeantIn(String line) {
    return isOne(line)
        && Splitter.onPattern("[\\s;]|(?=\\\\)")
            .splitToStream(Ascii.toLowerCase(line))
            .filter(word -> word.startsWith("\\"))
            .anyMatch(word -> new LevenshteinDistance(2).apply(word, spelling) >= 0);
  }

  /** A switch that ignored its "on" could turn off. */
  void check(String given) {
    if (argument.isEmpty() && !given.isEmpty()) {
      throw new IllegalArgumentException(spelling + " takes nothing after it.");
    }
  }

  static String help() {
    return "End a SELECT with a semicolon. Tab completes, Ctrl-R searches what you asked before,\n"
        + "and Ctrl-C cancels a query across the pact.\n\n"
        + TextTable.of(
            List.of("command", "does"),
            Arrays.stream(values())
                .map(command -> List.of(command.spelling + " " + command.argument, command.purpose))
                .toList());
  }
}
