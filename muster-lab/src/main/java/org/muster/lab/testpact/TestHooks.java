package org.muster.lab.testpact;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Engine;
import org.muster.lab.emulation.EmulatedNetwork;
import org.muster.lab.emulation.Emulation;
import org.muster.peer.process.PeerHooks;
import org.muster.runtime.transport.TrafficShaper;
import org.muster.store.SiteStore;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;

/**
 * What a test pact adds to its peers: synthetic logs, an emulated network, and an older plan
 * version. Each site's settings lie in a file of their own beside its configuration, which the
 * released program never reads.
 */
public final class TestHooks implements PeerHooks {
  /** A switch that is off is left out, so that the peers of a build that lacks it can be run. */
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .withConfigOverride(
              boolean.class,
              override ->
                  override.setIncludeAsProperty(
                      JsonInclude.Value.construct(JsonInclude.Include.NON_DEFAULT, null)))
          .build();

  private static final String ALONE = "alone";

  record Settings(
      String site, @Nullable LogDesign logs, @Nullable Emulation emulation, boolean older) {
    void writeBeside(Path configuration) throws IOException {
      JSON.writeValue(beside(configuration).toFile(), this);
    }
  }

  private final Map<String, Settings> bySite = new HashMap<>();

  private boolean isWholePact;

  public TestHooks(List<Path> configurations) throws IOException {
    for (Path configuration : configurations) {
      Settings settings = JSON.readValue(beside(configuration).toFile(), Settings.class);
      bySite.put(settings.site(), settings);
      isWholePact |= Files.exists(configuration.resolveSibling("../../" + ALONE));
    }
  }

  /**
   * Notes whether a test pact has just one site. The note lies outside of that site's own folders,
   * as an operator's knowledge does, so it does not go back in time with them.
   */
  static void noteWhetherAlone(Path pactFolder, boolean isAlone) throws IOException {
    if (isAlone) {
      Files.write(pactFolder.resolve(ALONE), new byte[0]);
    } else {
      Files.deleteIfExists(pactFolder.resolve(ALONE));
    }
  }

  /** So a test pact of one restarts by its command alone. */
  @Override
  public boolean hasRealHosts() {
    return false;
  }

  @Override
  public boolean opensPact() {
    return isWholePact;
  }

  @Override
  public Closeable storeOpened(String site, SiteStore store) throws IOException {
    LogDesign logs = settings(site).logs();
    return logs == null ? () -> {} : Feeder.start(store, logs, site)::close;
  }

  @Override
  public TrafficShaper trafficShaper(String site) {
    Emulation emulation = settings(site).emulation();
    return emulation == null ? TrafficShaper.NONE : new EmulatedNetwork(site, emulation);
  }

  @Override
  public Engine engine(String site, Engine own) {
    return settings(site).older() ? new OlderEngine(own) : own;
  }

  private Settings settings(String site) {
    return Objects.requireNonNull(bySite.get(site));
  }

  private static Path beside(Path configuration) {
    return configuration.resolveSibling(configuration.getFileName() + ".test.json");
  }
}
