package org.muster.cli.options;

import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.client.MusterClient;
import org.muster.client.Profiles;
import org.muster.client.Profiles.Profile;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * Chooses the peer that a command talks to. It looks at the options, the environment, the saved
 * profiles and the site that is installed on this machine, in that order.
 */
public final class PeerOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--url", description = "The peer's address. Default: MUSTER_URL.")
  private @Nullable URI url;

  @Option(names = "--token", description = "A token of that site. Default: MUSTER_TOKEN.")
  private @Nullable String token;

  @Option(
      names = "--profile",
      paramLabel = "<name>",
      description = "A saved address and token; see `muster profile`. Default: MUSTER_PROFILE.")
  private @Nullable String profile;

  public MusterClient client() throws IOException {
    Profile chosen = resolve();
    return new MusterClient(chosen.url(), chosen.token());
  }

  public Profile resolve() throws IOException {
    Optional<URI> address = Optional.ofNullable(url).or(() -> environment("URL").map(this::uri));
    Optional<String> secret = Optional.ofNullable(token).or(() -> environment("TOKEN"));
    // A saved token is never sent to an address that was not saved with it.
    Profile chosen =
        address.isPresent()
            ? new Profile(address.get(), secret.orElseThrow(() -> misuse("Give --token too.")))
            : saved(secret);
    if (chosen.url().getHost() == null
        || !Objects.toString(chosen.url().getScheme()).matches("https?")) {
      throw misuse("The URL must look like http://127.0.0.1:8400.");
    }
    return chosen;
  }

  private Profile saved(Optional<String> otherToken) throws IOException {
    Optional<String> name = Optional.ofNullable(profile).or(() -> environment("PROFILE"));
    Optional<Profile> found = Profiles.find(name.orElse(Profiles.DEFAULT_NAME));
    Profile saved =
        (found.isEmpty() && name.isEmpty() ? Installation.operator() : found)
            .orElseThrow(
                () ->
                    misuse(
                        name.map(unknown -> "There is no profile '" + unknown + "'.")
                            .orElse("Give --url and --token, or run `muster profile save` once.")));
    return new Profile(saved.url(), otherToken.orElse(saved.token()));
  }

  /**
   * Reads an environment variable, unless a profile was named on the command line, which overrides
   * the environment.
   */
  private Optional<String> environment(String name) {
    return Optional.ofNullable(System.getenv("MUSTER_" + name)).filter(_ -> profile == null);
  }

  private URI uri(String text) {
    try {
      return URI.create(text);
    } catch (IllegalArgumentException malformed) {
      throw misuse("MUSTER_URL is not a URL: " + malformed.getMessage());
    }
  }

  private ParameterException misuse(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
