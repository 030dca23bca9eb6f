package org.muster.cli.operating;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.client.display.TextTable;
import org.muster.peer.access.TokenFile;
import org.muster.peer.access.TokenLimits;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.configuration.ConfigurationFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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
          Set<Right> rights,
      @Option(
              names = "--expires-in",
              paramLabel = "<time>",
              description = "Such as 90d. Default: never.")
          @Nullable Duration lifetime,
      @Option(
              names = "--share",
              paramLabel = "<percent>",
              description = "How much of the site's hourly budgets it may take, such as 25%%.")
          @Nullable String share)
      throws IOException {
    if (share != null && !share.matches("(100|[1-9][0-9]?)%")) {
      throw new ParameterException(
          spec.commandLine(), "Give --share from 1% to 100%, with the sign.");
    }
    TokenLimits limits =
        new TokenLimits(
            lifetime == null ? null : Instant.now().plus(lifetime).truncatedTo(ChronoUnit.SECONDS),
            share == null ? null : Integer.valueOf(share.replace("%", "")));
    spec.commandLine().getOut().println(site.tokens().add(name, rights, limits));
  }

  @Command(name = "list", description = "Show who has a token, and with which rights.")
  void list(@Mixin Site site) throws IOException {
    List<List<String>> rows = site.tokens().read().stream().map(TokenCommand::row).toList();
    spec.commandLine()
        .getOut()
        .println(TextTable.of(List.of("name", "rights", "made", "expires", "share"), rows).strip());
  }

  private static List<String> row(TokenFile.Entry entry) {
    TokenLimits limits = entry.limits();
    return List.of(
        entry.caller().name(),
        entry.rights(),
        entry.made().toString(),
        Objects.toString(limits.expires(), "never") + (limits.hasExpired() ? " (expired)" : ""),
        limits.percent() == null ? "" : limits.percent() + "%");
  }

  @Command(name = "revoke", description = "End a token.")
  void revoke(@Mixin Site site, @Parameters(paramLabel = "NAME") String name) throws IOException {
    site.tokens().revoke(name);
  }
}
