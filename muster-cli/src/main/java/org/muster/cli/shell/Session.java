package org.muster.cli.shell;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.ListOptions;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.client.display.ContextColumns;
import org.muster.client.display.CoverageText;
import org.muster.client.display.Durations;
import org.muster.client.display.Errors;
import org.muster.client.display.Format;
import org.muster.client.display.ProgressLine;
import org.muster.client.display.TextTable;
import org.muster.client.export.Export;
import org.muster.client.lists.ListTable;
import org.muster.core.files.DurableFiles;

/** One analyst's settings and last answer. A user's mistake throws an IllegalArgumentException. */
final class Session {
  /** A scope as the PostgreSQL port takes it, with any verb, or as a bare word. Here that fails. */
  private static final Pattern SETS_SCOPE =
      Pattern.compile(
          "(?im)^\\s*(?!select\\b)(\\w+\\s+){0,2}\"?muster\\.(local|site|kind|region)|\\A(local|only)\\b");

  private static final Pattern SETS_COVERAGE =
      Pattern.compile(
          "(?im)^\\s*(?!select\\b)(\\w+\\s+){0,2}\"?muster\\.min_coverage|\\Acoverage\\b");

  /** What other shells' commands begin with. */
  private static final Pattern OTHER_BACKSLASH = Pattern.compile("^\\s*[/.:!|](?=\\w)");

  private final MusterClient client;
  private final KnownTables catalogue;
  private final Pager pager;
  private final PrintWriter out;
  private Question terms;
  private Format format = Format.TABLE;
  private @Nullable Answer last;
  private boolean withContext;
  private boolean isScopeInDoubt;
  private boolean isCoverageInDoubt;
  private boolean hasFailed;

  /** Whom questions go to when they are no longer local. */
  private Addressees inPact = new Addressees.All();

  Session(MusterClient client, KnownTables catalogue, Pager pager, Question terms) {
    this.client = client;
    this.catalogue = catalogue;
    this.pager = pager;
    this.out = pager.terminal().writer();
    this.terms = terms;
  }

  void ask(String sql) throws IOException {
    if (isScopeInDoubt) {
      throw new IllegalArgumentException(
          "Nothing was asked, since a change of scope has failed."
              + " Give \\local for this site's own logs, or \\only for the pact.");
    } else if (isCoverageInDoubt) {
      throw new IllegalArgumentException(
          "Nothing was asked, since a change of the minimum coverage has failed. Give \\coverage again.");
    }
    long start = System.nanoTime();
    // After a failure, \manifest must not show an earlier question's sites as if they were its own.
    last = null;
    try {
      Answer answer = ProgressLine.ask(client, terms.withSql(sql), out, pager.isScreen());
      show(answer, String.format(Locale.ROOT, " in %.2f s", (System.nanoTime() - start) / 1e9));
      if (answer.nextPage() != null) {
        out.printf(
            Locale.ROOT,
            "Those are the first of %,d rows. `muster query --local` prints them all.%n",
            answer.totalRows());
      }
    } catch (PeerException error) {
      noteNotDone(sql);
      out.print(Errors.explain(error, sql));
      error
          .refusal()
          .filter(refusal -> refusal.reached() > 0)
          .ifPresent(
              refusal ->
                  out.println(
                      "To accept that, type \\coverage "
                          + Math.floorDiv(100 * refusal.reached(), refusal.members()) / 100.0
                          + " and ask again."));
    }
  }

  /** Notes a statement or a command that has failed, or was dropped after one that did. */
  void noteNotDone(String typed) {
    hasFailed = true;
    isScopeInDoubt |=
        SETS_SCOPE.matcher(typed).find()
            || means(typed, Command.LOCAL)
            || means(typed, Command.ONLY);
    isCoverageInDoubt |= SETS_COVERAGE.matcher(typed).find() || means(typed, Command.COVERAGE);
  }

  private static boolean means(String typed, Command command) {
    return typed
        .lines()
        .map(line -> OTHER_BACKSLASH.matcher(line).replaceFirst("\\\\"))
        .anyMatch(command::isMeantIn);
  }

  /** Whether anything that was typed has not been done. */
  boolean hasFailed() {
    return hasFailed;
  }

  void obey(Command command, String argument) throws IOException {
    if (command == Command.FETCH) {
      last = null;
    }
    command.check(argument);
    switch (command) {
      case TABLES -> out.print(catalogue.describe(argument));
      case SITES -> pager.show(members(), "");
      case MANIFEST ->
          pager.show(CoverageText.manifest(last().manifest()), CoverageText.summary(last()));
      case FETCH -> show(client.fetch(required(argument, "an answer's ID")), "");
      case ATTACH -> attach(argument);
      case DETACH -> detach(required(argument, "a table's name"));
      case CONTEXT -> {
        withContext = !withContext;
        out.println("Owners and countries are " + (withContext ? "shown." : "not shown."));
      }
      case LOCAL ->
          // Whoever is in doubt about the scope cannot know which way a switch would turn.
          address(
              terms.addressees() instanceof Addressees.Local && !isScopeInDoubt
                  ? inPact
                  : new Addressees.Local());
      case ONLY -> address(argument.isEmpty() ? new Addressees.All() : sitesCalled(argument));
      case COVERAGE -> setCoverage(argument);
      case DEADLINE -> setDeadline(argument);
      case FORMAT -> setFormat(argument);
      case EXPANDED -> setFormat(format == Format.VERTICAL ? "table" : "vertical");
      case SAVE -> save(Path.of(required(argument, "a file's name")));
      case HELP -> out.print(Command.help());
      case QUIT -> out.flush();
    }
  }

  private void show(Answer stored, String timing) throws IOException {
    last = stored;
    Answer answer =
        withContext && format != Format.JSON ? ContextColumns.addTo(stored, client) : stored;
    int rows = answer.rows().size();
    pager.show(
        format.render(answer),
        String.format(Locale.ROOT, "(%,d row%s%s)\n", rows, rows == 1 ? "" : "s", timing)
            + CoverageText.summary(answer));
  }

  private String members() throws IOException {
    return TextTable.of(
        List.of("site", "kind", "region"),
        client.members().stream()
            .map(member -> List.of(member.site(), member.kind(), member.region()))
            .toList());
  }

  private void attach(String argument) throws IOException {
    if (argument.isEmpty()) {
      out.print(
          TextTable.of(
              List.of("table", "rows", "columns"),
              terms.tables().entrySet().stream()
                  .map(
                      table ->
                          List.of(
                              table.getKey(),
                              Integer.toString(table.getValue().rows().size()),
                              String.join(
                                  ", ",
                                  table.getValue().columns().stream()
                                      .map(ListTable.Column::name)
                                      .toList())))
                  .toList()));
      return;
    }
    String[] words = argument.split("\\s+", 2);
    // If this fails, no question may take an earlier list for the new one.
    forget(Ascii.toLowerCase(words[0]));
    if (words.length < 2 || !words[0].matches("[a-z_][a-z0-9_]*")) {
      throw new IllegalArgumentException(
          "Give a name in lower case and a file, as in \\attach iocs iocs.txt.");
    }
    Map<String, ListTable> tables = new LinkedHashMap<>(terms.tables());
    tables.put(words[0], ListOptions.read(words[0], Path.of(words[1]), out));
    terms = terms.withTables(tables);
  }

  private void detach(String name) {
    if (!terms.tables().containsKey(name)) {
      throw new IllegalArgumentException("No table " + name + " is attached. \\attach lists them.");
    }
    forget(name);
    out.println(name + " is no longer attached.");
  }

  private void forget(String name) {
    terms = terms.withTables(Maps.filterKeys(terms.tables(), other -> !other.equals(name)));
  }

  private Addressees sitesCalled(String argument) throws IOException {
    var members = client.members();
    List<String> names = new ArrayList<>();
    List<String> kinds = new ArrayList<>();
    List<String> regions = new ArrayList<>();
    for (String word : Splitter.onPattern("[,\\s]+").split(argument)) {
      if (members.stream().anyMatch(member -> member.site().equals(word))) {
        names.add(word);
      } else if (members.stream().anyMatch(member -> member.kind().equals(word))) {
        kinds.add(word);
      } else if (members.stream().anyMatch(member -> member.region().equals(word))) {
        regions.add(word);
      } else {
        throw new IllegalArgumentException(
            "'" + word + "' is no site, kind or region. \\sites lists them.");
      }
    }
    return new Addressees.Sites(names, kinds, regions);
  }

  private void address(Addressees addressees) {
    isScopeInDoubt = false;
    if (!(terms.addressees() instanceof Addressees.Local)) {
      inPact = terms.addressees();
    }
    terms = terms.addressedTo(addressees);
    out.println(
        switch (addressees) {
          case Addressees.Sites sites -> TextTable.harmless("Questions go only to: " + sites + ".");
          case Addressees.All _ -> "Questions go to every site.";
          case Addressees.Local _ ->
              "Questions read this site's own logs, unmasked, and go nowhere.";
        });
  }

  private void setCoverage(String argument) {
    if (!argument.isEmpty()) {
      Double share = Doubles.tryParse(argument);
      if (share == null || !(share >= 0 && share <= 1)) {
        throw new IllegalArgumentException("Give a share from 0 to 1, such as 0.95.");
      }
      terms = terms.withMinCoverage(share);
    }
    isCoverageInDoubt = false;
    out.println("The minimum coverage is " + terms.minCoverage() + ".");
  }

  private void setDeadline(String argument) {
    if (!argument.isEmpty()) {
      terms = terms.withDeadline(Durations.parse(argument));
    }
    out.println("The deadline is " + terms.deadline().toMillis() / 1000.0 + " s.");
  }

  private void setFormat(String name) {
    if (!name.isEmpty()) {
      format =
          Enums.getIfPresent(Format.class, name.toUpperCase(Locale.ROOT))
              .toJavaUtil()
              .orElseThrow(
                  () -> new IllegalArgumentException("Choose " + Command.FORMAT.purpose + "."));
    }
    out.println("The format is " + format.name().toLowerCase(Locale.ROOT) + ".");
  }

  private void save(Path file) throws IOException {
    Answer answer = last();
    StringWriter text = new StringWriter();
    if (file.toString().endsWith(".json")) {
      for (Optional<Answer> page = Optional.of(answer);
          page.isPresent();
          page = client.pageAfter(page.get())) {
        text.write(Format.JSON.render(page.get()));
      }
    } else {
      Export.CSV.write(answer, null, List.of(), text);
    }
    DurableFiles.overwrite(file, text.toString());
    out.print("Saved " + file + ", which " + CoverageText.summary(last()));
  }

  private Answer last() {
    if (last == null) {
      throw new IllegalArgumentException("There is no answer yet. Ask a question, or \\fetch one.");
    }
    return last;
  }

  private static String required(String argument, String what) {
    if (argument.isEmpty()) {
      throw new IllegalArgumentException("Give " + what + ".");
    }
    return argument;
  }
}
