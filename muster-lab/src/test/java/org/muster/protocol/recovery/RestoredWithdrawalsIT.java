package org.muster.protocol.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.protocol.recovery.LostDiskIT.shell;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.SiteConfiguration.Identity;

/** Real peers that are restored from a backup which has rows that were withdrawn after it. */
class RestoredWithdrawalsIT {
  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(4));

  @TempDir Path folder;

  @Test
  void theMachineRepeatsItsWithdrawalsOnce() throws Exception {
    PactSite site = pact.site(1);
    ingest(site, "192.0.2.1", 1);
    long mistake = ingest(site, "192.0.2.2", 10);
    ingest(site, "192.0.2.3", 100);
    succeed(site, "backup", configuration(site), archive());
    succeed(site, "batches", "withdraw", mistake);
    succeed(site, "erase", "192.0.2.3");

    site.process().kill();
    restore(site);
    succeed(site, "site", "accept-loss");
    assertThat(bytes(site)).isEqualTo(1);

    ingest(site, "192.0.2.3", 100);
    ingest(site, "192.0.2.3", 1_000);
    restart(site);
    assertThat(bytes(site)).isEqualTo(1_001);
  }

  @Test
  void anotherMachineHearsFromTheWitnessesThatWithdrawalsAreLost() throws Exception {
    PactSite site = pact.site(2);
    ingest(site, "192.0.2.1", 1);
    ingest(site, "192.0.2.3", 100);
    succeed(site, "backup", configuration(site), archive());
    succeed(site, "erase", "192.0.2.3");

    site.process().kill();
    Path key = ConfigurationFile.read(configuration(site)).identity().key();
    shell("rm", "-r", Identity.marksBeside(key).toString());
    restore(site);
    assertThat(muster(site, "status").out()).contains("withdrawn or erased are back");
    succeed(site, "erase", "192.0.2.3");
    long reused = ingest(site, "192.0.2.4", 0);
    restart(site);
    assertThat(muster(site, "batches", "withdraw", reused).err()).contains("Nothing was withdrawn");

    Launcher.Result unaware = muster(site, "site", "accept-loss");
    assertThat(unaware.exit()).isNotZero();
    assertThat(unaware.err()).contains("withdrawn or erased are back");
    assertThatThrownBy(
            () -> site.client().call("POST", "/v1/recovery/accept", BodyPublishers.noBody()))
        .hasMessageContaining("withdrawn or erased are back");
    assertThat(site.client().status().recovering()).isTrue();

    succeed(site, "site", "accept-loss", "--withdrawals-too");
    assertThat(bytes(site)).isEqualTo(1);
    restart(site);
    assertThat(muster(site, "status").out()).doesNotContain("withdrawn");
  }

  private void restore(PactSite site) throws Exception {
    shell("rm", "-r", site.stateDir());
    succeed(site, "restore", configuration(site), archive());
    pact.get().start(List.of(site));
    assertThat(site.client().status().recovering()).isTrue();
  }

  private static void restart(PactSite site) throws IOException {
    site.process().kill();
    pact.get().start(List.of(site));
  }

  private Path archive() {
    return folder.resolve("site.zip");
  }

  private static Path configuration(PactSite site) {
    return Path.of(site.pidFile()).resolveSibling(site.site() + ".toml");
  }

  private static long ingest(PactSite site, String source, long bytes) throws IOException {
    // Each row has its own port, since one that equals an erased row stays out.
    String csv =
        "ts,src_ip,dst_ip,src_port,proto,packets,bytes\n2027-01-04T13:00:00Z,%s,10.0.0.1,%d,6,1,%<d"
            .formatted(source, bytes);
    return site.client()
        .ingest("flows", BodyPublishers.ofString(csv), UUID.randomUUID().toString())
        .sequence();
  }

  private static long bytes(PactSite site) throws IOException {
    String sql = "SELECT sum(bytes) FROM flows WHERE site = '" + site.site() + "'";
    return site.client()
        .ask(Question.of(sql).withMinCoverage(0.5))
        .rows()
        .getFirst()
        .getFirst()
        .asLong();
  }

  private static void succeed(PactSite site, Object... arguments) throws Exception {
    Launcher.Result result = muster(site, arguments);
    assertThat(result.exit()).as(result.err()).isZero();
  }

  private static Launcher.Result muster(PactSite site, Object... arguments) throws Exception {
    return Launcher.muster(
        Map.of("MUSTER_URL", site.url().toString(), "MUSTER_TOKEN", site.token()), arguments);
  }
}
