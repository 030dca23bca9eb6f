package org.muster.cli.asking;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.ListOptions;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.client.display.Format;
import org.muster.client.display.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "saved", description = "Keep questions for everyone at this site.")
public final class SavedCommand {
  private static final String PATH = "/v1/saved-questions";

  @Spec private CommandSpec spec;

  @Command(description = "Save a question with its terms and lists, or replace one of yours.")
  void add(
      @Mixin PeerOptions peer,
      @Mixin TermsOptions terms,
      @Mixin ListOptions lists,
      @Option(
              names = "--description",
              paramLabel = "<text>",
              defaultValue = "",
              description = "What it is for.")
          String description,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "SQL", description = "One SELECT, or - for standard input.")
          String text)
      throws IOException {
    Question question = terms.question(QueryCommand.sqlOf(text));
    peer.client()
        .save(name, description, question.withTables(lists.read(spec.commandLine().getErr())));
  }

  @Command(description = "List the site's saved questions.")
  void list(@Mixin PeerOptions peer, @Mixin Listing listing) throws IOException {
    listing.print(
        spec,
        peer.client().get(PATH).path("saved_questions"),
        List.of("name", "saved by", "saved", "description", "question"),
        entry ->
            List.of(
                entry.path("name").asText(),
                entry.path("saved_by").asText(),
                entry.path("saved_at").asText(),
                Listing.brief(entry.path("description").asText()),
                Listing.brief(entry.at("/question/sql").asText())));
  }

  @Command(description = "Print a saved question's SQL.")
  void show(@Mixin PeerOptions peer, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    sqlOf(peer.client(), name)
        .lines()
        .map(line -> TextTable.harmless(line.replace('\t', ' ')))
        .forEach(spec.commandLine().getOut()::println);
  }

  @Command(description = "Ask a saved question. The exit codes are those of `muster query`.")
  int ask(
      @Mixin PeerOptions peer,
      @Option(
              names = "--format",
              paramLabel = "<format>",
              defaultValue = "table",
              description = "table (the default), vertical, csv or json.")
          Format format,
      @Parameters(index = "0", paramLabel = "NAME") String name,
      @Parameters(index = "1..*", paramLabel = "VALUE", description = "For $1, $2 and so on.")
          String @Nullable [] values)
      throws IOException {
    MusterClient client = peer.client();
    try {
      AnswerPrinter.printAll(
          spec.commandLine(),
          client,
          client.askSaved(name, requireNonNullElse(values, new String[0])),
          format,
          false,
          false);
      return ExitCode.OK;
    } catch (PeerException error) {
      return QueryCommand.report(spec.commandLine(), error, sqlOf(client, name), format);
    }
  }

  @Command(description = "Delete a saved question, and stop it if it is standing.")
  void remove(@Mixin PeerOptions peer, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    peer.client().call("DELETE", MusterClient.path(PATH, name), BodyPublishers.noBody());
  }

  private static String sqlOf(MusterClient client, String name) throws IOException {
    return client.get(MusterClient.path(PATH, name)).at("/question/sql").asText();
  }
}
