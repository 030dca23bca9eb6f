package org.muster.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.muster.cli.asking.BudgetCommand;
import org.muster.cli.asking.ExportCommand;
import org.muster.cli.asking.FetchCommand;
import org.muster.cli.asking.HistoryCommand;
import org.muster.cli.asking.ListCommand;
import org.muster.cli.asking.ProfileCommand;
import org.muster.cli.asking.QueryCommand;
import org.muster.cli.asking.ResolveCommand;
import org.muster.cli.asking.SavedCommand;
import org.muster.cli.asking.ShellCommand;
import org.muster.cli.asking.StandingCommand;
import org.muster.cli.asking.VerifyCommand;
import org.muster.cli.enrolling.PactCommand;
import org.muster.cli.enrolling.SiteCommand;
import org.muster.cli.enrolling.StewardCommand;
import org.muster.cli.launching.PrepareCommand;
import org.muster.cli.operating.AuditCommand;
import org.muster.cli.operating.BackupCommand;
import org.muster.cli.operating.BatchesCommand;
import org.muster.cli.operating.EraseCommand;
import org.muster.cli.operating.GrantCommand;
import org.muster.cli.operating.HeldCommand;
import org.muster.cli.operating.ImportCommand;
import org.muster.cli.operating.ImportsCommand;
import org.muster.cli.operating.MembersCommand;
import org.muster.cli.operating.PeerCommand;
import org.muster.cli.operating.ReplayCommand;
import org.muster.cli.operating.RestoreCommand;
import org.muster.cli.operating.StatusCommand;
import org.muster.cli.operating.TokenCommand;
import org.muster.client.Connections;
import org.muster.client.display.Durations;
import org.muster.client.display.Errors;
import org.muster.core.roster.InvalidRecordException;
import org.muster.core.runtime.Release;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code muster} program.
 *
 * <p>A command reports trouble that its user can mend by throwing an {@link IOException} whose
 * message says what to do. That is printed alone. Any other exception is a bug, and shows its
 * trace.
 */
@Command(
    name = "muster",
    description = "Exact SQL across the sites of a pact, with no operator.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    scope = ScopeType.INHERIT)
public final class Main {
  /** The released commands, in the order in which the help lists them. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          ShellCommand.class,
          QueryCommand.class,
          FetchCommand.class,
          ExportCommand.class,
          HistoryCommand.class,
          SavedCommand.class,
          StandingCommand.class,
          ListCommand.class,
          ResolveCommand.class,
          ImportCommand.class,
          ImportsCommand.class,
          VerifyCommand.class,
          BatchesCommand.class,
          HeldCommand.class,
          EraseCommand.class,
          ReplayCommand.class,
          AuditCommand.class,
          TokenCommand.class,
          GrantCommand.class,
          BudgetCommand.class,
          ProfileCommand.class,
          PeerCommand.class,
          PrepareCommand.class,
          StatusCommand.class,
          MembersCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          SiteCommand.class,
          StewardCommand.class,
          PactCommand.class,
          AutoComplete.GenerateCompletion.class,
          ManualCommand.class);

  /** What the JVM puts in the place of bytes that it cannot decode. */
  private static final String UNREADABLE = "\uFFFD";

  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Muster " + Release.VERSION};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    // Otherwise picocli opens every jar, in search of Groovy.
    System.setProperty("picocli.disable.closures", "true");
    int code = execute(List.of(), arguments, System.out, System.err);
    Connections.closeForGood();
    System.exit(code);
  }

  /** Runs the program with some commands added to the released ones, and exits. */
  public static void run(List<Class<?>> added, String[] arguments) {
    System.exit(execute(added, arguments, System.out, System.err));
  }

  /** Runs the program, and returns its exit code. */
  static int execute(List<Class<?>> added, String[] arguments, PrintStream out, PrintStream err) {
    if (Stream.of(arguments).anyMatch(argument -> argument.contains(UNREADABLE))) {
      err.println(
          "An argument holds bytes that are not text in this locale. Set LC_ALL to a UTF-8 locale"
              + " that is installed, or give SQL on standard input, with - in its place.");
      return ExitCode.USAGE;
    }
    CommandLine program = new CommandLine(new Main());
    commandsFor(Stream.concat(COMMANDS.stream(), added.stream()).toList(), arguments)
        .forEach(program::addSubcommand);
    PrintWriter output = new PrintWriter(out, true, UTF_8);
    int code =
        program
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Main::duration)
            .setOut(output)
            .setExpandAtFiles(false)
            .setOverwrittenOptionsAllowed(true)
            .setParameterExceptionHandler(Main::reportMisuse)
            .setExecutionExceptionHandler(Main::reportTrouble)
            .execute(arguments);
    // A PrintWriter never throws. This flushes it, and asks whether any write has failed.
    if (output.checkError()) {
      // A reader such as `head` has gone because it has all that it wants.
      if (!(out.equals(System.out) && isOutputAPipe())) {
        err.println("The output is incomplete: its disk is full, or its reader has gone.");
      }
      return code == ExitCode.OK ? ExitCode.SOFTWARE : code;
    }
    return code;
  }

  private static boolean isOutputAPipe() {
    try {
      return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & S_IFMT) == S_IFIFO;
    } catch (IOException unknown) {
      return false;
    }
  }

  /**
   * Returns the commands to load. Reading every command's options takes a quarter of a second, and
   * most runs need only one command.
   */
  private static List<Class<?>> commandsFor(List<Class<?>> all, String[] arguments) {
    List<Class<?>> named =
        all.stream()
            .filter(
                command ->
                    command != AutoComplete.GenerateCompletion.class
                        && command != ManualCommand.class)
            .filter(
                command ->
                    arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    return named.isEmpty() ? all : named;
  }

  private static Duration duration(String text) {
    try {
      return Durations.parse(text);
    } catch (IllegalArgumentException malformed) {
      throw new TypeConversionException(malformed.getMessage());
    }
  }

  private static int reportMisuse(ParameterException misuse, String[] arguments) {
    CommandLine command = misuse.getCommandLine();
    command.getErr().println(misuse.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(misuse, command.getErr())) {
      command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    }
    return ExitCode.USAGE;
  }

  private static int reportTrouble(Exception trouble, CommandLine command, ParseResult parsed)
      throws Exception {
    Exception cause = trouble instanceof UncheckedIOException wrap ? wrap.getCause() : trouble;
    String sentence =
        switch (cause) {
          case InvalidRecordException invalid -> "That will not do: " + invalid.getMessage() + ".";
          case IOException other -> Errors.sentence(other);
          case null, default -> throw trouble;
        };
    command.getErr().println(sentence);
    return ExitCode.SOFTWARE;
  }
}
