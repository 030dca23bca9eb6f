package org.muster.cli.options;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.muster.client.Profiles.Profile;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.SiteConfiguration;

/** Where the package and its service keep a site's files. */
public final class Installation {
  public static final Path CONFIGURATION_FOLDER = Path.of("/etc/muster");
  public static final Path STATE_FOLDER = Path.of("/var/lib/muster");

  private Installation() {}

  /** The installed peer and its operator's token, for a user who may read them. */
  static Optional<Profile> operator() throws IOException {
    Path token = CONFIGURATION_FOLDER.resolve("token");
    if (!Files.isReadable(token)) {
      return Optional.empty();
    }
    SiteConfiguration.Api api =
        ConfigurationFile.read(CONFIGURATION_FOLDER.resolve("muster.toml")).api();
    // With TLS, only the operator knows the name in the certificate.
    return api.tlsCertificate() != null
        ? Optional.empty()
        : Optional.of(
            new Profile(URI.create("http://" + api.listen()), Files.readString(token).strip()));
  }
}
