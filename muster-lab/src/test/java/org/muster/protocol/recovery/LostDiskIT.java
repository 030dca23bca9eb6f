package org.muster.protocol.recovery;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.lab.testpact.Launcher.run;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.MusterClient.Receipt;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

/** Real peers that come back with an empty or an older state folder. */
class LostDiskIT {
  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(4));

  @Test
  void aWipedSiteIsLeftOutUntilItsLossIsAccepted() throws Exception {
    PactSite site = pact.site(1);
    Receipt lost = ingest(site, 100);
    site.process().kill();
    shell("rm", "-r", site.stateDir());
    pact.get().start(List.of(site));
    assertRecovering(site);

    Receipt meanwhile = ingest(site, 7);
    assertThat(meanwhile.sequence()).isEqualTo(lost.sequence());
    assertThat(meanwhile.snapshot()).isNotEqualTo(lost.snapshot());
    restart(site);
    assertRecovering(site);

    site.client().acceptLoss();
    assertCounted(site, meanwhile, 7);
    restart(site);
    assertCounted(site, meanwhile, 7);
    assertThat(ask(site).warnings())
        .anyMatch(
            warning -> warning.code().equals("gaps") && warning.message().contains("lost_logs"));

    assertThat(gapsOfList(site)).containsExactly("lost_logs");
    site.client().ingest("blocklist", BodyPublishers.ofString("network\n192.0.2.0/24\n"), "list");
    restart(site);
    assertThat(gapsOfList(site)).isEmpty();
  }

  static List<String> gapsOfList(PactSite site) throws IOException {
    Question question = Question.of("SELECT count(*) FROM blocklist").withMinCoverage(0.1);
    return site.client().ask(question).manifest().covered().stream()
        .filter(covered -> covered.site().equals(site.site()))
        .collect(onlyElement())
        .gaps()
        .stream()
        .map(Answer.Gap::cause)
        .toList();
  }

  @Test
  void anOlderDiskIsNoticedThoughEveryPeerWasKilled(@TempDir Path copy) throws Exception {
    PactSite site = pact.site(2);
    Receipt kept = ingest(site, 1);
    site.process().kill();
    shell("cp", "-aT", site.stateDir(), copy.toString());
    pact.get().start(List.of(site));
    assertCounted(site, kept, 1);

    ingest(site, 10);
    for (PactSite each : pact.sites()) {
      each.process().kill();
    }
    shell("rm", "-r", site.stateDir());
    shell("cp", "-aT", copy.toString(), site.stateDir());
    pact.get().start(pact.sites());
    assertRecovering(site);

    site.client().acceptLoss();
    assertCounted(site, kept, 1);
    assertThat(ingest(site, 5).sequence()).isEqualTo(kept.sequence() + 1);
  }

  private static void assertRecovering(PactSite site) throws IOException {
    assertThat(site.client().status().recovering()).isTrue();
    assertThat(ask(site).manifest().missing())
        .contains(new Answer.Missing(site.site(), "recovering"));
  }

  private static void assertCounted(PactSite site, Receipt receipt, long bytes) throws IOException {
    assertThat(site.client().status().recovering()).isFalse();
    Answer answer = ask(site);
    assertThat(answer.manifest().covered())
        .extracting(Answer.Covered::snapshot)
        .contains(receipt.snapshot());
    assertThat(answer.rows().getFirst().getFirst().asLong()).isEqualTo(bytes);
  }

  private static Answer ask(PactSite site) throws IOException {
    String sql = "SELECT sum(bytes) FROM flows WHERE site = '" + site.site() + "'";
    return site.client().ask(Question.of(sql).withMinCoverage(0.75));
  }

  static Receipt ingest(PactSite site, long bytes) throws IOException {
    String csv = "ts,src_ip,dst_ip,proto,packets,bytes\n2027-01-04T13:00:00Z,::1,::2,6,1," + bytes;
    return site.client()
        .ingest("flows", BodyPublishers.ofString(csv), UUID.randomUUID().toString());
  }

  private static void restart(PactSite site) throws IOException {
    site.process().kill();
    pact.get().start(List.of(site));
  }

  static void shell(String... command) throws Exception {
    assertThat(run(Map.of(), List.of(command)).exit()).isZero();
  }
}
