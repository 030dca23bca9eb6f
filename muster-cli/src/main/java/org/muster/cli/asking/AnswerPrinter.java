package org.muster.cli.asking;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.display.ContextColumns;
import org.muster.client.display.CoverageText;
import org.muster.client.display.Format;
import picocli.CommandLine;

/** Prints an answer, and what it covers. */
final class AnswerPrinter {
  private AnswerPrinter() {}

  /** Prints every page of an answer. CSV has one header, and JSON has a line for each page. */
  static void printAll(
      CommandLine command,
      MusterClient client,
      Answer first,
      Format format,
      boolean wholeManifest,
      boolean withContext)
      throws IOException {
    Answer shown = first;
    boolean isFirst = true;
    for (Optional<Answer> page = Optional.of(first);
        page.isPresent() && !command.getOut().checkError();
        page = client.pageAfter(page.get())) {
      shown =
          withContext && format != Format.JSON
              ? ContextColumns.addTo(page.get(), client)
              : page.get();
      command.getOut().append(isFirst ? format.render(shown) : format.renderFurther(shown)).flush();
      isFirst = false;
    }
    printCoverage(command, shown, format, wholeManifest);
  }

  /**
   * Prints the rows and the coverage. The coverage goes to standard error if it would spoil CSV or
   * JSON.
   */
  static void print(CommandLine command, Answer answer, Format format, boolean wholeManifest) {
    command.getOut().append(format.render(answer)).flush();
    printCoverage(command, answer, format, wholeManifest);
  }

  private static void printCoverage(
      CommandLine command, Answer answer, Format format, boolean wholeManifest) {
    PrintWriter notes = format.isForPrograms() ? command.getErr() : command.getOut().append('\n');
    if (wholeManifest) {
      notes.println(CoverageText.manifest(answer.manifest()));
    }
    notes.append(CoverageText.summary(answer)).flush();
  }
}
