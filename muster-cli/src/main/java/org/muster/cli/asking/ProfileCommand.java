package org.muster.cli.asking;

import java.io.IOException;
import java.util.SortedMap;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import org.muster.client.Profiles;
import org.muster.client.Profiles.Profile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "profile", description = "Save a peer's address and token, to type them no more.")
public final class ProfileCommand {
  @Spec private CommandSpec spec;

  @Command(description = "Try the address and token, and save them.")
  void save(
      @Mixin PeerOptions peer,
      @Parameters(
              paramLabel = "NAME",
              defaultValue = Profiles.DEFAULT_NAME,
              description = "Without one, it is the profile that commands use unless told.")
          String name)
      throws IOException {
    Profile profile = peer.resolve();
    String site = new MusterClient(profile.url(), profile.token()).status().site();
    SortedMap<String, Profile> profiles = Profiles.all();
    profiles.put(name, profile);
    Profiles.save(profiles);
    spec.commandLine().getOut().printf("Saved %s as '%s' in %s.%n", site, name, Profiles.file());
  }

  @Command(description = "Show the saved profiles, without their tokens.")
  void list() throws IOException {
    Profiles.all()
        .forEach(
            (name, profile) -> spec.commandLine().getOut().println(name + "  " + profile.url()));
  }

  @Command(description = "Forget a profile.")
  void remove(@Parameters(paramLabel = "NAME") String name) throws IOException {
    SortedMap<String, Profile> profiles = Profiles.all();
    if (profiles.remove(name) == null) {
      throw new IOException("There is no profile '" + name + "'.");
    }
    Profiles.save(profiles);
  }
}
