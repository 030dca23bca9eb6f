package org.muster.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.muster.client.MusterClient;
import org.muster.client.Profiles;
import org.muster.client.Question;
import org.muster.client.display.Errors;
import org.muster.client.display.StatusLine;
import org.muster.client.display.TextTable;

/**
 * Reads and runs an analyst's lines until they leave. The only error that ends it is a lost
 * terminal.
 */
public final class Shell {
  private final Terminal terminal;
  private final LineReader reader;
  private final Session session;
  private boolean hasInputEnded;

  private Shell(Terminal terminal, MusterClient client, Question terms) throws IOException {
    KnownTables catalogue = new KnownTables(client.get("/v1/tables"));
    this.terminal = terminal;
    this.session = new Session(client, catalogue, new Pager(terminal), terms);
    this.reader =
        LineReaderBuilder.builder()
            .terminal(terminal)
            .parser(new SqlParser())
            .completer(catalogue)
            .variable(
                LineReader.HISTORY_FILE,
                Files.createDirectories(Profiles.folder()).resolve("history"))
            .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P -> ")
            .option(LineReader.Option.CASE_INSENSITIVE, true)
            // Otherwise != would recall an earlier line, and backslashes would vanish.
            .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
            .build();
  }

  /**
   * Reads and runs statements until the user leaves.
   *
   * @param terms its SQL is ignored
   * @return false if they were a script's, and one of them failed
   */
  public static boolean run(MusterClient client, Question terms) throws IOException {
    MusterClient.Status status = client.status();
    try (Terminal terminal =
        TerminalBuilder.builder()
            .dumb(true)
            .encoding(UTF_8)
            .stdinEncoding(UTF_8)
            .stdoutEncoding(UTF_8)
            .build()) {
      terminal
          .writer()
          .printf(
              "This is %s, in a pact of %,d sites. Type \\? for help, or try:%n"
                  + "  SELECT src_ip, count(DISTINCT site) FROM flows GROUP BY 1 ORDER BY 2 DESC LIMIT 5;%n",
              status.site(), status.members());
      Shell shell = new Shell(terminal, client, terms);
      shell.converse(status.site() + "> ");
      if (terminal.writer().checkError()) {
        throw new IOException(
            "The output is incomplete: its disk is full, or its reader has gone.");
      }
      return !shell.session.hasFailed() || StatusLine.isTerminal();
    }
  }

  private void converse(String prompt) {
    // While a line is being edited, the reader takes Ctrl-C for itself.
    terminal.handle(Terminal.Signal.INT, interrupt(Thread.currentThread()));
    boolean goOn = true;
    while (goOn && !hasInputEnded) {
      try {
        goOn = readAndPerform(prompt);
      } catch (UserInterruptException lineDropped) {
        // Ctrl-C drops the line, and the next prompt shows that.
      } catch (IOException | IllegalArgumentException trouble) {
        terminal.writer().println(TextTable.harmless(Errors.sentence(trouble)));
      }
      var _ = Thread.interrupted();
      terminal.flush();
    }
  }

  /** The last line of a script may lack its newline. */
  private boolean readAndPerform(String prompt) throws IOException {
    try {
      return perform(reader.readLine(prompt).strip());
    } catch (EndOfFileException end) {
      hasInputEnded = true;
      String line = Strings.nullToEmpty(end.getPartialLine()).strip();
      if (Command.find(line).isEmpty() && !TypedStatements.of(line).rest().isEmpty()) {
        session.noteNotDone(line);
        throw new IllegalArgumentException(
            "The last statement has no semicolon, so its line was not asked.", end);
      }
      return !line.isEmpty() && perform(line);
    }
  }

  private static Terminal.SignalHandler interrupt(Thread thread) {
    return _ -> thread.interrupt();
  }

  /** Runs a line or a pasted block up to its first error, and returns false to leave. */
  private boolean perform(String text) throws IOException {
    Deque<String> parts = new ArrayDeque<>(TypedStatements.of(text + "\n;").complete());
    try {
      for (; !parts.isEmpty(); parts.removeFirst()) {
        if (!performPart(parts.getFirst())) {
          parts.clear();
          return false;
        }
      }
      return true;
    } finally {
      parts.forEach(session::noteNotDone);
    }
  }

  private boolean performPart(String line) throws IOException {
    if (line.contains("\uFFFD")) {
      throw new IllegalArgumentException("That is not text in UTF-8, and was not asked.");
    }
    if (!Command.isOne(line)) {
      session.ask(line);
      return true;
    }
    String[] words = CharMatcher.is(';').trimTrailingFrom(line).split("\\s+", 2);
    Optional<Command> command = Command.find(words[0]);
    if (command.isEmpty()) {
      throw new IllegalArgumentException("There is no command " + words[0] + ". \\? lists them.");
    }
    session.obey(command.get(), words.length > 1 ? words[1] : "");
    return command.get() != Command.QUIT;
  }
}
