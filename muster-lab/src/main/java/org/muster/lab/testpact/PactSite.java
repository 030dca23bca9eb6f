package org.muster.lab.testpact;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.muster.client.MusterClient;

/** One entry of {@code cluster.json}. Sites of one process share its pid file and command. */
public record PactSite(
    String site,
    String kind,
    String region,
    URI url,
    String token,
    String peerAddress,
    String sqlAddress,
    String stateDir,
    String pidFile,
    String logFile,
    List<String> command) {
  public MusterClient client() {
    return new MusterClient(url, token);
  }

  public SiteProcess process() {
    return new SiteProcess(command, Path.of(pidFile), Path.of(logFile));
  }

  public PactSite withCommand(List<String> other) {
    return new PactSite(
        site, kind, region, url, token, peerAddress, sqlAddress, stateDir, pidFile, logFile, other);
  }
}
