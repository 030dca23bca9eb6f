package org.muster.peer.enrolment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer.Covered;
import org.muster.client.MusterClient;
import org.muster.client.MusterClient.Member;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.Records;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Steward;
import org.muster.core.roster.Stewards;
import org.muster.core.schema.IpNetwork;
import org.muster.lab.testpact.Launcher;

/**
 * Tests the awkward ways of joining a pact, on real processes. {@code OperatingGuideIT} covers the
 * usual one.
 */
class JoiningIT {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final SigningKey steward = SigningKey.generate();
  private final String host =
      "127.%d.%d.1"
          .formatted(
              ThreadLocalRandom.current().nextInt(200, 255),
              ThreadLocalRandom.current().nextInt(256));
  private final List<Process> processes = new ArrayList<>();
  @TempDir private Path root;

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void oneContactIsEnoughAndAClosedPortIsReported() throws Exception {
    Charter charter = charterOf(create(0, address(7900), List.of()));
    // The charter's only address is dead: the founder has moved to where it really listens.
    enrol(0, charter).move(address(7400), 0);
    create(1, address(7401), List.of(address(7400)));
    create(2, address(7902), List.of(address(7401)));
    admit(1, charter);
    admit(2, charter);

    MusterClient founder = open(0);
    start(1);
    MusterClient unreachable = start(2);

    assertThat(unreachable.status().members()).isEqualTo(3);
    await().atMost(PATIENCE).until(() -> isOutboundOnly(unreachable));
    assertThat(isOutboundOnly(founder)).isFalse();

    SiteRecords forged =
        Records.alone(
            Records.sign(new Records(charter).expulsion("site1", ""), SigningKey.generate()));
    assertThatThrownBy(
            () ->
                founder.call(
                    "POST", "/v1/roster", BodyPublishers.ofByteArray(forged.toByteArray())))
        .hasMessageContaining("0 of the 1 stewards' signatures");
    assertThat(founder.status().members()).isEqualTo(3);
  }

  @Test
  void onlyAFounderMayDoWithoutContacts() throws Exception {
    Charter charter = charterOf(create(0, address(7400), List.of()));
    create(1, address(7401), List.of());

    admit(0, charter);
    assertThatThrownBy(() -> admit(1, charter)).hasMessageContaining("links.contacts");
  }

  @Test
  void anExpelledSoleFounderWithAnEmptyDiskDoesNotCaptureANewcomer() throws Exception {
    Charter charter = charterOf(create(0, address(7400), List.of()));
    enrol(0, charter);
    MusterClient founder = open(0);
    List<MusterClient> members = new ArrayList<>();
    for (int number = 1; number <= 5; number++) {
      create(number, address(7400 + number), List.of(address(7400)));
      admit(number, charter);
      members.add(start(number));
    }
    MusterClient member = members.getFirst();

    SiteRecords expulsion =
        Records.alone(Records.sign(new Records(charter).expulsion("site0", ""), steward));
    member.call("POST", "/v1/roster", BodyPublishers.ofByteArray(expulsion.toByteArray()));
    await().atMost(PATIENCE).until(() -> problems(founder).contains("departed"));
    assertThat(founder.status().ready()).isFalse();

    // With an empty disk, no marks and its operator's word, it takes itself for the whole pact.
    processes.getFirst().destroyForcibly().waitFor();
    MoreFiles.deleteRecursively(folder(0).resolve("state"));
    MoreFiles.deleteRecursively(folder(0).resolve("site.key.marks"));

    open(0);
    create(6, address(7406), List.of(address(7401), address(7402)));
    admit(6, charter);
    MusterClient newcomer = start(6);
    String csv = "ts,src_ip,dst_ip,proto,packets,bytes\n" + Instant.now() + ",::1,::2,6,1,100";
    newcomer.ingest("flows", BodyPublishers.ofString(csv), "first");

    assertThat(newcomer.members()).extracting(Member::site).hasSize(6).doesNotContain("site0");
    // A minute covers every periodic exchange between peers.
    for (int seconds = 0; seconds < 60; seconds += 10) {
      Thread.sleep(Duration.ofSeconds(10));
      assertThat(coveredSites(founder)).doesNotContain("site6");
    }
    assertThat(coveredSites(member)).contains("site6");
  }

  @Test
  void aContactThatTheStewardsHadExpelledDoesNotCaptureANewcomer() throws Exception {
    Charter charter = charterOf(create(0, address(7400), List.of()));
    enrol(0, charter);
    Path desk = folder(0);
    steward.write(desk.resolve("ada.key"));
    Stewardship ada = Stewardship.open(desk.resolve("charter"), desk.resolve("ada.key"));
    ada.expel(List.of("site0"), "", desk.resolve("site0.expulsion"));
    create(1, address(7401), List.of(address(7400)));
    SiteFolder site = enrol(1, charter);
    Path request = desk.resolve("site1.request");
    PublicFiles.write(request, Records.alone(site.request(false)));
    ada.sign(request);
    site.join(PublicFiles.records(request));
    enrol(1, charter).move(address(7401), 0);

    MusterClient expelled = open(0);
    MusterClient newcomer = launch(1);

    await().atMost(PATIENCE).until(() -> expelled.status().members() == 2);
    await().ignoreExceptions().atMost(PATIENCE).until(() -> newcomer.status().members() == 2);
    await().during(Duration.ofSeconds(6)).atMost(PATIENCE).until(() -> !newcomer.status().ready());
    assertThat(newcomer.get("/v1/health").toString()).contains("waits for its contacts");
  }

  @Test
  void aFounderWithOnlyItsFirstFilesAndAnEmptyDiskWaitsForItsOperator() throws Exception {
    enrol(0, charterOf(create(0, address(7400), List.of())));
    MoreFiles.deleteRecursively(folder(0).resolve("state"));

    MusterClient founder = launch(0);
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> founder.get("/v1/health").toString().contains("muster pact open"));
    founder.acceptLoss();
    await().during(Duration.ofSeconds(7)).atMost(PATIENCE).until(() -> !founder.status().ready());

    founder.openPact();
    await().atMost(PATIENCE).until(() -> founder.status().ready());
  }

  @Test
  void aWipedFounderNeitherAmendsThePactNorTakesAContactWithoutARosterForIt() throws Exception {
    Charter charter = charterOf(create(0, address(7400), List.of(address(7401))));
    enrol(0, charter);
    create(1, address(7401), List.of(address(7400)));
    admit(1, charter);
    MoreFiles.deleteRecursively(folder(0).resolve("state"));
    MusterClient founder = launch(0);
    launch(1);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> founder.status().members() == 2);

    SignedRecord amendment =
        Stewards.of(charter)
            .amendment(
                charter.getStewardsList(),
                1,
                PublicFiles.records(folder(1).resolve("admission")).getRecordsList());
    byte[] signed = Records.alone(Records.sign(amendment, steward)).toByteArray();
    assertThatThrownBy(() -> founder.call("POST", "/v1/roster", BodyPublishers.ofByteArray(signed)))
        .hasMessageContaining("Nothing was published");
    await().during(Duration.ofSeconds(8)).atMost(PATIENCE).until(() -> !founder.status().ready());

    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              founder.openPact();
              return founder.status().ready();
            });
  }

  @Test
  void aSecondAmendmentOfOneNumberIsRefusedAndAnExportGivesTheNext() throws Exception {
    Charter charter = charterOf(create(0, address(7400), List.of()));
    enrol(0, charter);
    MusterClient founder = open(0);
    List<SiteRecords> rivals = new ArrayList<>();
    for (String name : List.of("ben", "cho", "dan")) {
      List<Steward> successors = new ArrayList<>(charter.getStewardsList());
      successors.add(
          Steward.newBuilder()
              .setName(name)
              .setPublicKey(SigningKey.generate().publicKey())
              .build());
      rivals.add(
          Records.alone(
              Records.sign(Stewards.of(charter).amendment(successors, 1, List.of()), steward)));
    }

    publish(founder, rivals.get(1));
    assertThatThrownBy(() -> publish(founder, rivals.get(0))).hasMessageContaining("number");
    assertThatThrownBy(() -> publish(founder, rivals.get(2))).hasMessageContaining("number");
    SignedRecord onARival =
        Stewards.of(charter)
            .after(rivals.getFirst().getRecordsList())
            .amendment(charter.getStewardsList(), 1, List.of());
    assertThatThrownBy(() -> publish(founder, Records.alone(Records.sign(onARival, steward))))
        .hasMessageContaining("number");
    assertThat(publish(founder, rivals.get(1))).contains("cho");

    Path desk = folder(0);
    steward.write(desk.resolve("ada.key"));
    Files.write(
        desk.resolve(Stewardship.EXPORT),
        founder.get("/v1/roster/records").path("records").binaryValue());
    PublicFiles.write(desk.resolve("refused.amendment"), rivals.get(0));
    PublicFiles.write(desk.resolve("unpublished.amendment"), rivals.get(2));
    Stewardship ada = Stewardship.open(desk.resolve("charter"), desk.resolve("ada.key"));
    SignedRecord next = ada.amend(List.of(), List.of("cho"), 1, desk.resolve("next")).getFirst();
    assertThat(publish(founder, Records.alone(next))).doesNotContain("cho");
  }

  private static String publish(MusterClient peer, SiteRecords records) throws IOException {
    return peer.call("POST", "/v1/roster", BodyPublishers.ofByteArray(records.toByteArray()))
        .toString();
  }

  @Test
  void severalFoundersStartAtOneWordOnDisksThatWereMountedAfterTheirSitesWereMade()
      throws Exception {
    foundWithTwo();
    MoreFiles.deleteRecursively(folder(0).resolve("state"));
    MoreFiles.deleteRecursively(folder(1).resolve("state"));

    launch(0);
    assertThat(open(1).status().members()).isEqualTo(2);
  }

  @Test
  void foundersThatAllLoseTheirMachinesWaitForThoseWhoHadJoined() throws Exception {

    Charter charter = foundWithTwo();
    create(2, address(7402), List.of(address(7400)));
    admit(2, charter);
    launch(0);
    open(1);
    start(2);
    stop();
    for (int number = 0; number < 2; number++) {
      MoreFiles.deleteRecursively(folder(number).resolve("state"));
      MoreFiles.deleteRecursively(folder(number).resolve("site.key.marks"));
    }

    launch(0);
    MusterClient founder = launch(1);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> founder.status().members() == 2);
    for (int second = 0; second < 30; second++) {
      assertThat(founder.status().ready()).isFalse();
      Thread.sleep(1_000);
    }
  }

  @Test
  void anAdmissionBringsTheStewardsExportAndTheNewcomerStartsFromIt() throws Exception {
    Charter charter = foundWithTwo();
    Path desk = folder(0);
    steward.write(desk.resolve("ada.key"));
    create(2, address(7402), List.of(address(7400)));
    admit(2, charter);
    Files.copy(folder(2).resolve("admission"), desk.resolve(Stewardship.EXPORT));
    create(3, address(7403), List.of(address(7400)));
    Path request = desk.resolve("site3.request");
    PublicFiles.write(request, Records.alone(enrol(3, charter).request(false)));
    Stewardship.open(desk.resolve("charter"), desk.resolve("ada.key")).sign(request);
    SiteRecords signed = PublicFiles.records(request);
    SiteRecords unsigned = Records.alone(new Records(charter).expulsion("site1", ""));

    assertThatThrownBy(() -> enrol(3, charter).join(signed.toBuilder().addRoster(unsigned).build()))
        .hasMessageContaining("signatures");
    enrol(3, charter).join(signed);
    enrol(3, charter).move(address(7403), 0);

    MusterClient newcomer = launch(3);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> newcomer.status().members() > 0);
    assertThat(newcomer.members())
        .extracting(Member::site)
        .containsExactly("site0", "site1", "site2", "site3");
  }

  @Test
  void anOperatorCanSkipAHandoverThatDoesNotFinish() throws Exception {
    Charter charter = foundWithTwo();
    launch(1);
    MusterClient leaving = open(0);
    await().atMost(PATIENCE).until(() -> !coveredSites(leaving).isEmpty());
    processes.getFirst().destroyForcibly().waitFor();
    byte[] resignation = enrol(0, charter).resignation().toByteArray();

    assertThatThrownBy(
            () ->
                leaving.call(
                    "POST", "/v1/roster?handover=skip", BodyPublishers.ofByteArray(resignation)))
        .as("It gets as far as offering the record to the other member")
        .hasMessageContaining("Too few members answered");
  }

  private Charter foundWithTwo() throws IOException {
    Charter charter =
        charterOf(create(0, address(7400), List.of(address(7401)))).toBuilder()
            .addFounders(create(1, address(7401), List.of(address(7400))))
            .build();
    enrol(0, charter);
    enrol(1, charter);
    return charter;
  }

  private static List<String> coveredSites(MusterClient asked) throws IOException {
    Question question =
        Question.of("SELECT count(*) FROM flows")
            .withMinCoverage(0.1)
            .withDeadline(Duration.ofSeconds(5));
    try {
      return asked.ask(question).manifest().covered().stream().map(Covered::site).toList();
    } catch (PeerException notAnswered) {
      return List.of();
    }
  }

  private Charter charterOf(SiteDetails founder) {
    return Charter.newBuilder()
        .setVersion(CharterRules.VERSION)
        .setSignaturesNeeded(1)
        .addStewards(Steward.newBuilder().setName("ada").setPublicKey(steward.publicKey()))
        .addFounders(founder)
        .build();
  }

  /** Site n listens on port 7400 + n, whatever address it declares. */
  private SiteDetails create(int number, String declared, List<String> contacts)
      throws IOException {
    SiteDetails details =
        SiteDetails.newBuilder()
            .setSite("site" + number)
            .setKind("isp")
            .setRegion("eu")
            .setAddress(declared)
            .setLinkMegabits(100)
            .build();
    return new NewSite(
            details,
            Path.of("state"),
            HostAndPort.fromParts(host, 7400 + number),
            HostAndPort.fromParts(host, 8400 + number),
            HostAndPort.fromParts(host, 5400 + number),
            contacts,
            List.of(IpNetwork.parse("10.0.0.0/8")))
        .writeInto(folder(number));
  }

  private SiteFolder enrol(int number, Charter charter) throws IOException {
    PublicFiles.write(folder(number).resolve("charter"), charter);
    return new SiteFolder(folder(number).resolve("muster.toml"));
  }

  private void admit(int number, Charter charter) throws IOException {
    SiteFolder site = enrol(number, charter);
    site.join(Records.alone(Records.sign(site.request(false), steward)));
  }

  /** Starts a founder for the first time. */
  private MusterClient open(int number) throws IOException {
    MusterClient founder = launch(number);
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(founder::openPact);
    return whenReady(founder);
  }

  private MusterClient start(int number) throws IOException {
    return whenReady(launch(number));
  }

  private static MusterClient whenReady(MusterClient client) {
    await().atMost(PATIENCE).ignoreExceptions().until(() -> client.status().ready());
    return client;
  }

  private MusterClient launch(int number) throws IOException {
    processes.add(
        new ProcessBuilder(Launcher.PATH, "peer", folder(number).resolve("muster.toml").toString())
            .redirectErrorStream(true)
            .redirectOutput(folder(number).resolve("log").toFile())
            .start());
    return new MusterClient(
        URI.create("http://" + address(8400 + number)),
        Files.readString(folder(number).resolve("token")).strip());
  }

  private static boolean isOutboundOnly(MusterClient client) throws IOException {
    return client.get("/v1/health").path("outbound_only").asBoolean();
  }

  private static List<String> problems(MusterClient client) throws IOException {
    return client.get("/v1/health").findValuesAsText("code");
  }

  private Path folder(int number) {
    return root.resolve("site" + number);
  }

  private String address(int port) {
    return host + ":" + port;
  }
}
