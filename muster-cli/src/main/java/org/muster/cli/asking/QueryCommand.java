package org.muster.cli.asking;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.ListOptions;
import org.muster.cli.options.PeerOptions;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.client.display.Errors;
import org.muster.client.display.Format;
import org.muster.client.display.ProgressLine;
import org.muster.client.display.StatusLine;
import org.muster.client.display.TextTable;
import org.muster.client.lists.ListTable;
import org.muster.core.files.TextInput;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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

  @Option(
      names = "--missing-from",
      paramLabel = "<ID>",
      description =
          "In place of SQL: ask that answer's question of the sites that it lacks, over their logs until the same instant.")
  private @Nullable String earlier;

  @Parameters(
      paramLabel = "SQL",
      arity = "0..1",
      description = "One SELECT, or - to read it from standard input.")
  private @Nullable String text;

  @Override
  public Integer call() throws IOException {
    CommandLine command = spec.commandLine();
    MusterClient client = peer.client();
    Answer lacking = earlierAnswer(client);
    Question question = lacking == null ? ownQuestion() : forThoseMissingFrom(lacking, client);
    try {
      Answer answer = ProgressLine.ask(client, question, command.getErr(), StatusLine.isTerminal());
      if (lacking != null) {
        // Only the answer shows which version of a named list the peer has added.
        checkLists(lacking, hashesOfLists(answer), "It has changed since, so ask all sites again.");
      }
      AnswerPrinter.printAll(command, client, answer, format, wholeManifest, withContext);
      return ExitCode.OK;
    } catch (PeerException error) {
      return report(command, error, question.sql(), format);
    }
  }

  /** Returns null if the question is given as SQL. */
  private @Nullable Answer earlierAnswer(MusterClient client) throws IOException {
    if (text != null && earlier == null) {
      return null;
    }
    Question blank = terms.question("");
    if (text != null
        || earlier == null
        || blank.asOf().isPresent()
        || !(blank.addressees() instanceof Addressees.All)) {
      throw new ParameterException(
          spec.commandLine(),
          "Give either SQL, or --missing-from, which also sets the sites and the time.");
    }
    return client.fetch(earlier);
  }

  private Question ownQuestion() throws IOException {
    return terms
        .question(sqlOf(requireNonNull(text)))
        .withTables(lists.read(spec.commandLine().getErr()));
  }

  /** Throws if any of these lists is not the one that the answer read under its name. */
  private void checkLists(Answer answer, Map<String, String> hashes, String advice)
      throws IOException {
    for (JsonNode read : listsOf(answer)) {
      String name = read.path("name").asText();
      if (hashes.containsKey(name) && !read.path("sha256").asText().equals(hashes.get(name))) {
        throw new ParameterException(
            spec.commandLine(),
            "That answer read another list as %s, of %d rows. %s"
                .formatted(name, read.path("rows").asInt(), advice));
      }
    }
  }

  private static Map<String, String> hashesOfLists(Answer answer) throws IOException {
    return listsOf(answer)
        .valueStream()
        .collect(toMap(list -> list.path("name").asText(), list -> list.path("sha256").asText()));
  }

  private static JsonNode listsOf(Answer answer) throws IOException {
    return new ObjectMapper().readTree(answer.json()).path("lists");
  }

  private Question forThoseMissingFrom(Answer answer, MusterClient client) throws IOException {
    Map<String, ListTable> tables = lists.read(spec.commandLine().getErr());
    Map<String, String> hashes = new HashMap<>();
    tables.forEach((name, list) -> hashes.put(name, ListOptions.identify(name, list).sha256()));
    checkLists(answer, hashes, "Attach the same file.");
    Set<String> members = client.members().stream().map(MusterClient.Member::site).collect(toSet());
    for (Answer.Missing each : answer.manifest().missing()) {
      if (!members.contains(each.site())) {
        spec.commandLine()
            .getErr()
            .println(TextTable.harmless(each.site() + " has left the pact, and is not asked."));
      }
    }
    spec.commandLine().getErr().flush();
    return terms.question("").forThoseMissingFrom(answer, members).withTables(tables);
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
