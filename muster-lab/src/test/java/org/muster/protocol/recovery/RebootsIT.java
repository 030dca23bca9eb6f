package org.muster.protocol.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.muster.protocol.recovery.LostDiskIT.ingest;
import static org.muster.protocol.recovery.LostDiskIT.shell;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.enrolment.SiteFolder;

/** Real peers whose machines reboot, go back to images, or are replaced. */
class RebootsIT {
  /** The batches of these tests are dated days before the peers' last writes. */
  private static final String OLD = "ts < TIMESTAMP '2027-01-05 00:00:00'";

  private static final String ALL = "true";

  /** The disk and the witnesses end up just as they are after a clean stop and a mere reboot. */
  @Test
  void aBatchThatAnImageHasLostAfterACleanStopIsInAGap(@TempDir Path folder) throws Exception {
    try (TestPact pact = TestPact.up(folder.resolve("pact"), PactDesign.of(3))) {
      PactSite site = pact.site(1);
      List<PactSite> witnesses = List.of(pact.site(0), pact.site(2));
      ingest(site, 1);
      site.process().stop();
      reboot(site, "cp -al $0 $0.image && cp -a $1 $1.image");
      for (PactSite witness : witnesses) {
        witness.process().kill();
      }
      site.process().start();
      Instant time = Instant.now();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> ship(site.client(), time) != null);

      reboot(site, "cp -alf $0.image/. $0 && rm -r $1 && mv $1.image $1");
      pact.start(pact.sites());
      String second =
          "ts BETWEEN TIMESTAMPTZ '%s' AND TIMESTAMPTZ '%s'".formatted(time.minusSeconds(1), time);
      assertThat(gaps(site, second)).containsExactly("rebooted");
    }
  }

  @Test
  void onlyARebootThatNoWitnessOutlastsPutsOldRecordsInDoubt(@TempDir Path folder)
      throws Exception {
    try (TestPact pact = TestPact.up(folder.resolve("pact"), PactDesign.of(3))) {
      PactSite site = pact.site(1);
      ingest(site, 1);
      site.process().kill();
      pact.start(List.of(site));
      assertThat(gaps(site, ALL)).isEmpty();

      reboot(site, "true");
      pact.start(List.of(site));
      assertThat(gaps(site, ALL)).containsExactly("rebooted");
      assertThat(gaps(site, OLD)).isEmpty();
      assertThat(gaps(site, "ts >= TIMESTAMPTZ '" + Instant.now() + "'")).isEmpty();

      // Hard links play the image of the marks, since they keep the inodes as an image does.
      for (PactSite each : pact.sites()) {
        reboot(each, "cp -al $0 $0.image && cp -a $1 $1.image");
      }
      pact.start(pact.sites());
      assertThat(LostDiskIT.gapsOfList(site)).containsExactly("rebooted");
      site.client().acceptLoss(false);
      assertThat(LostDiskIT.gapsOfList(site)).isEmpty();
      ingest(site, 10);
      assertThat(gaps(site, OLD)).isEmpty();
      for (PactSite each : pact.sites()) {
        reboot(each, "cp -alf $0.image/. $0 && rm -r $1 && mv $1.image $1");
      }
      pact.start(pact.sites());
      assertThat(gaps(site, OLD)).containsExactly("rebooted");
      assertThat(LostDiskIT.gapsOfList(site)).containsExactly("rebooted");
    }
  }

  @Test
  void aBatchSaysWhetherItIsNotedAndItsRepeatHasTheSameBody(@TempDir Path folder) throws Exception {
    try (TestPact pact = TestPact.up(folder.resolve("pact"), PactDesign.of(2))) {
      pact.site(1).process().kill();
      HttpResponse<String> alone = post(pact.site(0));
      assertThat(alone.headers().firstValue("Batch-Noted")).contains("false");

      pact.start(List.of(pact.site(1)));
      await()
          .untilAsserted(
              () -> {
                HttpResponse<String> repeat = post(pact.site(0));
                assertThat(repeat.body()).isEqualTo(alone.body());
                assertThat(repeat.headers().firstValue("Batch-Noted")).contains("true");
              });
      assertThat(pact.site(0).client().get("/v1/health").path("unnoted_batches").asLong()).isOne();
    }
  }

  @Test
  void oldRecordsOfAnImportOrAShipperAreSafeOnlyOnceTheyAreNoted(@TempDir Path folder)
      throws Exception {
    try (TestPact pact = TestPact.up(folder.resolve("pact"), PactDesign.of(2))) {
      MusterClient client = pact.site(0).client();
      pact.site(1).process().kill();
      Instant old = Instant.now().minusSeconds(7_200);
      ship(client, Instant.now());
      assertThat(client.endImport()).isTrue();

      assertThatThrownBy(() -> ship(client, old)).hasMessageContaining("is stored, but");
      assertThat(client.endImport()).isFalse();

      pact.start(List.of(pact.site(1)));
      await().atMost(Duration.ofMinutes(1)).until(client::endImport);
      assertThat(ship(client, old).path("rows").asLong()).isOne();
      assertThat(client.get("/v1/held").path("held")).isEmpty();
    }
  }

  private static JsonNode ship(MusterClient client, Instant time) throws IOException {
    String line =
        "{'ts':'%s','src_ip':'::1','dst_ip':'::2','proto':6,'packets':1,'bytes':1}".formatted(time);
    return client.call("POST", "/v1/logs/jsonl", BodyPublishers.ofString(line.replace('\'', '"')));
  }

  @Test
  void aCopyFromAnotherMachineStartsOnlyAfterAMove(@TempDir Path folder) throws Exception {
    try (TestPact pact = TestPact.up(folder.resolve("pact"), PactDesign.of(3))) {
      PactSite site = pact.site(1);
      site.process().kill();
      Files.delete(besideKey(site, ".key.machine"));
      Files.writeString(Path.of(site.stateDir(), "machine"), "another");

      Process copy = site.process().start();
      assertThat(copy.waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(copy.exitValue()).isEqualTo(4);
      assertThat(site.process().lastWords()).contains("another machine", "muster site move");

      new SiteFolder(besideKey(site, ".toml")).move(site.peerAddress(), 0);
      pact.start(List.of(site));
      assertThat(ingest(site, 1).sequence()).isOne();
    }
  }

  /** Empties the site's part of the machine's memory. The command gets its marks and its state. */
  private static void reboot(PactSite site, String whileDown) throws Exception {
    site.process().kill();
    String marks = besideKey(site, ".key.marks").toString();
    shell(
        "sh",
        "-c",
        "rm -r /dev/shm/muster-$(id -u)/$(stat -c %i $0)-* && " + whileDown,
        marks,
        site.stateDir());
  }

  private static Path besideKey(PactSite site, String suffix) {
    return Path.of(site.pidFile()).resolveSibling(site.site() + suffix);
  }

  private static List<String> gaps(PactSite site, String condition) throws IOException {
    Question question = Question.of("SELECT count(*) FROM flows WHERE " + condition);
    return site.client().ask(question.withMinCoverage(1)).manifest().covered().stream()
        .filter(covered -> covered.site().equals(site.site()))
        .flatMap(covered -> covered.gaps().stream())
        .map(Answer.Gap::cause)
        .toList();
  }

  private static HttpResponse<String> post(PactSite site) throws Exception {
    String csv = "ts,src_ip,dst_ip,proto,packets,bytes\n2027-01-04T13:00:00Z,::1,::2,6,1,1";
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(site.url().resolve("/v1/tables/flows"))
              .header("Authorization", "Bearer " + site.token())
              .header("Idempotency-Key", "one")
              .POST(BodyPublishers.ofString(csv))
              .build(),
          BodyHandlers.ofString());
    }
  }
}
