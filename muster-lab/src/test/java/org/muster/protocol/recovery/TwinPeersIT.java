package org.muster.protocol.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.recovery.LostDiskIT.ingest;
import static org.muster.protocol.recovery.LostDiskIT.shell;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.MusterClient.Receipt;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.lab.testpact.SiteProcess;
import org.muster.peer.enrolment.SiteFolder;

/** A second process with a site's key and files, on another address, beside the real one. */
class TwinPeersIT {
  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(3));

  private final List<Process> twins = new ArrayList<>();

  @AfterEach
  void killTwins() throws InterruptedException {
    for (Process twin : twins) {
      twin.destroyForcibly().waitFor();
    }
  }

  @Test
  void aCopyThatLacksABatchStopsAndCostsNoAnswer(@TempDir Path machine) throws Exception {
    PactSite site = pact.site(1);
    ingest(site, 1);
    site.process().kill();
    SiteProcess copy = copyOf(site, machine);
    pact.get().start(List.of(site));

    assertStopsWhileAnswersHold(copy, ingest(site, 10));
  }

  @Test
  void anOldMachineWithBatchesOfItsOwnDoesNotDiscreditTheSite(@TempDir Path machine)
      throws Exception {
    PactSite site = pact.site(2);
    Receipt last = ingest(site, 1);
    site.process().kill();
    SiteProcess old = copyOf(site, machine);
    Path log = machine.resolve("firewall.log");
    Files.writeString(
        log,
        Instant.now()
            + " gate kernel: DROP IN=eth0 OUT= SRC=192.0.2.1 DST=192.0.2.2 LEN=40 TTL=50 ID=1"
            + " PROTO=UDP SPT=1 DPT=2 LEN=20\n");
    Files.writeString(
        machine.resolve("peer").resolve(site.site() + ".toml"),
        "\n[[sources]]\nformat = \"netfilter\"\npath = \"%s\"\n".formatted(log),
        StandardOpenOption.APPEND);
    pact.get().start(List.of(site));

    for (int start = 0; start < 2; start++) {
      assertStopsWhileAnswersHold(old, last);
    }
    site.process().kill();
    pact.get().start(List.of(site));
    assertCovered(last);
  }

  @Test
  void aMachineThatWasLeftBehindStopsEvenWhileTheSiteIsDown(@TempDir Path machine)
      throws Exception {
    PactSite site = pact.site(1);
    site.process().kill();
    SiteProcess old = copyOf(site, machine);
    new SiteFolder(Path.of(site.command().getLast(), site.site() + ".toml"))
        .move(site.peerAddress(), 0);
    pact.get().start(List.of(site));
    Receipt last = ingest(site, 1);
    site.process().kill();

    Process twin = old.start();
    twins.add(twin);
    assertThat(twin.waitFor(60, SECONDS)).isTrue();
    assertThat(twin.exitValue()).isEqualTo(4);
    pact.get().start(List.of(site));
    assertCovered(last);
  }

  /** The site's own folders play the new machine, so they are replaced by copies. */
  @Test
  void anOldMachineThatRanAfterTheMoveDoesNotStopTheNewOne(@TempDir Path machine) throws Exception {
    PactSite site = pact.site(1);
    site.process().kill();
    String home = site.command().getLast();
    new SiteFolder(Path.of(home, site.site() + ".toml")).move(site.peerAddress(), 0);
    pact.get().start(List.of(site));
    ingest(site, 1);
    site.process().kill();
    SiteProcess old = copyOf(site, machine);
    for (int copy = 0; copy < 2; copy++) {
      site.process().kill();
      shell("sh", "-c", "mv $0 $0.old && cp -a $0.old $0 && rm -r $0.old", home);
      pact.get().start(List.of(site));
      ingest(site, 1);
    }

    assertStopsWhileAnswersHold(old, ingest(site, 1));
  }

  private void assertStopsWhileAnswersHold(SiteProcess copy, Receipt last) throws Exception {
    Process twin = copy.start();
    twins.add(twin);
    long limit = System.nanoTime() + SECONDS.toNanos(60);
    while (twin.isAlive()) {
      assertThat(System.nanoTime()).as("the twin still runs").isLessThan(limit);
      assertCovered(last);
    }
    assertThat(Files.readString(copy.logFile())).contains("with the same key");
    assertThat(twin.exitValue()).isEqualTo(4);
    assertCovered(last);
  }

  private static void assertCovered(Receipt receipt) throws IOException {
    Question question = Question.of("SELECT count(*) FROM flows").withMinCoverage(1);
    assertThat(pact.site(0).client().ask(question).manifest().covered())
        .extracting(Answer.Covered::snapshot)
        .contains(receipt.snapshot());
  }

  private static SiteProcess copyOf(PactSite site, Path machine) throws Exception {
    String original = site.command().getLast();
    Path home = machine.resolve("peer");
    Path state = machine.resolve("state");
    shell("cp", "-aT", original, home.toString());
    shell("cp", "-aT", site.stateDir(), state.toString());
    Path configuration = home.resolve(site.site() + ".toml");
    String address = "127.202.0." + ThreadLocalRandom.current().nextInt(1, 255);
    Files.writeString(
        configuration,
        Files.readString(configuration)
            .replace(original, home.toString())
            .replace(site.stateDir(), state.toString())
            .replaceAll("listen = \"[0-9.]+", "listen = \"" + address));
    List<String> command = new ArrayList<>(site.command());
    command.set(command.size() - 1, home.toString());
    return new SiteProcess(command, home.resolve("peer.pid"), machine.resolve("twin.log"));
  }
}
