package org.muster.cli.asking;

import java.io.PrintWriter;
import org.muster.client.Answer;
import org.muster.client.display.CoverageText;
import org.muster.client.display.Format;
import picocli.CommandLine;

/** Prints an answer, and what it covers. */
final class AnswerPrinter {
  private AnswerPrinter() {}

  /**
   * Prints the rows and the coverage. The coverage goes to standard error if it would spoil CSV or
   * JSON.
   */
  static void print(CommandLine command, Answer answer, Format format, boolean wholeManifest) {
    command.getOut().append(format.render(answer)).flush();
    PrintWriter notes = format.isForPrograms() ? command.getErr() : command.getOut().append('\n');
    if (wholeManifest) {
      notes.println(CoverageText.manifest(answer.manifest()));
    }
    notes.append(CoverageText.summary(answer)).flush();
  }
}
