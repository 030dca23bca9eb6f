package org.muster.cli;

import java.io.Console;
import java.io.PrintWriter;
import org.muster.client.Answer;
import org.muster.client.display.Coverage;
import org.muster.client.display.Format;
import picocli.CommandLine;

/** What the commands that print answers share. */
final class Screen {
  private Screen() {}

  @SuppressWarnings("SystemConsoleNull") // It can be null again since JDK 25.
  static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** The coverage is always printed; to standard error where it would spoil CSV or JSON. */
  static void print(CommandLine command, Answer answer, Format format, boolean wholeManifest) {
    command.getOut().append(format.render(answer)).flush();
    PrintWriter notes = format.isForPrograms() ? command.getErr() : command.getOut().append('\n');
    if (wholeManifest) {
      notes.println(Coverage.manifest(answer.manifest()));
    }
    notes.append(Coverage.summary(answer)).flush();
  }
}
