package org.muster.cli.operating;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.muster.client.display.TextTable;
import org.muster.peer.access.TokenFile;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.configuration.ConfigurationFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "token",
    description = "Manage this site's tokens. A running peer follows changes at once.")
public final class TokenCommand {
  /** The site whose tokens are meant. */
  static final class Site {
    @Option(names = "--config", required = true, description = "The site's configuration file.")
    private Path configuration;

    TokenFile tokens() throws IOException {
      return TokenFile.of(ConfigurationFile.read(configuration));
    }
  }

  @Spec private CommandSpec spec;

  @Command(name = "add", description = "Make a token, and print it. It cannot be shown again.")
  void add(
      @Mixin Site site,
      @Parameters(paramLabel = "NAME", description = "Shown in every site's audit log.")
          String name,
      @Option(
              names = "--rights",
              split = ",",
              defaultValue = "ask",
              paramLabel = "<right>",
              description = "Any of ask, local, ingest and administer. Default: ask.")
          Set<Right> rights)
      throws IOException {
    spec.commandLine().getOut().println(site.tokens().add(name, rights));
  }

  @Command(name = "list", description = "Show who has a token, and with which rights.")
  void list(@Mixin Site site) throws IOException {
    List<List<String>> rows =
        site.tokens().read().stream()
            .map(entry -> List.of(entry.caller().name(), entry.rights(), entry.made().toString()))
            .toList();
    spec.commandLine()
        .getOut()
        .println(TextTable.of(List.of("name", "rights", "made"), rows).strip());
  }

  @Command(name = "revoke", description = "End a token.")
  void revoke(@Mixin Site site, @Parameters(paramLabel = "NAME") String name) throws IOException {
    site.tokens().revoke(name);
  }
}
